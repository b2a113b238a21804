package directory

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/leadership"
	"github.com/cutwater/cutwater/internal/coordinator/metadata"
	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

// listLiveStores returns the placement's view of stores with the addresses.
func listLiveStores(t *testing.T, failureDomain string, addresses ...string) []placement.Store {
	directory := &pb.Directory{}
	for index, address := range addresses {
		directory.Stores = append(directory.Stores, &pb.StoreRecord{NodeId: uint64(index + 1), Address: address, FailureDomain: failureDomain})
	}
	term := leadership.NewTerm(t.Context(), 1, leadership.Config{State: metadata.Load(&pb.CoordinatorState{Directory: directory}, 1), Clock: time.Now})
	stores := NewTracker(term, time.Minute).ListPlacementStores()
	for index := range stores {
		stores[index].State = placement.StoreLive
	}
	return stores
}

func TestReplicasGoToDifferentHostsByDefault(t *testing.T) {
	stores := listLiveStores(t, "", "10.0.0.1:1", "10.0.0.1:2", "10.0.0.1:3", "[::2]:1", "[::2]:2", "third:1")
	hostIndexes := map[int]bool{}
	for _, nodeID := range placement.ChooseInitialStores(stores, 3) {
		hostIndexes[[]int{0, 0, 0, 1, 1, 2}[nodeID-1]] = true
	}
	require.Len(t, hostIndexes, 3)
}

func TestStoresKeepTheirDomainsOnOneHostOrWithFlag(t *testing.T) {
	for _, store := range listLiveStores(t, "", "127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "") {
		require.Empty(t, store.FailureDomain)
	}
	for _, store := range listLiveStores(t, "zone-a", "10.0.0.1:1", "10.0.0.2:1") {
		require.Equal(t, "zone-a", store.FailureDomain)
	}
}
