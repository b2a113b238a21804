package protocol_test

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// testTimeout only ends a test that has failed.
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
	// column is the column of every cell and counter.
	column = "value"
)

// fixture is a cluster whose stores cannot reach any primary row until
// enableResolvers is called, so that a lock stays until the test releases it.
// Rows are written as "table:row".
type fixture struct {
	t       *testing.T
	ctx     context.Context
	cluster *clustertest.Cluster
	client  *client.Client
	router  *routing.Router
	network *memnet.Network

	areResolversEnabled atomic.Bool
	// checkCount counts the answers that resolvers have received.
	checkCount atomic.Int64
	// interceptCheck, if set, gets the requests of resolvers until they are enabled.
	interceptCheck atomic.Pointer[requestInterceptor]
}

func startFixture(t *testing.T, options clustertest.Options, nodeDialOptions ...grpc.DialOption) *fixture {
	t.Helper()
	f := &fixture{t: t, network: &memnet.Network{}}
	options.LogLevel, options.Network = slog.LevelError, f.network
	options.GetDialOptions = func(string) []grpc.DialOption {
		return append([]grpc.DialOption{interceptRequests(f.interceptResolver)}, nodeDialOptions...)
	}
	f.cluster = clustertest.Start(t, options)
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	f.client, f.router = f.cluster.NewClient(), f.newRouter()
	return f
}

func (f *fixture) newRouter(options ...grpc.DialOption) *routing.Router {
	router, err := routing.New(f.cluster.Coordinators(), f.cluster.NewDialOptions(options...))
	require.NoError(f.t, err)
	f.t.Cleanup(router.Close)
	return router
}

func (f *fixture) interceptResolver(request *pb.Request) responseInterceptor {
	switch {
	case request.GetDecide() == nil:
		return nil
	case f.areResolversEnabled.Load():
		return func(*pb.Response) { f.checkCount.Add(1) }
	case f.interceptCheck.Load() != nil:
		return (*f.interceptCheck.Load())(request)
	default:
		// The store answers a request without a body with a final failure.
		request.Body = nil
		return nil
	}
}

func (f *fixture) enableResolvers() { f.areResolversEnabled.Store(true) }

func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	for !isSatisfied() {
		select {
		case <-time.After(pollInterval):
		case <-f.ctx.Done():
			f.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func parseKey(row string) client.Key {
	table, rest, _ := strings.Cut(row, ":")
	return client.Key{Table: table, Row: rest, Column: column}
}

func (f *fixture) allocateTimestamp() uint64 {
	f.t.Helper()
	timestamp, err := f.router.AllocateTimestamp(f.ctx)
	require.NoError(f.t, err)
	return timestamp
}

func (f *fixture) callRow(row string, request *pb.Request) *pb.Response {
	f.t.Helper()
	response, err := f.router.CallRow(f.ctx, []byte(row), request)
	require.NoError(f.t, err)
	return response
}

// splitAt makes boundaries that mergeAt can remove.
func (f *fixture) splitAt(rows ...string) {
	f.t.Helper()
	for _, row := range rows {
		f.callRow(row, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}})
	}
}

// findShard returns the descriptor that the leader of row has.
func (f *fixture) findShard(row string) *pb.ShardDescriptor {
	f.t.Helper()
	return f.callRow(row, &pb.Request{Body: &pb.Request_StartChecksum{StartChecksum: &pb.ChecksumCommand{ChecksumId: f.allocateTimestamp()}}}).Shard
}

// mergeAt merges the shard that starts at boundary into the shard of leftRow.
func (f *fixture) mergeAt(leftRow, boundary string) {
	f.t.Helper()
	f.waitUntil("the shards are merged", func() bool {
		right := f.findShard(boundary)
		if string(right.Start) != boundary {
			return true
		}
		_, _ = f.router.CallRow(f.ctx, []byte(leftRow), &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: right}}})
		return false
	})
}

func (f *fixture) restartStores() {
	for _, node := range f.cluster.StoreNodes {
		node.Stop()
	}
	for _, node := range f.cluster.StoreNodes {
		node.Start()
	}
}

// rotateLeader makes each replica of the shard of row its leader in turn.
func (f *fixture) rotateLeader(row string) {
	f.t.Helper()
	for _, member := range f.findShard(row).Membership.Members {
		f.waitUntil("the leadership is transferred", func() bool {
			_, err := f.router.CallRow(f.ctx, []byte(row), &pb.Request{Body: &pb.Request_TransferLeader{TransferLeader: &pb.TransferLeaderRequest{ToNodeId: member.NodeId}}})
			return err == nil
		})
	}
}

// moveOnlyReplica moves the shard of row, which must have one replica, to another store.
func (f *fixture) moveOnlyReplica(row string) {
	f.t.Helper()
	shard := f.findShard(row)
	move := &pb.MoveRequest{ShardId: shard.Id, FromNodeId: shard.Membership.Members[0].NodeId}
	f.waitUntil("another store is listed", func() bool {
		storeIDs, _ := workerclient.New(f.client).ListStores(f.ctx)
		for _, storeID := range storeIDs {
			if uint64(storeID) != move.FromNodeId {
				move.ToNodeId = uint64(storeID)
			}
		}
		return move.ToNodeId != 0
	})
	f.callRow(row, &pb.Request{Body: &pb.Request_Move{Move: move}})
}

