package protocol_test

import (
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func encodeVersioned(versionNumber int) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(versionNumber)))
}

// startSetIfNewer writes value to rows of the table "t".
func (f *fixture) startSetIfNewer(c *client.Client, value string, rows ...string) <-chan client.SetResult {
	values, results := make([]client.RowValue, len(rows)), make(chan client.SetResult, len(rows))
	for index, row := range rows {
		values[index] = client.RowValue{Row: parseKey(row).Row, Value: []byte(value)}
	}
	go c.SetIfNewer(f.ctx, client.VersionedColumn{Table: "t", Column: column}, values, func(reported []client.SetResult) {
		for _, result := range reported {
			results <- result
		}
	})
	return results
}

func (f *fixture) requireSetOutcome(expected client.SetOutcome, results <-chan client.SetResult) client.SetResult {
	f.t.Helper()
	result := <-results
	require.NoError(f.t, result.Err)
	require.Equal(f.t, expected, result.Outcome)
	return result
}

func TestConditionalWriteKeepsItsValueConflictAndNotificationAcrossLeaders(t *testing.T) {
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		f.startWorker(f.client, newRunCounter())
		older, err := f.client.Begin(f.ctx)
		require.NoError(t, err)
		written := f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(f.client, encodeVersioned(2), "t:m"))
		changeLeader()

		older.Set(parseKey("t:m"), []byte("lost update"))
		_, err = older.Commit(f.ctx)
		require.ErrorIs(t, err, client.ErrConflict)
		require.Equal(t, written.Timestamp, f.requireSetOutcome(client.SetSuperseded, f.startSetIfNewer(f.client, encodeVersioned(1), "t:m")).Timestamp)
		f.requireSetOutcome(client.SetUnordered, f.startSetIfNewer(f.client, encodeVersioned(2)+"x", "t:m"))
		require.Empty(t, f.getValueAt("t:m", uint64(written.Timestamp)-1))
		require.Equal(t, encodeVersioned(2), f.getValueAt("t:m", uint64(written.Timestamp)))
		f.waitForObserver(newRunCounter())
		require.EqualValues(t, 1, f.getSum("runs:m"))
	})
}

func TestConditionalWriteIsDelayedOnlyForALockedRowOrAnUnavailableShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:m")
		rows := rowcodec.Batch{}.Append(nil, []byte("t:a"), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: []byte(column)}))
		f.callRow("t:a", &pb.Request{Body: &pb.Request_Prewrite{Prewrite: &pb.PrewriteRequest{StartTimestamp: f.allocateTimestamp(), PrimaryRow: []byte("t:a"), Rows: rows}}})
		var isAvailable atomic.Bool
		writer := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if string(request.Start) >= "t:m" && !isAvailable.Load() {
				return refuseRequest(request)
			}
			return nil
		}))
		results := f.startSetIfNewer(writer, encodeVersioned(1), "t:z", "t:b", "t:a")
		require.Equal(t, 1, f.requireSetOutcome(client.SetWritten, results).Index)
		time.Sleep(10 * time.Second)
		require.Empty(t, results)
		f.enableResolvers()
		require.Equal(t, 2, f.requireSetOutcome(client.SetWritten, results).Index)
		isAvailable.Store(true)
		require.Equal(t, 0, f.requireSetOutcome(client.SetWritten, results).Index)
	})
}

func TestConditionalWriteWithALostResponseIsToldFromAReplay(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.waitForStable("t:a")
		var requestCount atomic.Int64
		writer := f.cluster.NewClient(interceptRequests(func(*pb.Request) responseInterceptor {
			if requestCount.Add(1)%2 == 1 {
				return dropResponse
			}
			return nil
		}))
		f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(writer, encodeVersioned(1), "t:a"))
		time.Sleep(5 * time.Second)
		f.requireSetOutcome(client.SetIdentical, f.startSetIfNewer(writer, encodeVersioned(1), "t:a"))
	})
}

// The time in timestamps first jumps ahead during a call, and then stands still.
// newClientLosingFirstResponse returns a client that sends its first conditional write after
// beforeRequest, loses the response, and sends no further one until beforeRetry has returned.
func (f *fixture) newClientLosingFirstResponse(beforeRequest, beforeRetry func()) *client.Client {
	var requestCount atomic.Int64
	isRetryAllowed := make(chan struct{})
	return f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
		if request.GetConditionalWrite() == nil {
			return nil
		}
		switch requestCount.Add(1) {
		case 1:
			beforeRequest()
			return dropResponse
		case 2:
			beforeRetry()
			close(isRetryAllowed)
		}
		<-isRetryAllowed
		return nil
	}))
}

