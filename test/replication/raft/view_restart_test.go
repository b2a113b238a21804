package raft

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// startViewFixture returns a cluster of two shards whose leaders the client knows.
func startViewFixture(t *testing.T) *fixture.Fixture {
	f := fixture.Start(t, clustertest.Options{})
	f.SplitShard(fixture.RightRow)
	// The first View on a new stream needs the coordinators, so the client connects to each store now.
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
	f.SetCell(fixture.LeftRow, "left")
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	f.TransferLeader(fixture.RightRow, f.StoreNodes[1])
	f.SetCell(fixture.LeftRow, "left")
	f.SetCell(fixture.RightRow, "right")
	f.AdvanceTime(2 * time.Second)
	// The route of the right shard may have replaced that of the left in the client's cache.
	f.GetCell(fixture.LeftRow)
	return f
}

// withholdRightShardTimestamps lets only the left shard confirm a later timestamp, and returns that timestamp.
func withholdRightShardTimestamps(f *fixture.Fixture) client.Timestamp {
	f.AddFilter(func(m fixture.Message) bool { return m.Timestamps != nil && m.From == f.StoreNodes[1].Name })
	f.AdvanceTime(time.Second)
	timestamp := f.AllocateTimestamp()
	f.WaitUntil("the left shard is stable at the timestamp", func() bool {
		response, err := f.FetchResponse(fixture.LeftRow, &pb.Request{Body: &pb.Request_Progress{Progress: &pb.ProgressRequest{}}})
		return err == nil && response.Progress.StableTimestamp >= timestamp
	})
	return client.Timestamp(timestamp)
}

// viewBothShards reads the left shard first.
func viewBothShards(f *fixture.Fixture, minimum client.Timestamp, timeout time.Duration) (timestamp client.Timestamp, values []string, err error) {
	ctx, cancel := context.WithTimeout(f.Ctx, timeout)
	defer cancel()
	timestamp, err = f.Client.View(ctx, minimum, func(reader client.Reader) error {
		values = nil
		for _, row := range []string{fixture.LeftRow, fixture.RightRow} {
			cell, err := reader.Get(ctx, client.Key{Table: fixture.TableName, Row: row, Column: fixture.PlainColumn})
			if err != nil {
				return err
			}
			values = append(values, string(cell.Value))
		}
		return nil
	})
	return timestamp, values, err
}

// Failure: the second shard waits for the commit registry to confirm the stable timestamp of the first.
func TestViewOfTwoShardsNeedsNoCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startViewFixture(t)
		unconfirmed := withholdRightShardTimestamps(f)
		fixture.StopNodes(f.CoordinatorNodes)
		// Only the first View waits for the confirmation.
		for _, timeout := range []time.Duration{time.Second, 100 * time.Millisecond} {
			timestamp, values, err := viewBothShards(f, 0, timeout)
			require.NoError(t, err)
			require.Equal(t, []string{"left", "right"}, values)
			require.Less(t, timestamp, unconfirmed)
		}
	})
}

// The right shard stands for one whose quorum has resumed from VM snapshots that precede a takedown.
func TestViewWithoutCoordinatorsRestartsBelowNoLowerBound(t *testing.T) {
	leftRows := client.Range{Table: fixture.TableName, Start: fixture.LeftRow, End: fixture.LeftRow + "0"}
	reportStableTimestamp := func(f *fixture.Fixture) {
		_, err := f.NewClient().GetStableTimestampOfRange(f.Ctx, leftRows)
		require.NoError(f.T, err)
	}
	for name, setLowerBound := range map[string]func(*fixture.Fixture, client.Timestamp) (minimum client.Timestamp){
		"takedown of another client": func(f *fixture.Fixture, _ client.Timestamp) client.Timestamp {
			reportStableTimestamp(f)
			return 0
		},
		"takedown before a change of leader": func(f *fixture.Fixture, _ client.Timestamp) client.Timestamp {
			reportStableTimestamp(f)
			f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
			f.GetCell(fixture.LeftRow)
			return 0
		},
		"preferred timestamp": func(f *fixture.Fixture, _ client.Timestamp) client.Timestamp {
			require.NoError(f.T, f.Client.AdvanceViews(f.Ctx))
			f.AdvanceTime(time.Second)
			return 0
		},
		"minimum": func(f *fixture.Fixture, timestamp client.Timestamp) client.Timestamp {
			_, err := f.Client.AllocateTimestamp(f.Ctx)
			require.NoError(f.T, err)
			return timestamp
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startViewFixture(t)
				minimum := setLowerBound(f, withholdRightShardTimestamps(f))
				fixture.StopNodes(f.CoordinatorNodes)
				_, values, err := viewBothShards(f, minimum, 2*time.Second)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.Equal(t, []string{"left"}, values)
			})
		})
	}
}

func TestDeposedLeaderRestartsNoView(t *testing.T) {
	for name, meetsLock := range map[string]bool{"unconfirmed timestamp": false, "lock below the floor": true} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{})
				require.NoError(t, f.CallRow(fixture.LeftRow, fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp())))
				f.AdvanceTime(200 * time.Millisecond)
				request := fixture.NewRead(fixture.LeftRow, f.AllocateTimestamp())
				read := request.GetRead()
				read.MinTimestamp, read.ViewFloor = 1, read.Timestamp
				response, err := f.FetchResponse(fixture.LeftRow, request)
				require.NoError(t, err)
				require.True(t, response.Read.IsRestart)
				f.AdvanceTime(300 * time.Millisecond)

				deposed, reconnect := f.DeposeLeader(fixture.FirstShardID, f.StoreNodes)
				deposedID := f.GetStoreID(deposed)
				if !meetsLock {
					read.Timestamp = f.AllocateTimestamp()
				}
				result := fixture.StartCall(func() error {
					_, err := f.CallStore(deposedID, request)
					return err
				})
				f.AdvanceTime(time.Second)
				reconnect()
				fixture.RequireFailure(t, pb.Failure_WRONG_STORE, <-result)
			})
		})
	}
}

// Failure: a new leader does not know when the last takedown was, so its view floor is its first timestamp.
func TestViewNeedsNoCoordinatorAfterChangeOfLeader(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startViewFixture(t)
		withholdRightShardTimestamps(f)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[2])
		f.GetCell(fixture.LeftRow)
		fixture.StopNodes(f.CoordinatorNodes)
		_, values, err := viewBothShards(f, 0, 2*time.Second)
		require.Contains(t, values, "left")
		knownbug.ExpectFailure(t, "query-after-leader-change-needs-coordinators", func(t require.TestingT) { require.NoError(t, err) })
	})
}
