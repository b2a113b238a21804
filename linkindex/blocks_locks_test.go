package linkindex

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/proto/pb"
)

// undecidedWriter locks each key that it sets until the test ends. Keep-alives leave the locks
// undecided, as an outage of their primary's shard does.
type undecidedWriter struct {
	t      *testing.T
	router *routing.Router
}

func (w undecidedWriter) Set(key client.Key, value []byte) {
	row, timestamp := w.lockCell(key, value)
	go w.renewLock(w.t.Context(), row, timestamp)
}

// lockCell returns the primary row and the start timestamp of a new transaction.
func (w undecidedWriter) lockCell(key client.Key, value []byte) (row []byte, timestamp uint64) {
	ctx, row := w.t.Context(), []byte(key.Table+":"+key.Row)
	timestamp, err := w.router.AllocateTimestamp(ctx)
	require.NoError(w.t, err)
	rows := rowcodec.Batch{}.Append(nil, row, rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(key.Column), Value: value}))
	_, err = w.router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: &pb.PrewriteRequest{StartTimestamp: timestamp, PrimaryRow: row, Rows: rows}}})
	require.NoError(w.t, err)
	return row, timestamp
}

// renewLock keeps a transaction of lockCell alive until ctx ends.
func (w undecidedWriter) renewLock(ctx context.Context, row []byte, timestamp uint64) {
	rpc.Repeat(ctx, timing.RenewalInterval, func() {
		_, _ = w.router.Decide(ctx, row, &pb.DecideRequest{Action: pb.DecideRequest_KEEP_ALIVE, StartTimestamp: timestamp})
	})
}

func runUndecidedLockTest(t *testing.T, test func(context.Context, *testing.T, *fixture, undecidedWriter)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		nodes := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		router, err := routing.New(nodes.Coordinators(), nodes.NewDialOptions())
		require.NoError(t, err)
		t.Cleanup(func() { router.Close() })
		f := openFixture(t, nodes)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		test(ctx, t, f, undecidedWriter{t: t, router: router})
	})
}

func TestBlockWaitsForNoLockInAnotherTable(t *testing.T) {
	runUndecidedLockTest(t, func(ctx context.Context, t *testing.T, f *fixture, writer undecidedWriter) {
		f.startWorker()
		require.NoError(t, f.index.AddBlock(ctx, Block{Kind: BlockDomain, Pattern: "other.com"}))
		// This table shares the last shard of schema.PageTable.
		writer.Set(client.Key{Table: "z", Row: "a", Column: "c"}, nil)
		f.writeChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.AddBlock(ctx, spamBlock))
		require.Len(t, f.readViews(f.takeSnapshot()).inlinks, 2)
		result, err := f.index.ExpirePages(ctx, Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10})
		require.NoError(t, err)
		require.Equal(t, []string{referrerURL}, result.ExpiredURLs)
		require.Empty(t, f.readViews(f.takeSnapshot()).inlinks)
	})
}

// The lock may be that of a committed change, which has yet to notify the observer.
func TestProgressWaitsForLockInPageTable(t *testing.T) {
	runUndecidedLockTest(t, func(ctx context.Context, t *testing.T, f *fixture, writer undecidedWriter) {
		writer.Set(client.Key{Table: schema.PageTable, Row: schema.EncodeURLKey("http://a.org/"), Column: schema.SourceColumn}, nil)
		commitTimestamp, err := f.cluster.AllocateTimestamp(ctx)
		require.NoError(t, err)
		_, err = f.index.sweeper.WaitUntilAttempted(ctx, commitTimestamp)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// messageHookStream passes each message between a client and a store to hook, which may modify it.
type messageHookStream struct {
	grpc.ClientStream
	hook func(message any)
}

func (s messageHookStream) SendMsg(message any) error {
	s.hook(message)
	return s.ClientStream.SendMsg(message)
}

func (s messageHookStream) RecvMsg(message any) (err error) {
	if err = s.ClientStream.RecvMsg(message); err == nil {
		s.hook(message)
	}
	return err
}

func openHookedIndex(t *testing.T, nodes *clustertest.Cluster, hook func(message any)) *Index {
	index, err := Open(t.Context(), nodes.NewClient(grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, description, connection, method, options...)
			return messageHookStream{stream, hook}, err
		})))
	require.NoError(t, err)
	return index
}

