package store

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// testTimeout only ends a test that has failed.
	testTimeout      = time.Minute
	testColumn       = "c"
	testMemoryBytes  = 3 << 20
	runDirectory     = "/data/data/runs"
	catalogDirectory = "/data/data/catalog"
)

// fixture is a store with no coordinator, no peer and no background job. Its shards
// never elect a leader, so the test alone applies entries and runs storage jobs.
type fixture struct {
	*store
	t         *testing.T
	disk      *vfs.MemFS
	injector  atomic.Pointer[func(errorfs.Op) error]
	stopStore func()
	// splitBytes takes effect at the next start.
	splitBytes int64
	// lastTimestamp is that of the last commit.
	lastTimestamp uint64
}

// isolatedOwner resolves the one other member of each shard to the store's own
// listener, which serves nothing.
type isolatedOwner struct{ *store }

func (o isolatedOwner) ResolveAddress(uint64) string { return o.node.AdvertiseAddress }
func (isolatedOwner) IsLost(uint64) bool             { return false }

// startFixture marks the test as parallel. The store has one shard with all rows.
func startFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t: t, disk: vfs.NewCrashableMem()}
	f.startStore()
	t.Cleanup(func() { f.stopStore() })
	members := []*pb.Member{{NodeId: f.node.GetID(), ReplicaId: 1}, {NodeId: f.node.GetID() + 1, ReplicaId: 2}}
	f.replicas.CreateFirstReplica(&pb.ShardDescriptor{Id: 1, Epoch: 1, End: rowcodec.MaxRow, Membership: &pb.Membership{Version: 1, Members: members}})
	return f
}

func (f *fixture) startStore() {
	fs := errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := f.injector.Load(); inject != nil {
			return (*inject)(operation)
		}
		return nil
	}))
	config := node.Config{DataDirectory: "/data", FS: fs, ListenAddress: "127.0.0.1:0", LogRetentionBytes: 1 << 20, HeadroomBytes: diskspace.StoreHeadroomBytes, Logger: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithCancel(context.Background())
	started, result := make(chan *store), make(chan error, 1)
	go func() {
		result <- node.Run(ctx, config, "store", func(ctx context.Context, n *node.Node) error {
			s := newStore(ctx, n, Config{MemoryBytes: testMemoryBytes, SplitBytes: f.splitBytes}, new(routing.Router), &startGate{})
			if err := s.openEngine(); err != nil {
				return err
			}
			s.host = s.node.NewHost(isolatedOwner{s}, nil, nil)
			defer s.host.Close()
			if err := s.replicas.Open(s.host); err != nil {
				return err
			}
			assert.Eventually(f.t, s.replicas.HasReplayed, time.Minute, time.Millisecond)
			started <- s
			<-ctx.Done()
			s.replicas.StopGroups()
			s.replicas.CloseStorage(false)
			s.tasks.Wait()
			return s.engine.Close()
		})
	}()
	f.stopStore = sync.OnceFunc(func() {
		cancel()
		assert.NoError(f.t, <-result)
	})
	select {
	case f.store = <-started:
	case err := <-result:
		f.stopStore = cancel
		require.FailNow(f.t, "store did not start", "%v", err)
	}
}

// cyclePower restarts the store with only what it has synced.
func (f *fixture) cyclePower() {
	disk := f.disk.CrashClone(vfs.CrashCloneCfg{})
	f.stopStore()
	f.disk = disk
	f.startStore()
}

// interruptNextRun calls interrupt once, when the next run file is complete but not synced.
func (f *fixture) interruptNextRun(interrupt func()) {
	f.injector.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && f.disk.PathDir(operation.Path) == runDirectory && f.injector.Swap(nil) != nil {
			interrupt()
		}
		return nil
	}))
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	require.Eventually(f.t, isSatisfied, testTimeout, time.Millisecond, "waiting until %s", description)
}

func (f *fixture) getReplica(row string) *replica.Replica { return f.replicas.FindReplica([]byte(row)) }

// newLeader returns a leader that r does not know, and so does not update.
func (f *fixture) newLeader(r *replica.Replica) *leader.Leader {
	return f.leaders.NewLeader(r, 1, f.dispatcher.LoadQueues(r))
}

func (f *fixture) newScheduler() *storage.Scheduler {
	return storage.NewScheduler(f.engine, f.replicas.ListStoredShards)
}

func newEntry(r *replica.Replica, command *pb.Command) multiraft.Entry {
	state := r.GetState()
	command.Epoch = state.Shard.Epoch
	return multiraft.Entry{Position: raftlog.Position{Term: state.AppliedTerm, Index: state.AppliedIndex + 1}, Command: pb.MustMarshal(command)}
}

func (f *fixture) applyCommand(row string, command *pb.Command) {
	f.t.Helper()
	r := f.getReplica(row)
	entries := []multiraft.Entry{newEntry(r, command)}
	require.NoError(f.t, r.Apply(entries))
	require.NoError(f.t, entries[0].Result)
}

