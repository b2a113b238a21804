package gateway

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
)

// The nodes return to VM snapshots of one instant. With their restart records, they could not tell that from
// a pause; see "Undetectable cases" in docs/reference/limits.md.
func TestLostCheckpointIsRefusedAfterResumedNodesReboot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		keptCheckpoint := f.createCheckpoint()
		nodes := []*clustertest.Node{f.cluster.CoordinatorNodes[0], f.cluster.StoreNodes[0]}
		restartNodes := func(whileStopped func(index int, node *clustertest.Node)) {
			for index, node := range nodes {
				node.Stop()
				whileStopped(index, node)
			}
			for _, node := range nodes {
				node.Start()
			}
			f.restartService()
		}
		var disks [2]*vfs.MemFS
		restartNodes(func(index int, node *clustertest.Node) { disks[index] = node.CopyDisk() })
		f.ingestLink("http://a.com/", "")
		lostCheckpoint := f.createCheckpoint()
		restartNodes(func(index int, node *clustertest.Node) { node.Disk, node.Memory = disks[index], vfs.NewMem() })
		f.stepClock(time.Minute)
		time.Sleep(5 * time.Second)
		f.createCheckpoint()

		f.requireAccepted("GET /v1/changes?until=now&since=%s", keptCheckpoint)
		response := f.serveRequest("GET /v1/changes?until=now&since="+lostCheckpoint.String(), nil, nil)
		require.Contains(t, response, "snapshot_too_old")
	})
}
