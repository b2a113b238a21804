package replication

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// testTimeout only ends a test that would never finish.
	testTimeout  = 4 * time.Minute
	pollInterval = 10 * time.Millisecond

	coordinatorGroupID = 0
	firstShardID       = 1

	smallLogRetentionBytes = 4 << 10
)

// fixture is a cluster whose messages pass through a network. The balancer's
// requests are dropped until enableBalancer is called, so that replicas and leaders
// stay where a test puts them.
type fixture struct {
	*clustertest.Cluster
	*network
	t   *testing.T
	ctx context.Context
	// client is the endpoint "client". router, for raw requests, is "router".
	client         *client.Client
	router         *routing.Router
	workload       *workload
	enableBalancer func()
}

// startFixture starts three stores by default.
func startFixture(t *testing.T, options clustertest.Options, dialOptions ...grpc.DialOption) *fixture {
	t.Helper()
	f := &fixture{t: t, network: &network{filters: map[int]func(message) bool{}}}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f.enableBalancer = f.addFilter(func(m message) bool {
		// The survey of a rebuild passes.
		return m.request != nil && strings.HasPrefix(m.from, "coordinator") && !m.request.GetDescribe().GetListsReplicas()
	})
	if options.StoreCount == 0 {
		options.StoreCount = 3
	}
	options.GetDialOptions = func(nodeName string) []grpc.DialOption { return append(f.getDialOptions(nodeName), dialOptions...) }
	options.GetServerOptions = f.getServerOptions
	options.Network = cmp.Or(options.Network, &memnet.Network{})
	f.Cluster = clustertest.Start(t, options)
	f.connectClients()
	f.workload = newWorkload(f)
	return f
}

// connectClients opens client and router with the present coordinator addresses.
func (f *fixture) connectClients() {
	router, err := routing.New(f.Coordinators(), f.NewDialOptions(f.getDialOptions("router")...))
	require.NoError(f.t, err)
	f.t.Cleanup(router.Close)
	f.client, f.router = f.NewClient(f.getDialOptions("client")...), router
}

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	for !isSatisfied() {
		require.NoError(f.t, rpc.Sleep(f.ctx, pollInterval), "waiting until %s", description)
	}
}

func (f *fixture) retryUntilSuccess(description string, attempt func() error) {
	f.t.Helper()
	for err := attempt(); err != nil; err = attempt() {
		require.NoError(f.t, rpc.Sleep(f.ctx, pollInterval), "%s (last error: %v)", description, err)
	}
}

// waitForMessages returns once count more matching messages have been sent.
func (f *fixture) waitForMessages(description string, count int64, matches func(message) bool) {
	f.t.Helper()
	observedCount := f.countMessages(matches)
	f.waitUntil(description, func() bool { return observedCount.Load() >= count })
}

// startTask runs task in the background. The test waits for it before the cluster stops.
func (f *fixture) startTask(task func(context.Context)) (stopTask func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	stopTask = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stopTask)
	return stopTask
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func (f *fixture) dialNode(node *clustertest.Node) *grpc.ClientConn {
	connection, err := rpc.Dial(node.Address, f.NewDialOptions(f.getDialOptions("router")...))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func (f *fixture) getStatus() *pb.ClusterStatus {
	f.t.Helper()
	status, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.GetStatus, &pb.Empty{})
	require.NoError(f.t, err)
	return status
}

func (f *fixture) countEvents(name string) (total uint64) {
	for _, store := range f.getStatus().Stores {
		total += store.Events[name]
	}
	return total
}

func (f *fixture) getStoreID(node *clustertest.Node) (nodeID uint64) {
	f.t.Helper()
	f.waitUntil(node.Name+" is registered", func() bool {
		_ = f.router.Refresh(f.ctx, nil)
		for _, store := range f.router.GetDirectory().Stores {
			if store.Name == node.Name && !store.IsLost {
				nodeID = store.NodeId
			}
		}
		return nodeID != 0
	})
	return nodeID
}

func encodeRow(row string) []byte { return []byte(tableName + ":" + row) }

func newRowRequest(row string, request *pb.Request) *pb.Request {
	request.Start, request.End = encodeRow(row), mvcc.GetSuccessor(encodeRow(row))
	return request
}

// fetchResponse sends a request to the leader of row, however long an election takes.
func (f *fixture) fetchResponse(row string, request *pb.Request) (*pb.Response, error) {
	for {
		if response, err := f.router.CallRow(f.ctx, encodeRow(row), request); !errors.Is(err, routing.ErrUnavailable) {
			return response, err
		}
	}
}

func (f *fixture) callRow(row string, request *pb.Request) error {
	_, err := f.fetchResponse(row, request)
	return err
}

