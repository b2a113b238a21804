package shipping

import (
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const (
	valueBytes = 16 << 10
	// settleDuration covers the collections after a new safe point, and the heartbeats that report them.
	settleDuration = 15 * time.Second
)

// shippingFixture has a shard whose log is so short that each few writes cause a flush.
type shippingFixture struct {
	*fixture.Fixture
	leader    *clustertest.Node
	followers []*clustertest.Node
	// values has the last acknowledged value of each row.
	values map[string]string
	random *rand.ChaCha8
}

func runShippingTest(t *testing.T, test func(*testing.T, *shippingFixture)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		test(t, startShippingFixture(t, clustertest.Options{CoordinatorCount: 1, LogRetentionBytes: fixture.SmallLogRetentionBytes}))
	})
}

func startShippingFixture(t *testing.T, options clustertest.Options) *shippingFixture {
	base := fixture.Start(t, options)
	f := &shippingFixture{base, base.StoreNodes[0], slices.Clone(base.StoreNodes[1:]), map[string]string{}, rand.NewChaCha8([32]byte{})}
	f.waitForFollowers()
	return f
}

// waitForFollowers makes f.leader lead once each follower has the log, which a transfer requires. A cluster
// starts with a quorum, and a replica that joins by a snapshot builds its first flush itself.
func (f *shippingFixture) waitForFollowers() {
	for _, follower := range f.followers {
		f.TransferLeader(fixture.LeftRow, follower)
	}
	f.TransferLeader(fixture.LeftRow, f.leader)
}

// writeRows gives the first rowCount rows with prefix new incompressible values.
func (f *shippingFixture) writeRows(prefix string, rowCount int) {
	for index := range rowCount {
		row, value := fmt.Sprintf("%s%03d", prefix, index), make([]byte, valueBytes)
		_, _ = f.random.Read(value)
		f.SetCell(row, string(value))
		f.values[row] = string(value)
		time.Sleep(50 * time.Millisecond)
	}
}

// overwriteRows leaves rowCount rows, after a collection of two earlier versions.
func (f *shippingFixture) overwriteRows(prefix string, rowCount int) {
	for range 3 {
		f.writeRows(prefix, rowCount)
	}
	f.collectGarbage()
}

func (f *shippingFixture) collectGarbage() {
	f.RetryUntilSuccess("advance the safe point", func() error { return f.AdvanceSafePoint(f.Ctx) })
	time.Sleep(settleDuration)
}

// requireRowsOn reads all rows from the replicas of node.
func (f *shippingFixture) requireRowsOn(node *clustertest.Node) {
	f.T.Helper()
	for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
		f.TransferLeader(row, node)
	}
	for row, value := range f.values {
		require.True(f.T, value == f.GetCell(row), "row %s has another value on %s", row, node.Name)
	}
	f.Workload.VerifyReplicas()
}

func (f *shippingFixture) countStoreEvents(node *clustertest.Node, name string) (count int) {
	for _, store := range f.GetStatus().Stores {
		if store.Store.Name == node.Name {
			count += int(store.Events[name])
		}
	}
	return count
}

// readFileSizes returns the size of each run file of an idle store, by its checksum.
func (f *shippingFixture) readFileSizes(node *clustertest.Node) map[uint32]int {
	sizes := map[uint32]int{}
	for _, path := range fixture.ListFiles(f.T, node.Disk, fixture.RunDirectory, ".run") {
		content := fixture.ReadFile(f.T, node.Disk, path)
		sizes[crc32.ChecksumIEEE(content)] += len(content)
	}
	return sizes
}

// countStoredValues returns the size of the run files of an idle store, in values.
func (f *shippingFixture) countStoredValues(node *clustertest.Node) int {
	byteCount := 0
	for size := range maps.Values(f.readFileSizes(node)) {
		byteCount += size
	}
	return byteCount / valueBytes
}

func (f *shippingFixture) requireIdenticalFiles() {
	f.T.Helper()
	for _, follower := range f.followers {
		require.Equal(f.T, f.readFileSizes(f.leader), f.readFileSizes(follower), follower.Name)
	}
	require.Zero(f.T, f.CountEvents("rejected_files"))
}

func isFileRequest(m fixture.Message) bool { return m.FileRequest != nil }
