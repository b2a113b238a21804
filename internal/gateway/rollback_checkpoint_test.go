package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func TestQueryWithTokenNeedsNoCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		tokens := []client.Token{f.createCheckpoint()}
		rebootNode(f.cluster.CoordinatorNodes[0])
		tokens = append(tokens, f.allocateToken())
		f.restartCoordinator()
		tokens = append(tokens, f.createCheckpoint())
		// The token of another gateway is above every timestamp that this one has seen.
		queried := f.service
		f.restartService()
		tokens, f.service = append(tokens, f.allocateToken()), queried
		// The store allocates a timestamp of the new timeline in this time.
		time.Sleep(time.Second)
		f.cluster.CoordinatorNodes[0].Stop()
		for _, token := range tokens {
			require.Equal(t, token, findToken(t, f.requireAccepted(countRequest+"&snapshot=%s", token), "snapshot"))
			f.requireAccepted(countRequest+"&min_snapshot=%s", token)
			f.requireAccepted("GET /v1/inlinks?url=%s&cursor=%s", targetURL, encodeCursor(api.ViewInlinks, targetURL, api.Snapshot{Token: token}, targetURL))
		}
	})
}

// No stable timestamp reaches a snapshot that was allocated just before the outage.
func TestQueryWithTokenOfLastReadNeedsNoCoordinator(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		queried := f.service
		f.restartService()
		// The store allocates a timestamp in this time, and none at its end.
		time.Sleep(time.Second + time.Nanosecond)
		token := findToken(t, f.requireAccepted(countRequest+"&fresh=true"), "snapshot")
		f.cluster.CoordinatorNodes[0].Stop()
		f.service = queried
		require.Equal(t, token, findToken(t, f.requireAccepted(countRequest+"&snapshot=%s", token), "snapshot"))
	})
}

// One coordinator runs at all times, so no rollback of all directories is possible.
func TestRollingRebootKeepsTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 3)
		initialToken := f.allocateToken()
		// In the second pass, each leader has rebooted before.
		for _, node := range slices.Repeat(f.cluster.CoordinatorNodes, 2) {
			node.Stop()
			f.stepClock(5 * time.Second)
			require.True(t, initialToken.HasSameTimeline(f.allocateToken()))
			rebootNode(node)
			// The node rejoins in this time.
			time.Sleep(10 * time.Second)
		}
		f.requireAccepted(countRequest+"&snapshot=%s", initialToken)
	})
}

func TestCheckpointsSurviveRebootsOfAllNodes(t *testing.T) {
	for name, createToken := range map[string]func(*rollbackFixture) client.Token{
		"feed": func(f *rollbackFixture) client.Token {
			return findToken(f.t, f.requireAccepted("GET /v1/changes?until=now"), "checkpoint")
		},
		"export": func(f *rollbackFixture) client.Token {
			return findToken(f.t, f.requireAccepted("GET /v1/export"), "snapshot")
		},
		"backup": func(f *rollbackFixture) client.Token {
			return findToken(f.t, f.requireAccepted("POST /v1/backup/begin"), "snapshot")
		},
		"export at the snapshot of a query": func(f *rollbackFixture) client.Token {
			return findToken(f.t, f.requireAccepted("GET /v1/export?snapshot=%s", f.allocateToken()), "snapshot")
		},
		"feed until the snapshot of a query": func(f *rollbackFixture) client.Token {
			return findToken(f.t, f.requireAccepted("GET /v1/changes?since=%s&until=%s", f.allocateToken(), f.allocateToken()), "checkpoint")
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t, 1)
				checkpoint, querySnapshot := createToken(f), f.allocateToken()
				ingestCheckpoint := findToken(t, f.ingestLink("http://a.com/", "create_checkpoint=true"), "checkpoint")
				for range 2 {
					f.copyRunningCluster()()
					require.Equal(t, checkpoint, findToken(t, f.requireAccepted("GET /v1/changes?until=now&since=%s", checkpoint), "since"))
					f.requireAccepted("POST /v1/check-ingest?checkpoint=%s", ingestCheckpoint)
					f.requireRejected(countRequest+"&snapshot=%s", querySnapshot)
					f.requireRejected(countRequest+"&snapshot=%s", ingestCheckpoint)
				}
			})
		})
	}
}

func TestFeedCatchesUpByTimeAcrossReboot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		since := f.createCheckpoint()
		f.cluster.CoordinatorNodes[0].Stop()
		f.stepClock(5 * time.Second)
		rebootNode(f.cluster.CoordinatorNodes[0])
		f.stepClock(2 * time.Second)
		startTime := since.Timestamp().Time().UTC()
		// The steps end below the last ceiling, in the downtime, and in the new timeline.
		for _, offset := range []time.Duration{time.Second / 2, 3 * time.Second, 6 * time.Second} {
			untilTime := startTime.Add(offset).Format(time.RFC3339Nano)
			batch := f.requireAccepted("GET /v1/changes?since=%s&until_time=%s", since, untilTime)
			checkpoint := findToken(t, batch, "checkpoint")
			require.Equal(t, startTime.Add(offset), checkpoint.Timestamp().Time().UTC())
			require.Equal(t, batch, f.requireAccepted("GET /v1/changes?since=%s&until=%s", since, checkpoint))
			require.Equal(t, checkpoint, findToken(t, f.requireAccepted("GET /v1/changes?since_time=%s&until=now", untilTime), "since"))
			since = checkpoint
		}
		f.copyRunningCluster()()
		f.requireAccepted("GET /v1/changes?until=now&since=%s", since)
	})
}

