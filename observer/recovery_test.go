package observer_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

func startVirtualFixture(t *testing.T) (*fixture, *clustertest.Cluster, *memnet.Network) {
	network := new(memnet.Network)
	cluster := clustertest.Start(t, clustertest.Options{Network: network})
	return &fixture{t, t.Context(), cluster.NewClient()}, cluster, network
}

// Another worker has the rows of shard "b", and commits them during the first three runs that have any.
func TestRowsOfOtherShardsCommitInSecondRunOfBatchWithDuplicates(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCountPerShard = 200
		f, _, _ := startVirtualFixture(t)
		require.NoError(t, f.client.Split(f.ctx, "source", "b"))
		var duplicateRunCount, otherRowCount atomic.Int64
		marker := observer.Observer{Name: "marker", Table: "source", Column: "c", Observe: func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			duplicates := slices.DeleteFunc(slices.Clone(rows), func(row string) bool { return strings.HasPrefix(row, "a") })
			otherRowCount.Add(int64(len(rows) - len(duplicates)))
			mark := func(writer client.ReadWriter) error {
				for _, row := range duplicates {
					writer.Set(client.Key{Table: "source", Row: row, Column: "mark"}, nil)
				}
				return nil
			}
			if len(duplicates) > 0 && duplicateRunCount.Add(1) <= 3 {
				if _, err := f.client.Update(ctx, mark); err != nil {
					return err
				}
			}
			return mark(transaction)
		}}
		require.NoError(t, observer.Register(f.ctx, f.client, marker))
		committed := f.commitWrites(func(transaction client.ReadWriter) {
			for index := range rowCountPerShard {
				transaction.Set(newKey("source", fmt.Sprint("a", index)), nil)
				transaction.Set(newKey("source", fmt.Sprint("b", index)), nil)
			}
		})
		time.Sleep(time.Second)
		f.startWorker(marker)
		f.waitForObserver(marker, committed)
		require.LessOrEqual(t, otherRowCount.Load(), int64(2*rowCountPerShard))
	})
}

// requestRecorder passes each request of a client's streams to record.
type requestRecorder struct {
	grpc.ClientStream
	record func(*pb.Request)
}

func (s requestRecorder) SendMsg(message any) error {
	if batch, isBatch := message.(*pb.RequestBatch); isBatch {
		for _, request := range batch.Requests {
			s.record(request)
		}
	}
	return s.ClientStream.SendMsg(message)
}

func withRequestRecorder(record func(*pb.Request)) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		return requestRecorder{stream, record}, err
	})
}

// Each claim takes longer than its round waits.
func TestCellsOfLateClaimAreNotReadAgain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount = 400
		f, cluster, network := startVirtualFixture(t)
		var keyCount, backgroundReadCount atomic.Int64
		worker := &fixture{t, f.ctx, cluster.NewClient(tunnel.WithDialer(network.NewHost("worker").Dial), withRequestRecorder(func(request *pb.Request) {
			if read := request.GetRead(); len(read.GetKeys()) > 0 {
				if keyCount.Add(int64(len(read.Keys))); !read.IsIndexing {
					backgroundReadCount.Add(1)
				}
			}
		}))}
		counter := newRunCounter("late")
		counter.ThrottlesWrites = true
		worker.startWorker(counter)
		time.Sleep(time.Second)
		network.AddDelay([]string{"worker"}, []string{"store-1"}, 600*time.Millisecond)
		f.waitForObserver(counter, f.setRows(rowCount, "x"))
		require.EqualValues(t, rowCount, f.getTotal(counter))
		require.Positive(t, keyCount.Load(), "the first rows come without cells")
		require.Less(t, keyCount.Load(), int64(rowCount/10))
		require.Zero(t, backgroundReadCount.Load())
	})
}

func TestRowsAndLocksOfKilledWorkerAreReleasedBeforeTheirTTL(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f, cluster, network := startVirtualFixture(t)
		host, killed := network.NewHost("worker"), make(chan struct{})
		kill := sync.OnceFunc(func() { host.Close(); close(killed) })
		worker := &fixture{t, f.ctx, cluster.NewClient(tunnel.WithDialer(host.Dial), withRequestRecorder(func(request *pb.Request) {
			if request.GetDecide().GetAction() == pb.DecideRequest_COMMIT {
				kill()
			}
		}))}
		counter := newRunCounter("killed")
		worker.startWorkerWithOptions(observer.Options{Logger: slog.New(slog.DiscardHandler)}, counter)
		f.setRows(1, "x")
		<-killed
		killTime, claimer := time.Now(), workerclient.New(f.client)

		storeIDs, err := claimer.ListStores(f.ctx)
		require.NoError(t, err)
		claim, err := claimer.ClaimRows(f.ctx, storeIDs[0], client.Subscription{Observer: counter.Name, Table: counter.Table, Column: counter.Column}, 1)
		require.NoError(t, err)
		require.NotNil(t, claim)
		claim.Finish()

		snapshot, err := f.client.NewSnapshot(f.ctx)
		require.NoError(t, err)
		total, err := snapshot.Sum(f.ctx, newKey("totals", counter.Name))
		require.NoError(t, err)
		require.Zero(t, total.GetValue(0))
		require.InDelta(t, timing.DisconnectedLockTTL, time.Since(killTime), float64(timing.RenewalInterval))
	})
}

// Failure: the workers follow the measured rate, which needs a second to rise.
func TestSurgeActivatesWorkersWithinTwoRounds(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startScalingFixture(t, 512<<20, 0)
		f.delayWorkers(100 * time.Millisecond)
		require.GreaterOrEqual(t, slices.Max(f.runLoad(800, 500*time.Millisecond).activeCounts), 4)
	})
}
