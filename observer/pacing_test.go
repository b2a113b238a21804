package observer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/workerclient"
)

func TestWorkerAsksForHelpOnlyIfItsObserverIsTheLimit(t *testing.T) {
	t.Parallel()
	c, err := client.Open(client.Config{Coordinators: []string{"127.0.0.1:0"}})
	require.NoError(t, err)
	defer c.Close()
	g, now := newGatherer(&worker{client: workerclient.New(c), slots: make(chan struct{}, 1)}, Observer{}), time.Now()
	g.setStores([]workerclient.StoreID{1})
	g.sources[1].remainingCount = 100_000
	g.setSlotWaitStart(now.Add(-2 * stallTimeout))
	require.Zero(t, g.measureLoads(now)[0].Load, "the slot is waiting for a commit")

	g.isObserverBound.Store(true)
	require.EqualValues(t, saturatedLoad, g.measureLoads(now)[0].Load)
}
