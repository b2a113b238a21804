package leadership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

func TestSlowElectionExtendsWriteTimeout(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		faults := f.AttachDiskFaults(f.StoreNodes)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		for _, fault := range faults {
			fault.DelayOperations(fixture.IsSync, time.Second)
			defer fault.RemoveInjector()
		}
		f.SetCell(fixture.LeftRow, "value")
		require.Zero(t, f.Client.GetTimeoutExtension())
		f.StoreNodes[0].Kill()
		require.Equal(t, "value", f.GetCell(fixture.LeftRow))
		// The extension covers two changes of the leader, of eight fsyncs each.
		require.GreaterOrEqual(t, f.Client.GetTimeoutExtension(), 16*time.Second)
		time.Sleep(30 * time.Second)
		require.Zero(t, f.Client.GetTimeoutExtension())

		// Without a quorum there is no election, so a call fails as soon as it does on fast disks.
		fixture.ExcludeNode(f.StoreNodes[1:], f.FindLeader(fixture.FirstShardID, f.StoreNodes[1:]))[0].Kill()
		time.Sleep(fixture.ElectionDuration)
		_, err := f.Client.GetStableTimestamp(f.NewDeadline(timing.ShardUnavailableTimeout + 2*time.Second))
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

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
		require.NoError(t, restartErr)
	})
}