// runInterruptedFenceTest leaves a fence undecided: its prewrites in rows with lostPrefix get no
// answer. f.index has read the latest list before that fence, and outdatedIndex the one before.
func runInterruptedFenceTest(t *testing.T, lostPrefix string, test func(t *testing.T, f *fixture, outdatedIndex *Index)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		nodes := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		f, outdatedIndex := openFixture(t, nodes), openFixture(t, nodes).index
		f.writeChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, outdatedIndex.blocks.RefreshBlockList(t.Context()))
		require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
		require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))

		lostContext, reportLoss := context.WithCancel(t.Context())
		defer reportLoss()
		fencingIndex := openHookedIndex(t, nodes, func(message any) {
			if batch, isBatch := message.(*pb.RequestBatch); isBatch {
				for index, request := range batch.Requests {
					if request.GetPrewrite() != nil && strings.HasPrefix(string(request.Start), lostPrefix) {
						// The client ignores the response to an unknown ID.
						batch.Requests[index] = &pb.Request{Id: math.MaxUint64}
						reportLoss()
					}
				}
			}
		})
		go func() { _ = fencingIndex.sweeper.FenceSupersededLists(t.Context()) }()
		<-lostContext.Done()
		// The other requests of the fence arrive in this virtual time.
		time.Sleep(time.Second)
		test(t, f, outdatedIndex)
	})
}

func TestUndecidedFenceOfOlderListDoesNotStopIndexing(t *testing.T) {
	runInterruptedFenceTest(t, schema.BlockTable, func(t *testing.T, f *fixture, outdatedIndex *Index) {
		startTime := time.Now()
		f.commitRunDuringOutage(f.index, "d")
		require.Less(t, time.Since(startTime), time.Second)
		require.Len(t, f.readViews(f.takeSnapshot()).inlinks, 2)
		_, err := f.beginRunDuringOutage(outdatedIndex, "d")
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestInterruptedFenceIsRepeatedInTheReplicaThatMissedIt(t *testing.T) {
	runInterruptedFenceTest(t, schema.PageTable+":com.m", func(t *testing.T, f *fixture, outdatedIndex *Index) {
		pausedRun, err := f.beginRunDuringOutage(outdatedIndex, "")
		require.NoError(t, err)
		require.NoError(t, f.index.sweeper.FenceSupersededLists(t.Context()))
		requireConflict(t, pausedRun)
	})
}

func TestFenceBoundRefusesOutdatedList(t *testing.T) {
	for name, writeLastFence := range map[string]func(*fixture){
		"late fence of an older version": func(f *fixture) {
			require.NoError(f.t, f.index.sweeper.FenceReplicas(f.t.Context(), []client.Cell{{Key: blocklist.BuildListVersionKey(0, blocklist.SupersededColumn), Timestamp: 1}}))
		},
		"fence of an earlier release": func(f *fixture) { f.setFenceValues("") },
		"fence of another cluster":    func(f *fixture) { f.setFenceValues(client.Timestamp(math.MaxUint64).String()) },
	} {
		t.Run(name, func(t *testing.T) {
			runBlockTest(t, func(t *testing.T, f *fixture) {
				require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))
				require.NoError(t, f.index.sweeper.BeginBlockChange(t.Context(), spamBlock, BlockApplying))
				require.NoError(t, f.index.sweeper.FenceSupersededLists(t.Context()))
				writeLastFence(f)
				_, err := f.beginRunDuringOutage(f.index, "d")
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.NoError(t, f.index.blocks.RefreshBlockList(t.Context()))
				f.commitRunDuringOutage(f.index, "d")
			})
		})
	}
}

func (f *fixture) setFenceValues(value string) {
	f.writeCells(func(transaction client.ReadWriter) {
		for _, row := range schema.URLKeyBoundaries {
			transaction.Set(client.Key{Table: schema.PageTable, Row: row, Column: blocklist.FenceColumn}, []byte(value))
		}
	})
}