func TestOnlyOneClientCountsAValueAsWrittenAfterALostResponse(t *testing.T) {
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		writer := f.newClientLosingFirstResponse(func() {
			assert.Equal(t, client.SetWritten, (<-f.startSetIfNewer(f.client, encodeVersioned(1), "t:m")).Outcome)
		}, changeLeader)
		requireSetOutcomes(t, f.startSetIfNewer(writer, encodeVersioned(1), "t:m", "t:n"), client.SetIdentical, client.SetWritten)
	})
}

// The request has not written its primary row, which the split then puts in another shard.
func TestLostResponseIsToldFromAReplayAfterASplit(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(f.client, encodeVersioned(2), "t:a"))
		writer := f.newClientLosingFirstResponse(func() {}, func() { f.splitAt("t:m") })
		requireSetOutcomes(t, f.startSetIfNewer(writer, encodeVersioned(1), "t:a", "t:z"), client.SetSuperseded, client.SetWritten)
	})
}

// requireSetOutcomes compares each result with the element of expected at its Index.
func requireSetOutcomes(t *testing.T, results <-chan client.SetResult, expected ...client.SetOutcome) {
	t.Helper()
	for range expected {
		result := <-results
		require.NoError(t, result.Err)
		require.Equal(t, expected[result.Index], result.Outcome, "value %d", result.Index)
	}
}

func TestLostResponseIsToldFromAReplayWithAnyOracleClock(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var clockOffset, requestCount atomic.Int64
		f := startFixture(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
		f.waitForStable("t:a")
		writer := f.cluster.NewClient(interceptRequests(func(*pb.Request) responseInterceptor {
			if requestCount.Add(1)%2 == 1 {
				return dropResponse
			}
			clockOffset.CompareAndSwap(0, int64(time.Minute))
			return nil
		}))
		f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(writer, encodeVersioned(1), "t:a"))
		clockOffset.Store(1)
		f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(writer, encodeVersioned(2), "t:a"))
		f.requireSetOutcome(client.SetIdentical, f.startSetIfNewer(writer, encodeVersioned(2), "t:a"))
	})
}

func TestConcurrentConditionalWritesLeaveSnapshotsRepeatable(t *testing.T) {
	forEachLeaderChange(t, func(t *testing.T, f *fixture, changeLeader func()) {
		const writerCount, writeCount = 4, 30
		var writers sync.WaitGroup
		var valuesByTimestamp sync.Map
		for writerIndex := range writerCount {
			writers.Go(func() {
				for index := range writeCount {
					value := encodeVersioned(index*writerCount + writerIndex)
					assert.NoError(t, (<-f.startSetIfNewer(f.client, value, "t:m")).Err)
					timestamp := f.allocateTimestamp()
					stored := f.getValueAt("t:m", timestamp)
					assert.GreaterOrEqual(t, stored, value)
					valuesByTimestamp.Store(timestamp, stored)
				}
			})
		}
		changeLeader()
		writers.Wait()
		for timestamp, expected := range valuesByTimestamp.Range {
			require.Equal(t, expected, f.getValueAt("t:m", timestamp.(uint64)))
		}
		require.Equal(t, encodeVersioned(writerCount*writeCount-1), f.getValue("t:m"))
	})
}

func TestInvalidConditionalWriteFailsAlone(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		require.ErrorContains(t, (<-f.startSetIfNewer(f.client, "short", "t:a")).Err, "has 5 bytes; VersionOffset 0 requires at least 8")
		results := f.startSetIfNewer(f.client, encodeVersioned(1), "t:a", "t:a", "t:"+strings.Repeat("b", client.MaxRowLength+1))
		require.ErrorContains(t, (<-results).Err, "more than one value")
		require.ErrorIs(t, (<-results).Err, client.ErrInvalidKey)
		f.requireSetOutcome(client.SetWritten, results)

		rows := rowcodec.Batch{}.Append(nil, []byte("t:a"), rowcodec.Mutations{}.Append(rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(column)}))
		_, err := f.router.CallRow(f.ctx, []byte("t:a"), &pb.Request{Body: &pb.Request_ConditionalWrite{ConditionalWrite: &pb.ConditionalWriteRequest{Rows: rows}}})
		requireFailure(t, pb.Failure_INVALID, err)
	})
}

