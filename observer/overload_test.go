package observer_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// runSerialReads runs an observer that makes getReadCount reads in series, each of roundTrip, for one row.
// It returns the worker's log and the result of Wait.
func runSerialReads(t *testing.T, roundTrip time.Duration, getReadCount func(context.Context) int) (string, error) {
	f, cluster, network := startVirtualFixture(t)
	target := observer.Observer{Name: "reader", Table: "source", Column: "c"}
	target.Observe = func(ctx context.Context, transaction client.ReadWriter, _ []string) error {
		for range getReadCount(ctx) {
			if _, err := transaction.Get(ctx, newKey("values", "row")); err != nil {
				return err
			}
		}
		return nil
	}
	require.NoError(t, observer.Register(f.ctx, f.client, target))
	network.AddDelay([]string{"worker"}, []string{"store-1"}, roundTrip)
	ctx, cancel := context.WithTimeout(f.ctx, 10*time.Minute)
	defer cancel()
	var log bytes.Buffer
	worker, result := cluster.NewClient(tunnel.WithDialer(network.NewHost("worker").Dial)), make(chan error)
	go func() {
		result <- observer.Run(ctx, worker, observer.Options{Logger: slog.New(slog.NewTextHandler(&log, nil))}, target)
	}()
	_, err := observer.Wait(ctx, f.client, target, f.setRows(1, "value"))
	require.NoError(t, ctx.Err())
	cancel()
	require.NoError(t, <-result)
	return log.String(), err
}

// Failure: each run has the same size and times out, so the observer commits nothing, and logs nothing.
func TestRunShrinksAfterTimeoutOnOverloadedStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var scales []float64
		log, err := runSerialReads(t, 300*time.Millisecond, func(ctx context.Context) int {
			scales = append(scales, observer.GetRunScale(ctx))
			return int(400 * observer.GetRunScale(ctx))
		})
		require.NoError(t, err)
		require.InDeltaSlice(t, []float64{1, 0.07}, scales, 0.01)
		require.Contains(t, log, "observer run is slow")
	})
}

func TestTimeoutsCountTowardQuarantineUnlessStoresAreOverloaded(t *testing.T) {
	const timeoutCount = 4
	for roundTrip, isQuarantined := range map[time.Duration]bool{time.Second / 2: false, time.Second / 25: true} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				runCount := 0
				_, err := runSerialReads(t, roundTrip, func(context.Context) int {
					if runCount++; runCount > timeoutCount {
						return 0
					}
					return 1 << 30
				})
				if isQuarantined {
					require.ErrorAs(t, err, new(*observer.BlockedError))
				} else {
					require.NoError(t, err)
				}
			})
		})
	}
}

// slowCommitStream withholds the response to each commit until awaitCommit has returned.
type slowCommitStream struct {
	grpc.ClientStream
	commitIDs *sync.Map
	batches   chan *pb.ResponseBatch
}

func (s slowCommitStream) receiveBatches(awaitCommit func()) {
	deliver := func(batch *pb.ResponseBatch) {
		select {
		case s.batches <- batch:
		case <-s.Context().Done():
		}
	}
	for batch := new(pb.ResponseBatch); s.ClientStream.RecvMsg(batch) == nil; batch = new(pb.ResponseBatch) {
		batch.Responses = slices.DeleteFunc(batch.Responses, func(response *pb.Response) bool {
			_, isCommit := s.commitIDs.Load(response.Id)
			if isCommit {
				go func() { awaitCommit(); deliver(&pb.ResponseBatch{Responses: []*pb.Response{response}}) }()
			}
			return isCommit
		})
		deliver(batch)
	}
}

func (s slowCommitStream) RecvMsg(message any) error {
	select {
	case batch := <-s.batches:
		proto.Reset(message.(proto.Message))
		proto.Merge(message.(proto.Message), batch)
		return nil
	case <-time.After(timing.StreamKeepAliveInterval):
		// The store sends no keep-alives for a request to which it has responded.
		proto.Reset(message.(proto.Message))
		return nil
	case <-s.Context().Done():
		return s.Context().Err()
	}
}

func withSlowCommits(awaitCommit func()) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc,
		connection *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		stream, err := open(ctx, description, connection, method, options...)
		if err != nil || method != pb.Store_Execute_FullMethodName {
			return stream, err
		}
		commitIDs := new(sync.Map)
		stream = requestRecorder{stream, func(request *pb.Request) {
			if request.GetDecide().GetAction() == pb.DecideRequest_COMMIT {
				commitIDs.Store(request.Id, true)
			}
		}}
		slowStream := slowCommitStream{stream, commitIDs, make(chan *pb.ResponseBatch)}
		go slowStream.receiveBatches(awaitCommit)
		return slowStream, nil
	})
}

// The stores commit ten batches a second. Failure: the backlog activates workers, each with several batches.
func TestOverloadedStoresHaveBoundedWorkInFullBatches(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		stores := &serialResource{timePerRow: 100 * time.Millisecond}
		var waitingCount, maxWaitingCount atomic.Int64
		f := startScalingFixture(t, 4<<30, 0, withSlowCommits(func() {
			stores.serveRows(1)
			maxWaitingCount.Store(max(maxWaitingCount.Load(), waitingCount.Add(-1)+1))
		}))
		f.onBatch = func() { waitingCount.Add(1) }
		f.runLoad(500, 15*time.Second)
		maxWaitingCount.Store(0)
		overload := f.runLoad(500, 10*time.Second)
		t.Logf("at most %d batches in flight", maxWaitingCount.Load())
		require.Greater(t, overload.rowCount, 90*scalingBatchRows)
		require.LessOrEqual(t, maxWaitingCount.Load(), int64(15))
		require.LessOrEqual(t, slices.Max(overload.activeCounts), 4)
	})
}

func TestRowsBesideConflictAreNotReadAgain(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const rowCount = 400
		f, cluster, _ := startVirtualFixture(t)
		var readKeyCount, observedCount atomic.Int64
		worker := &fixture{t, f.ctx, cluster.NewClient(withRequestRecorder(func(request *pb.Request) {
			readKeyCount.Add(int64(len(request.GetRead().GetKeys())))
		}))}
		var hasConflicted atomic.Bool
		target := observer.Observer{Name: "copy", Table: "source", Column: "c", ReadColumns: []string{"c"}, Weak: true}
		target.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			observedCount.Add(int64(len(rows)))
			for index, row := range rows {
				cell, err := transaction.Get(ctx, newKey("source", row))
				if err != nil {
					return err
				}
				assert.Equal(t, "value", string(cell.Value))
				copyKey := client.Key{Table: "source", Row: row, Column: "copy"}
				transaction.Set(copyKey, cell.Value)
				if index == rowCount/2 && !hasConflicted.Swap(true) {
					f.commitWrites(func(other client.ReadWriter) { other.Set(copyKey, nil) })
				} else if index == 0 {
					// The retry must not get these bytes.
					copy(cell.Value, fmt.Sprint(index))
				}
			}
			return nil
		}
		worker.startWorker(target)
		time.Sleep(time.Second)
		f.waitForObserver(target, f.setRows(rowCount, "value"))
		require.Greater(t, observedCount.Load(), int64(rowCount*3/2))
		require.Less(t, readKeyCount.Load(), int64(rowCount/10))
	})
}