// Failure: the second start has a restart record, and so continues the timeline of the copy.
func TestLostCheckpointIsRefusedAfterRollbackAndRestart(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		time.Sleep(time.Second + time.Nanosecond)
		store, coordinator := f.cluster.StoreNodes[0], f.cluster.CoordinatorNodes[0]
		storeDisk, coordinatorDisk := store.CopyDisk(), coordinator.CopyDisk()
		lostCheckpoint := f.createCheckpoint()
		store.Stop()
		coordinator.Stop()
		store.Disk, coordinator.Disk = storeDisk, coordinatorDisk
		rebootNode(coordinator)
		time.Sleep(3 * time.Second)
		f.restartCoordinator()
		rebootNode(store)
		f.requireRejected("GET /v1/changes?until=now&since=%s", lostCheckpoint)
	})
}

// The transaction may commit below the checkpoint after the copy, and is then rolled back in it.
func TestCheckpointAboveUndecidedTransactionDoesNotSurviveRollback(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		keptCheckpoint := f.createCheckpoint()
		ctx, stopWriter := context.WithCancel(t.Context())
		holdUndecidedLock(ctx, t, f.cluster, lockedKey)
		checkpoint := findToken(t, f.requireAccepted("GET /v1/changes?until=now"), "checkpoint")
		rollBack := f.copyRunningCluster()
		stopWriter()
		rollBack()
		f.requireRejected("GET /v1/scan?table=%s&snapshot=%s", lockedKey.Table, checkpoint)
		f.requireAccepted("GET /v1/scan?table=%s&snapshot=%s", lockedKey.Table, keptCheckpoint)
	})
}

func TestFeedKeepsPositionAcrossPowerFailureDespiteUnrelatedLock(t *testing.T) {
	for name, source := range map[string]struct{ request, field, filter string }{
		"feed":            {"GET /v1/changes?until=now&", "checkpoint", ""},
		"filtered feed":   {"GET /v1/changes?until=now&", "checkpoint", "domain=a.com"},
		"export":          {"GET /v1/export?", "snapshot", ""},
		"filtered export": {"GET /v1/export?", "snapshot", "domain=a.com"},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t, 1)
				f.requireAccepted("POST /v1/feeds/create?name=copy")
				ctx, stopWriter := context.WithCancel(t.Context())
				holdUndecidedLock(ctx, t, f.cluster, lockedKey)
				checkpoint := findToken(t, f.requireAccepted("%s%s", source.request, source.filter), source.field)
				f.requireAccepted("POST /v1/feeds/ack?name=copy&checkpoint=%s", checkpoint)
				rebootAllNodes := f.copyRunningCluster()
				stopWriter()
				rebootAllNodes()
				f.requireAccepted("POST /v1/feeds/ack?name=copy&checkpoint=%s", checkpoint)
				for _, start := range []string{"since=" + checkpoint.String(), "feed=copy"} {
					require.Equal(t, checkpoint, findToken(t, f.requireAccepted("GET /v1/changes?until=now&%s&%s", start, source.filter), "since"))
				}
				f.requireAccepted("GET /v1/export?files=inlinks&snapshot=%s&%s", checkpoint, source.filter)
			})
		})
	}
}

// The reader of other rows may have seen a commit that is undecided in the copy.
func TestCheckpointOfRangesCoversNoOtherRowsAndNoLaterToken(t *testing.T) {
	for name, other := range map[string]struct {
		lockedKey client.Key
		domain    string
	}{
		"lock in another shard":  {lockedKey, "b.org"},
		"lock in the same shard": {client.Key{Table: "ln", Row: "com.c", Column: "c"}, "d.com"},
		"lock in the other rows": {client.Key{Table: "ln", Row: (&linkindex.ChangeQuery{Views: linkindex.LinkChanges, Domain: "b.com"}).ListRanges()[0].Start, Column: "c"}, "b.com"},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startRollbackFixture(t, 1)
				ctx, stopWriter := context.WithCancel(t.Context())
				holdUndecidedLock(ctx, t, f.cluster, other.lockedKey)
				checkpoint := findToken(t, f.requireAccepted("GET /v1/changes?until=now&domain=a.com"), "checkpoint")
				rollBack := f.copyRunningCluster()
				lostCheckpoint := findToken(t, f.requireAccepted("GET /v1/changes?until=now&domain=a.com"), "checkpoint")
				stopWriter()
				rollBack()
				f.requireAccepted("GET /v1/changes?until=now&views=inlinks&url_prefix=http://a.com/b&since=%s", checkpoint)
				for _, filter := range []string{"", "domain=" + other.domain, "domain=a.com&views=inlinks,pages"} {
					f.requireRejected("GET /v1/changes?until=now&%s&since=%s", filter, checkpoint)
				}
				f.requireRejected("GET /v1/changes?until=now&domain=a.com&since=%s", lostCheckpoint)
			})
		})
	}
}

func TestCheckpointIsNotConfirmedAboveUndecidedLockInItsRows(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		holdUndecidedLock(t.Context(), t, f.cluster, lockedKey)
		for _, createCheckpoint := range []func(context.Context) (*client.Snapshot, error){
			f.service.cluster.NewCheckpoint,
			func(ctx context.Context) (*client.Snapshot, error) {
				return f.service.cluster.NewCheckpointOfRanges(ctx, client.Range{Table: "b"}, client.Range{Table: lockedKey.Table})
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			_, err := createCheckpoint(ctx)
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
	})
}

// Failure: the transaction commits what it has derived from a lost cell.
func TestTransactionDoesNotCommitInLaterTimeline(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startRollbackFixture(t, 1)
		rollBack := f.copyRunningCluster()
		transaction, err := f.service.cluster.Begin(t.Context())
		require.NoError(t, err)
		transaction.Set(lockedKey, []byte("derived"))
		rollBack()
		_, err = transaction.Commit(t.Context())
		require.ErrorIs(t, err, client.ErrConflict)
	})
}
