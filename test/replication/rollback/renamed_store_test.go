package rollback

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: a renamed store keeps the version of its former name, so one of two running stores counts as replaced.
func TestRebuiltCoordinatorsKeepBothStoresAfterRenameToUsedName(t *testing.T) {
	t.Parallel()
	for _, schedule := range [][]string{
		{"rename replacement"},
		{"rename replacement", "rebuild"},
		{"rebuild", "rename replacement"},
		{"rebuild", "rename original"},
		{"stop peer", "rename replacement", "rebuild", "start peer"},
	} {
		t.Run(strings.Join(schedule, ","), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				f.RebuildStoreCount = 3
				original, peer, replacement := f.StoreNodes[0], f.AddStore(), addReplacementStore(f)
				steps := map[string]func(){
					"rename replacement": func() { renameStore(replacement, original.Name) },
					"rename original":    func() { renameStore(original, replacement.Name) },
					"rebuild":            f.RebuildCoordinators,
					"stop peer":          peer.Stop,
					"start peer":         peer.Start,
				}
				for _, step := range schedule {
					steps[step]()
					f.AdvanceTime(fixture.ElectionDuration)
				}
				requireRunningStores(f, original, replacement)
			})
		})
	}
}

// Failure: the stores overwrite the successor's NameVersion with the zero of the new directory, so the lost store displaces it.
func TestRebuiltCoordinatorsKeepSuccessorOfLostStore(t *testing.T) {
	t.Parallel()
	for _, isRenamed := range []bool{false, true} {
		t.Run(fmt.Sprint("isRenamed=", isRenamed), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: 1})
				successor, lost := f.StoreNodes[0], addReplacementStore(f)
				lost.Stop()
				f.DeclareLost(lost)
				if isRenamed {
					renameStore(successor, lost.Name)
				} else {
					successor = f.AddStoreAs(lost.Name, "")
				}
				f.AdvanceTime(fixture.ElectionDuration)
				f.RebuildStoreCount = len(f.StoreNodes)
				f.RebuildCoordinators()
				f.AdvanceTime(fixture.ElectionDuration)
				lost.Start()
				f.AdvanceTime(fixture.ElectionDuration)
				requireRunningStores(f, successor)
				require.ErrorContains(t, f.WaitForExit(lost), "is in use")
			})
		})
	}
}

// addReplacementStore returns a store whose NameVersion exceeds those of the existing stores.
func addReplacementStore(f *fixture.Fixture) *clustertest.Node {
	store := f.AddStore()
	f.AdvanceTime(3 * time.Second)
	fixture.RestartWithDisk(store, vfs.NewCrashableMem())
	f.AdvanceTime(3 * time.Second)
	return store
}

func renameStore(store *clustertest.Node, name string) {
	store.Stop()
	store.Name = name
	store.Start()
}

// requireRunningStores first waits for the end of a rebuild.
func requireRunningStores(f *fixture.Fixture, stores ...*clustertest.Node) {
	f.T.Helper()
	f.AllocateTimestamp()
	f.AdvanceTime(3 * time.Second)
	for _, store := range stores {
		if store.HasExited() {
			f.T.Fatalf("the store at %s has exited: %v", store.Address, store.WaitForExit())
		}
	}
}