// newCommit returns a command that locks and commits one mutation as a secondary,
// which adds exactly one key.
func (f *fixture) newCommit(row string, operation rowcodec.Operation, value string) *pb.Command {
	f.lastTimestamp += 2
	rows := rowcodec.Batch{}.Append(nil, []byte(row), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: operation, Column: []byte(testColumn), Value: []byte(value)}))
	return &pb.Command{Effect: &pb.Command_Locking{Locking: &pb.LockCommand{
		Locks:    []*pb.LockRecord{{StartTimestamp: f.lastTimestamp - 1, PrimaryRow: []byte("primary"), Rows: rows}},
		Releases: []*pb.ReleaseCommand{{StartTimestamp: f.lastTimestamp - 1, CommitTimestamp: f.lastTimestamp, End: rowcodec.MaxRow}},
	}}}
}

// newIncompressibleValue returns a value that takes byteCount bytes in a run file too.
func newIncompressibleValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return string(value)
}

func (f *fixture) setCells(value string, rows ...string) {
	for _, row := range rows {
		f.applyCommand(row, f.newCommit(row, rowcodec.OperationSet, value))
	}
}

// advanceSafePoint raises the safe point of the shard of row above every commit.
func (f *fixture) advanceSafePoint(row string) {
	f.applyCommand(row, &pb.Command{Effect: &pb.Command_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.lastTimestamp, SafePoint: f.lastTimestamp}}})
}

// collectGarbage stores the applied state, and collects the replica's first partition.
func collectGarbage(r *replica.Replica) error {
	if err := r.WriteCheckpoint(); err != nil {
		return err
	}
	return r.Storage.CollectPartitions(nil)
}

func (f *fixture) splitShard(row string, rightShardID uint64) {
	f.applyCommand(row, &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{Row: []byte(row), RightShardId: rightShardID}}})
}

func (f *fixture) mergeShards(leftRow, rightRow string) {
	intent := &pb.MergeIntent{Left: f.getReplica(leftRow).GetShard(), Right: f.getReplica(rightRow).GetShard()}
	applyStep := func(row string, step pb.MergeCommand_Step) {
		f.applyCommand(row, &pb.Command{Effect: &pb.Command_Merge{Merge: &pb.MergeCommand{Step: step, Intent: intent}}})
	}
	applyStep(leftRow, pb.MergeCommand_BEGIN)
	applyStep(rightRow, pb.MergeCommand_FREEZE)
	applyStep(leftRow, pb.MergeCommand_COMMIT)
}

// listVersions returns "row=value" for every key in the tree of the shard of row.
func (f *fixture) listVersions(row string) (versions []string) {
	view := f.getReplica(row).Storage.Tree.OpenView()
	defer view.Close()
	require.NoError(f.t, view.Visit(lsm.IteratorOptions{}, func(key, value []byte) error {
		versions = append(versions, string(mvcc.DecodeRow(key))+"="+string(value))
		return nil
	}))
	return versions
}

// waitForFileCount waits for the deletions, which run in the background.
func (f *fixture) waitForFileCount(expected int) {
	f.t.Helper()
	f.waitUntil("the store has the expected number of run files", func() bool {
		names, err := f.disk.List(runDirectory)
		return err == nil && len(names) == expected
	})
}

// writeUnnamedRun returns a durable run that the catalog does not have.
func (f *fixture) writeUnnamedRun() lsm.Partitions {
	writer := f.engine.Directory.CreateFile(f.ctx, 0)
	require.NoError(f.t, writer.Add([]byte("key of an unnamed run"), nil))
	runs, err := writer.Finish(nil, rowcodec.MaxRow)
	require.NoError(f.t, err)
	return lsm.Partitions{{Runs: runs}}
}

// createPendingState leaves a notification and a lock on each row.
func (f *fixture) createPendingState(rows ...string) {
	for _, row := range rows {
		f.applyCommand(row, &pb.Command{Effect: &pb.Command_Observe{Observe: &pb.ObservedColumn{Observer: "observer", Column: []byte(testColumn)}}})
		f.setCells("notified", row)
		command := f.newCommit(row, rowcodec.OperationSet, "locked")
		command.GetLocking().Releases = nil
		f.applyCommand(row, command)
	}
}

// requirePendingState expects one shard to have the notifications and locks of exactly the rows.
func (f *fixture) requirePendingState(rows ...string) {
	f.t.Helper()
	writer := f.getReplica(rows[0]).GetWriter()
	var notifiedRows, lockedRows []string
	for _, notification := range writer.ListNotifications() {
		notifiedRows = append(notifiedRows, string(notification.Row))
	}
	for _, locks := range writer.Locks {
		lockedRows = append(lockedRows, string(locks[0].FirstRow))
	}
	require.ElementsMatch(f.t, rows, notifiedRows)
	require.ElementsMatch(f.t, rows, lockedRows)
}