// Failure: a request that the network delivers after its call has returned undoes a later commit.
func TestLateConditionalWriteChangesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		previousValue, laterValue string
		outcome                   client.SetOutcome
		delay                     time.Duration
	}{
		"written, deleted":            {outcome: client.SetWritten},
		"written, set to older":       {outcome: client.SetWritten, laterValue: encodeVersioned(1)},
		"superseded, deleted":         {outcome: client.SetSuperseded, previousValue: encodeVersioned(3)},
		"written, deleted, collected": {outcome: client.SetWritten, delay: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{Retention: 5 * time.Second})
				if test.previousValue != "" {
					f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(f.client, test.previousValue, "t:a"))
				}
				var sent atomic.Pointer[pb.Request]
				writer := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
					sent.Store(request.CloneVT())
					return nil
				}))
				f.requireSetOutcome(test.outcome, f.startSetIfNewer(writer, encodeVersioned(2), "t:a"))
				_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
					if transaction.Delete(parseKey("t:a")); test.laterValue != "" {
						transaction.Set(parseKey("t:a"), []byte(test.laterValue))
					}
					return nil
				})
				require.NoError(t, err)
				time.Sleep(test.delay)

				_, err = f.router.CallRow(f.ctx, []byte("t:a"), sent.Load())
				require.Equal(t, test.delay > 0, err != nil, "%v", err)
				require.Equal(t, test.laterValue, f.getValueAt("t:a", f.allocateTimestamp()))
			})
		})
	}
}

func TestConditionalWriteOutlastsTheRetention(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{Retention: time.Second})
		outageEnd := time.Now().Add(20 * time.Second)
		writer := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if time.Now().Before(outageEnd) {
				return refuseRequest(request)
			}
			return nil
		}))
		f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(writer, encodeVersioned(1), "t:a"))
	})
}

// Failure: the retry has a new start timestamp, above its first commit and the deletion.
func TestConditionalWriteThatIsCutOffPastTheRetentionDoesNotCommitTwice(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{Retention: time.Second})
		heals := make(chan func(), 1)
		cutOnce := sync.OnceFunc(func() { heals <- f.network.Block([]string{"writer"}, []string{"coordinator-1", "store-1"}) })
		writer := f.cluster.NewClient(tunnel.WithDialer(f.network.NewHost("writer").Dial), interceptRequests(func(*pb.Request) responseInterceptor {
			return func(response *pb.Response) {
				if response.GetConditionalWrite().GetCommitTimestamp() != 0 && len(heals) == 0 {
					cutOnce()
					response.Failure = pb.NewFailure(pb.Failure_WRONG_STORE, "injected loss of the response")
				}
			}
		}))
		results := f.startSetIfNewer(writer, encodeVersioned(1), "t:a")
		f.waitUntil("the value is committed", func() bool { return len(heals) > 0 })
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Delete(parseKey("t:a"))
			return nil
		})
		require.NoError(t, err)
		time.Sleep(20 * time.Second)
		heal := <-heals
		heals <- heal
		heal()
		result := <-results
		require.Empty(t, f.getValue("t:a"))
		require.ErrorIs(t, result.Err, client.ErrSnapshotTooOld)
	})
}

// Failure: each request's timestamp has been collected when the request arrives.
func TestConditionalWriteWhoseUploadOutlastsTheRetentionCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{Retention: 3 * time.Second})
		value := encodeVersioned(1) + string(make([]byte, 15*slowLinkBytesPerSecond))
		result := f.requireSetOutcome(client.SetWritten, f.startSetIfNewer(f.newSlowClient(), value, "t:a"))
		time.Sleep(2 * timing.PinTTL)
		require.Greater(t, f.getSafePoint(), result.Timestamp, "the pin has not ended")
	})
}

func TestLostResponseOfReplacedValueIsReportedAsWritten(t *testing.T) {
	for name, laterValue := range map[string]string{"greater version": encodeVersioned(3), "equal version": encodeVersioned(2) + "other"} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				var replacement sync.WaitGroup
				replacement.Add(1)
				hasResponse := make(chan struct{})
				writer := f.newClientLosingFirstResponse(func() {}, func() { close(hasResponse); replacement.Wait() })
				results := f.startSetIfNewer(writer, encodeVersioned(2), "t:a")
				<-hasResponse
				written, err := f.openSnapshot(f.allocateTimestamp()).Get(f.ctx, parseKey("t:a"))
				require.NoError(t, err)
				f.setCells(laterValue, "t:a")
				replacement.Done()
				require.Equal(t, written.Timestamp, f.requireSetOutcome(client.SetWritten, results).Timestamp)
				require.Equal(t, laterValue, f.getValue("t:a"))
			})
		})
	}
}
