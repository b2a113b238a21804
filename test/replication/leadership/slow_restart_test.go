package leadership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestRollingRestartWithSlowDisksFailsNoRead(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{CoordinatorCount: 3})
		faults := f.AttachDiskFaults(slices.Concat(f.StoreNodes, f.CoordinatorNodes))
		f.SetCell(fixture.LeftRow, "value")
		for _, fault := range faults {
			fault.DelayOperations(fixture.IsSync, time.Second)
			defer fault.RemoveInjector()
		}
		readRepeatedly := func() (readErr error) {
			for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
				snapshot, err := f.Client.NewSnapshot(t.Context())
				if err == nil {
					_, err = snapshot.Get(t.Context(), client.Key{Table: fixture.TableName, Row: fixture.LeftRow, Column: fixture.PlainColumn})
				}
				readErr = errors.Join(readErr, err)
			}
			return readErr
		}
		require.NoError(t, readRepeatedly())
		var restartErr error
		for _, node := range f.StoreNodes {
			result := fixture.StartCall(readRepeatedly)
			node.Shutdown()
			node.Start()
			restartErr = errors.Join(restartErr, <-result, readRepeatedly())
		}
		knownbug.ExpectFailure(t, "rolling-restart-fails-with-slow-fsyncs", func(t require.TestingT) { require.NoError(t, restartErr) })
	})
}