// callStore sends a request to one store, and repeats it only if the store did not
// answer or answered PENDING.
func (f *fixture) callStore(nodeID uint64, request *pb.Request) (*pb.Response, error) {
	for {
		response, err := f.router.CallStore(f.ctx, nodeID, request)
		if code, isFailure := routing.GetFailureCode(err); err == nil || (isFailure && code != pb.Failure_PENDING) || rpc.Sleep(f.ctx, pollInterval) != nil {
			return response, err
		}
	}
}

func requireFailure(t *testing.T, expected pb.Failure_Code, err error) {
	t.Helper()
	var failure *pb.Failure
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.Code, failure.Message)
}

func (f *fixture) allocateTimestamp() uint64 {
	f.t.Helper()
	timestamp, err := f.router.AllocateTimestamp(f.ctx)
	require.NoError(f.t, err)
	return timestamp
}

func newRead(row string, timestamp uint64) *pb.Request {
	read := &pb.ReadRequest{Timestamp: timestamp, Keys: []*pb.Cell{{Row: encodeRow(row), Column: []byte(plainColumn)}}}
	return newRowRequest(row, &pb.Request{Body: &pb.Request_Read{Read: read}})
}

func newPrewrite(row, primaryRow string, startTimestamp uint64) *pb.Request {
	mutations := mvcc.Mutations{}.Append(mvcc.Mutation{Operation: mvcc.OperationSet, Column: []byte(plainColumn), Value: []byte("prewritten")})
	prewrite := &pb.PrewriteRequest{StartTimestamp: startTimestamp, PrimaryRow: encodeRow(primaryRow), Rows: mvcc.Batch{}.Append(nil, encodeRow(row), mutations)}
	return newRowRequest(row, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: prewrite}})
}

// setCell commits a cell that is not part of the workload.
func (f *fixture) setCell(row, value string) {
	f.t.Helper()
	f.retryUntilSuccess("set row "+row, func() error {
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(client.Key{Table: tableName, Row: row, Column: plainColumn}, []byte(value))
			return nil
		})
		return err
	})
}

// withholdEntries keeps log entries and snapshots of a group from a follower, which
// still receives heartbeats.
func (f *fixture) withholdEntries(groupID uint64, follower *clustertest.Node) (resumeEntries func()) {
	return f.addFilter(func(m message) bool {
		return m.to == follower.Name && ((m.isInGroup(groupID) && len(m.raft.Entries) > 0) || m.offersSnapshot(groupID))
	})
}

// resumeBySnapshot ends withholdEntries of the first shard. It lets snapshots pass
// first, and overwrites row until log truncation has caused one, so that the follower
// cannot catch up from the log. It needs smallLogRetentionBytes.
func (f *fixture) resumeBySnapshot(resumeEntries func(), row string, follower *clustertest.Node) {
	f.t.Helper()
	defer f.addFilter(func(m message) bool {
		return m.to == follower.Name && m.isInGroup(firstShardID) && len(m.raft.Entries) > 0
	})()
	transferCount := f.countMessages(func(m message) bool { return m.to == follower.Name && m.chunk.GetIsLast() })
	resumeEntries()
	f.waitUntil("a snapshot is transferred", func() bool {
		f.setCell(row, string(make([]byte, 2<<10)))
		return transferCount.Load() > 0
	})
}

func (f *fixture) getCell(row string) string {
	f.t.Helper()
	var cell client.Cell
	f.retryUntilSuccess("get row "+row, func() error {
		snapshot, err := f.client.NewSnapshot(f.ctx)
		if err == nil {
			cell, err = snapshot.Get(f.ctx, client.Key{Table: tableName, Row: row, Column: plainColumn})
		}
		return err
	})
	return string(cell.Value)
}

// fetchShard returns the current descriptor of the shard that holds row, from its leader.
func (f *fixture) fetchShard(ctx context.Context, row string) (*pb.ShardDescriptor, error) {
	// Of all responses, only that to a checksum command holds the descriptor.
	command := &pb.ChecksumCommand{ChecksumId: rand.Uint64()}
	response, err := f.router.CallRow(ctx, encodeRow(row), &pb.Request{Body: &pb.Request_StartChecksum{StartChecksum: command}})
	return response.GetShard(), err
}

func (f *fixture) getShard(row string) (shard *pb.ShardDescriptor) {
	f.t.Helper()
	f.retryUntilSuccess("describe the shard of row "+row, func() (err error) {
		shard, err = f.fetchShard(f.ctx, row)
		return err
	})
	return shard
}

// getLocalShard returns a store's own descriptor of the replica that holds row, or nil.
func (f *fixture) getLocalShard(node *clustertest.Node, row string) *pb.ShardDescriptor {
	f.t.Helper()
	// No shard reaches this end, so every store answers with its routing hints.
	_, err := f.callStore(f.getStoreID(node), &pb.Request{Start: encodeRow(row), End: mvcc.GetSuccessor(mvcc.MaxRow)})
	var failure *pb.Failure
	require.ErrorAs(f.t, err, &failure)
	if len(failure.Locations) == 0 {
		return nil
	}
	return failure.Locations[0].Shard
}

