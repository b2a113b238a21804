package linkindex

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
)

// undecidedWriter locks each key that it sets until the test ends. Keep-alives leave the locks
// undecided, as an outage of their primary's shard does.
type undecidedWriter struct {
	client.ReadWriter
	t      *testing.T
	router *routing.Router
}

func (w undecidedWriter) Delete(client.Key) {}

func (w undecidedWriter) Set(key client.Key, value []byte) {
	ctx, row := w.t.Context(), []byte(key.Table+":"+key.Row)
	timestamp, err := w.router.AllocateTimestamp(ctx)
	require.NoError(w.t, err)
	rows := mvcc.Batch{}.Append(nil, row, mvcc.Mutations{}.Append(mvcc.Mutation{Operation: mvcc.OperationSet, Column: []byte(key.Column), Value: value}))
	_, err = w.router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: &pb.PrewriteRequest{StartTimestamp: timestamp, PrimaryRow: row, Rows: rows}}})
	require.NoError(w.t, err)
	go rpc.Repeat(ctx, pb.RenewalInterval, func() {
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
		require.NoError(t, f.index.AddBlock(ctx, Block{BlockDomain, "other.com"}))
		// This table shares the last shard of pageTable.
		writer.Set(client.Key{Table: "z", Row: "a", Column: "c"}, nil)
		err := f.index.AddBlock(ctx, spamBlock)
		knownbug.ExpectFailure(t, "user-lock-stops-block-and-expire", func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestUndecidedFenceOfOlderListDoesNotStopIndexing(t *testing.T) {
	runUndecidedLockTest(t, func(ctx context.Context, t *testing.T, f *fixture, writer undecidedWriter) {
		f.writeChanges(parseChange(t, referrerURL, 1, linksToSpam))
		require.NoError(t, f.index.beginBlockChange(ctx, spamBlock, BlockApplying))
		require.NoError(t, f.index.refreshBlockList(ctx))
		indexPage := func() error {
			transaction, err := f.cluster.Begin(ctx)
			require.NoError(t, err)
			return f.index.indexPages(ctx, blockTableOutage{ReadWriter: transaction, t: t}, []string{encodeURLKey(referrerURL)})
		}
		require.NoError(t, indexPage())
		writeFenceReplicas(writer, buildListVersionKey(0, fenceColumn).Row)
		err := indexPage()
		knownbug.ExpectFailure(t, "interrupted-fence-stops-indexing", func(t require.TestingT) { require.NoError(t, err) })
	})
}
