package protocol_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/proto/pb"
)

// claimInRound claims from the only store.
func (f *fixture) claimInRound(round *workerclient.Round) (rows []string) {
	storeID := workerclient.StoreID(f.findShard("t:a").Membership.Members[0].NodeId)
	claim, err := round.ClaimRows(f.ctx, storeID, client.Subscription{Observer: "count", Table: "t", Column: column}, 10, []string{column})
	require.NoError(f.t, err)
	defer claim.Finish()
	for _, row := range claim.Rows {
		rows = append(rows, row.Row)
	}
	return rows
}

func (f *fixture) getValueInRound(round *workerclient.Round, row string) string {
	transaction, err := round.Begin(f.ctx)
	require.NoError(f.t, err)
	cell, err := transaction.Get(f.ctx, parseKey(row))
	require.NoError(f.t, err)
	return string(cell.Value)
}

func TestTransactionsOfRoundShareItsSnapshotAndCells(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		var readCount atomic.Int64
		c := f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if request.GetRead() != nil {
				readCount.Add(1)
			}
			return nil
		}))
		f.setCells("old", "t:a", "t:b")
		_, err := c.GetStableTimestamp(f.ctx)
		require.NoError(t, err)
		round, err := workerclient.New(c).BeginRound(f.ctx)
		require.NoError(t, err)
		f.setCells("new", "t:b", "t:c")
		f.waitForAllStable()

		require.Equal(t, []string{"a", "b"}, f.claimInRound(round))
		require.Equal(t, "old", f.getValueInRound(round, "t:a"))
		require.Equal(t, "old", f.getValueInRound(round, "t:b"))
		require.Equal(t, "old", f.getValueInRound(round.SplitRows("t", []string{"b"}), "t:b"))
		require.Zero(t, readCount.Load())
		require.Equal(t, "old", f.getValueInRound(round, "t:b"))
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestClaimOmitsCellThatIsStillLocked(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		f.setCells("old", "t:a")
		writer := f.beginRaw("u:primary")
		writer.prewriteEach(newSet("u:primary", "x"), newSet("t:a", "new"))
		writer.commitPrimary()
		round, err := workerclient.New(f.client).BeginRound(f.ctx)
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, f.claimInRound(round))
		f.enableResolvers()
		require.Equal(t, "new", f.getValueInRound(round, "t:a"))
	})
}

// The round's snapshot lacks the second change, whose notification the claim has.
func TestRowThatChangesAfterRoundBeginsRunsOnLaterSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		recording, values := newRunCounter(), make(chan string, 10)
		recording.ReadColumns = []string{column}
		recording.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			cell, err := transaction.Get(ctx, parseKey("t:b"))
			if rows[len(rows)-1] == "b" {
				values <- string(cell.Value)
			}
			return err
		}
		changeFirst, changeAgain := sync.OnceFunc(func() { f.setCells("first", "t:b") }), sync.OnceFunc(func() { f.setCells("second", "t:b") })
		f.setCells("x", "t:a")
		f.startWorker(f.cluster.NewClient(interceptRequests(func(request *pb.Request) responseInterceptor {
			if claim := request.GetClaim(); claim.GetTimestamp() != 0 {
				changeAgain()
			} else if claim != nil {
				return func(*pb.Response) { changeFirst() }
			}
			return nil
		})), recording)
		require.Equal(t, "second", <-values)
	})
}

func TestPacedWritesWaitForTickAndAreVisibleOnceApplied(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCells("old", "t:a")
		transaction, err := f.client.Begin(f.ctx)
		require.NoError(t, err)
		transaction.Set(parseKey("t:a"), []byte("new"))
		// A request that is sent just before a tick would arrive after it.
		time.Sleep(workerclient.New(f.client).GetSchedule().GetTickDelay(time.Now()))
		tickTime := time.Now().Add(workerclient.New(f.client).GetSchedule().GetTickDelay(time.Now()))
		timestamp, err := transaction.CommitWithOptions(f.ctx, client.WriteOptions{IsPaced: true})
		require.NoError(t, err)
		require.GreaterOrEqual(t, f.getProgress("t:a").StableTimestamp, uint64(timestamp))
		require.WithinRange(t, time.Now(), tickTime, tickTime.Add(workerclient.New(f.client).GetSchedule().GetTick()/2))
	})
}

func TestClaimOfRoundWaitsForConditionalWriteInFlight(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.subscribe()
		f.waitForAllStable()
		worker := workerclient.New(f.client)
		schedule := worker.GetSchedule()
		time.Sleep(schedule.GetTickDelay(time.Now()))
		go f.client.SetIfNewerWithOptions(f.ctx, client.WriteOptions{IsPaced: true}, client.VersionedColumn{Table: "t", Column: column},
			[]client.RowValue{{Row: "a", Value: []byte(encodeVersioned(1))}}, func([]client.SetResult) {})
		time.Sleep(schedule.GetTick() / 2)
		round, err := worker.BeginRound(f.ctx)
		require.NoError(t, err)
		require.Equal(t, []string{"a"}, f.claimInRound(round))
	})
}