func newSplit(row string) *pb.Request {
	return newRowRequest(row, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}})
}

// splitShard makes row the start of a shard that a merge may absorb, and returns that shard.
func (f *fixture) splitShard(row string) *pb.ShardDescriptor {
	f.t.Helper()
	f.retryUntilSuccess("split at row "+row, func() error { return f.callRow(row, newSplit(row)) })
	return f.getShard(row)
}

func newMerge(right *pb.ShardDescriptor) *pb.Request {
	return &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: right}}}
}

func (f *fixture) requestMerge(leftRow string, right *pb.ShardDescriptor) error {
	return f.callRow(leftRow, newMerge(right))
}

// mergeShards returns once one shard holds both rows.
func (f *fixture) mergeShards(leftRow, rightRow string) {
	f.t.Helper()
	f.waitUntil("the shards are merged", func() bool {
		right := f.getShard(rightRow)
		return right.ContainsRow(encodeRow(leftRow)) || f.requestMerge(leftRow, right) == nil
	})
	require.True(f.t, f.getShard(leftRow).ContainsRow(encodeRow(rightRow)))
}

func newMove(shardID, fromNodeID, toNodeID uint64) *pb.Request {
	return &pb.Request{Body: &pb.Request_Move{Move: &pb.MoveRequest{ShardId: shardID, FromNodeId: fromNodeID, ToNodeId: toNodeID}}}
}

func (f *fixture) moveReplica(row string, from, to *clustertest.Node) {
	f.t.Helper()
	request := newMove(f.getShard(row).Id, f.getStoreID(from), f.getStoreID(to))
	f.retryUntilSuccess("move the shard of row "+row, func() error { return f.callRow(row, request) })
}

// transferLeader returns once the node leads the shard of row.
func (f *fixture) transferLeader(row string, to *clustertest.Node) {
	f.t.Helper()
	request := &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: f.getStoreID(to)}}}
	f.retryUntilSuccess("transfer the shard of row "+row+" to "+to.Name, func() error { return f.callRow(row, request) })
}

// findLeader returns the next of the nodes to send a heartbeat in the group.
func (f *fixture) findLeader(groupID uint64, nodes []*clustertest.Node) *clustertest.Node {
	f.t.Helper()
	leaders := make(chan *clustertest.Node, 1)
	defer f.addFilter(func(m message) bool {
		index := slices.IndexFunc(nodes, func(node *clustertest.Node) bool { return node.Name == m.from })
		if index >= 0 && m.isInGroup(groupID) && m.hasType(raftpb.MsgHeartbeat) {
			select {
			case leaders <- nodes[index]:
			default:
			}
		}
		return false
	})()
	f.waitUntil("the group has a leader", func() bool { return len(leaders) > 0 })
	return <-leaders
}

func excludeNode(nodes []*clustertest.Node, excluded *clustertest.Node) []*clustertest.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *clustertest.Node) bool { return node == excluded })
}

// cutPower stops the nodes as a power loss at this instant would: nothing that
// they send later arrives, and each disk keeps a random part of its unsynced data.
func (f *fixture) cutPower(random *rand.Rand, nodes ...*clustertest.Node) {
	disks := make([]*vfs.MemFS, len(nodes))
	for _, node := range nodes {
		f.markCrashed(node.Name)
	}
	for index, node := range nodes {
		disks[index] = node.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
	}
	for index, node := range nodes {
		node.Stop()
		node.Disk, node.Memory = disks[index], vfs.NewMem()
	}
}

// restartWithDisk reboots the machine, so that every replica has to recover.
func restartWithDisk(node *clustertest.Node, disk *vfs.MemFS) {
	node.Stop()
	node.Disk, node.Memory = disk, vfs.NewMem()
	node.Start()
}

// waitForExit returns the error with which a node stops by itself.
func (f *fixture) waitForExit(node *clustertest.Node) error {
	f.t.Helper()
	f.waitUntil(node.Name+" exits", node.HasExited)
	return node.WaitForExit()
}

// waitForVoters returns once the shards cover all rows, and each has a leader and
// three members, all of them voters on the given stores.
func (f *fixture) waitForVoters(nodes ...*clustertest.Node) {
	f.t.Helper()
	isAllowed := map[uint64]bool{}
	for _, node := range nodes {
		isAllowed[f.getStoreID(node)] = true
	}
	f.waitUntil("every shard has three voters on the expected stores", func() bool {
		var end []byte
		for _, status := range f.getStatus().Shards {
			shard := status.Report.Shard
			isMisplaced := slices.ContainsFunc(shard.Membership.Members, func(member *pb.Member) bool { return member.IsLearner || !isAllowed[member.NodeId] })
			if isMisplaced || len(shard.Membership.Members) != 3 || status.LeaderNodeId == 0 || !bytes.Equal(shard.Start, end) {
				return false
			}
			end = shard.End
		}
		return bytes.Equal(end, mvcc.MaxRow)
	})
}