// forEachLeaderChange runs test once for each event that discards the memory of
// the leader of the rows from "t:m" on.
func forEachLeaderChange(t *testing.T, test func(t *testing.T, f *fixture, changeLeader func())) {
	t.Helper()
	for name, change := range map[string]struct {
		storeCount int
		apply      func(*fixture)
	}{
		"restart":  {1, (*fixture).restartStores},
		"election": {3, func(f *fixture) { f.rotateLeader("t:m") }},
		"split":    {1, func(f *fixture) { f.splitAt("t:m", "t:o") }},
		"merge":    {1, func(f *fixture) { f.mergeAt("t:a", "t:l") }},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: change.storeCount})
				f.splitAt("t:l")
				test(t, f, func() { change.apply(f) })
			})
		})
	}
}

func (f *fixture) getProgress(row string) *pb.ProgressResponse {
	f.t.Helper()
	return f.callRow(row, &pb.Request{Body: &pb.Request_Progress{Progress: &pb.ProgressRequest{}}}).Progress
}

// waitForStable waits until the shard of row is stable above every timestamp so far.
func (f *fixture) waitForStable(row string) {
	f.t.Helper()
	now := f.allocateTimestamp()
	f.waitUntil("the stable timestamp of "+row+" advances", func() bool { return f.getProgress(row).StableTimestamp >= now })
}

// waitForAllStable returns once every lock that exists has been released.
func (f *fixture) waitForAllStable() {
	f.t.Helper()
	now := client.Timestamp(f.allocateTimestamp())
	f.waitUntil("every stable timestamp advances", func() bool {
		stable, err := f.client.GetStableTimestamp(f.ctx)
		return err == nil && stable >= now
	})
}

func (f *fixture) getEventCount(name string) uint64 {
	f.t.Helper()
	status, err := admin.New(f.client).GetStatus(f.ctx)
	require.NoError(f.t, err)
	return status.Events[name]
}

// advanceSafePoint does what the coordinator does, in the same order.
func (f *fixture) advanceSafePoint(timestamp uint64) {
	f.t.Helper()
	for _, command := range []*pb.SafePointCommand{{Fence: timestamp}, {Fence: timestamp, SafePoint: timestamp}} {
		require.NoError(f.t, f.router.CallSpan(f.ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_SafePoint{SafePoint: command}}, nil))
	}
}

// collectGarbage advances the safe point until the stores have dropped a key.
func (f *fixture) collectGarbage() {
	f.t.Helper()
	f.waitUntil("garbage is collected", func() bool {
		f.advanceSafePoint(f.allocateTimestamp())
		return f.getEventCount("collected_keys") > 0
	})
}

func (f *fixture) setCells(value string, rows ...string) client.Timestamp {
	f.t.Helper()
	timestamp, err := f.trySetCells(f.client, value, rows...)
	require.NoError(f.t, err)
	return timestamp
}

func (f *fixture) trySetCells(c *client.Client, value string, rows ...string) (client.Timestamp, error) {
	return c.Update(f.ctx, func(transaction client.ReadWriter) error {
		for _, row := range rows {
			transaction.Set(parseKey(row), []byte(value))
		}
		return nil
	})
}

func (f *fixture) addToCounter(row string, delta int64) uint64 {
	f.t.Helper()
	timestamp, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
		transaction.Add(parseKey(row), delta)
		return nil
	})
	require.NoError(f.t, err)
	return uint64(timestamp)
}

func (f *fixture) openSnapshot(timestamp uint64) *client.Snapshot {
	f.t.Helper()
	snapshot, err := f.client.NewSnapshotAt(f.ctx, client.Timestamp(timestamp))
	require.NoError(f.t, err)
	return snapshot
}

func (f *fixture) getValueAt(row string, timestamp uint64) string {
	f.t.Helper()
	cell, err := f.openSnapshot(timestamp).Get(f.ctx, parseKey(row))
	require.NoError(f.t, err)
	return string(cell.Value)
}

func (f *fixture) getValue(row string) string {
	f.t.Helper()
	return f.getValueAt(row, f.allocateTimestamp())
}

func (f *fixture) getSumAt(row string, timestamp uint64) int64 {
	f.t.Helper()
	counter, err := f.openSnapshot(timestamp).Sum(f.ctx, parseKey(row))
	require.NoError(f.t, err)
	return counter.GetValue(0)
}

func (f *fixture) getSum(row string) int64 {
	f.t.Helper()
	return f.getSumAt(row, f.allocateTimestamp())
}

// startWorker registers an observer, and runs it until the test ends.
func (f *fixture) startWorker(c *client.Client, o observer.Observer) {
	f.t.Helper()
	require.NoError(f.t, observer.Register(f.ctx, f.client, o))
	f.runWorker(c, o)
}

// runWorker runs an observer until the test ends.
func (f *fixture) runWorker(c *client.Client, o observer.Observer) {
	result := make(chan error, 1)
	go func() { result <- observer.Run(f.ctx, c, observer.Options{Logger: slog.New(slog.DiscardHandler)}, o) }()
	f.t.Cleanup(func() { require.NoError(f.t, <-result) })
}

func (f *fixture) waitForObserver(o observer.Observer) observer.Watermark {
	f.t.Helper()
	watermark, err := observer.Wait(f.ctx, f.client, o, client.Timestamp(f.allocateTimestamp()))
	require.NoError(f.t, err)
	return watermark
}

// newRunCounter returns a strong observer of table "t" that adds one to the
// counter "runs:<row>" in each run.
func newRunCounter() observer.Observer {
	return observer.Observer{Name: "count", Table: "t", Column: column, Observe: func(_ context.Context, transaction client.ReadWriter, rows []string) error {
		for _, row := range rows {
			transaction.Add(parseKey("runs:"+row), 1)
		}
		return nil
	}}
}

func requireFailure(t *testing.T, expected pb.Failure_Code, err error) {
	t.Helper()
	code, isFailure := routing.GetFailureCode(err)
	require.True(t, isFailure, "expected failure %s, got %v", expected, err)
	require.Equal(t, expected, code, "failure: %v", err)
}
