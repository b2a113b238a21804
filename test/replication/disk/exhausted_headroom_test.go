package disk

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/knownbug"
	"github.com/cutwater/cutwater/test/limiteddisk"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

const exhaustingMebibyteCount = diskspace.StoreHeadroomBytes>>20 + 4

// commitSafePoint commits a command that admission does not reject.
func commitSafePoint(f *fixture.Fixture) error {
	request := &pb.Request{Body: &pb.Request_SafePoint{SafePoint: &pb.SafePointCommand{Fence: f.AllocateTimestamp()}}}
	_, err := f.Router.CallRow(f.NewDeadline(30*time.Second), fixture.EncodeRow(fixture.LeftRow), request)
	return err
}

func commitIncompressibleMebibytes(f *fixture.Fixture, mebibyteCount int) {
	value := fixture.NewIncompressibleValue(1 << 20)
	for index := range mebibyteCount {
		f.SetCell(fmt.Sprint("large", index), value)
	}
}

// exhaustFollowerHeadroom fills the disk of the second store, and commits more than its headroom.
func exhaustFollowerHeadroom(f *fixture.Fixture) []*limiteddisk.Disk {
	disks := attachMinimumDisks(f)
	setFreeBytes(disks, 1<<30)
	f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
	disks[1].SetFreeBytes(0)
	commitIncompressibleMebibytes(f, exhaustingMebibyteCount)
	return disks
}

// Failure: only a commit decides a lock, and the only quorum includes a follower that cannot store it.
func TestLockedRowIsReadIfLagOfFullFollowerExceedsHeadroom(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks := exhaustFollowerHeadroom(f)
		_, err := f.Router.CallRow(f.Ctx, fixture.EncodeRow(fixture.LeftRow), fixture.NewPrewrite(fixture.LeftRow, fixture.LeftRow, f.AllocateTimestamp()))
		require.NoError(t, err)
		f.StoreNodes[2].Stop()
		errorWhileFull := f.ReadWithTimeout(fixture.LeftRow, time.Minute)

		setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))
		knownbug.ExpectFailure(t, "locks-wait-for-full-follower", func(t require.TestingT) { require.NoError(t, errorWhileFull) })
	})
}

// The only quorum includes a follower that cannot store the committed entries, so a commit would have one copy.
func TestShardReadsAndCommitsNothingWhileLagOfFullFollowerExceedsHeadroom(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks := exhaustFollowerHeadroom(f)
		f.StoreNodes[2].Stop()
		require.ErrorIs(t, commitSafePoint(f), context.DeadlineExceeded)
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))
		errorWhileFull := deleteWithRetries(f, fixture.LeftRow)
		require.ErrorIs(t, errorWhileFull, client.ErrDiskFull)
		require.ErrorContains(t, errorWhileFull, "add space, or start a stopped store")

		setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
		f.RetryUntilSuccess("commit a safe point with free space", func() error { return commitSafePoint(f) })
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))
	})
}

// Failure: both followers drop the entry, so no later one commits, although it would fit. The
// available space is the remainder of a headroom, of which 256 KiB are for appends.
func TestShardCommitsAfterAdmittedEntryExceedsHeadroomOfBothFollowers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		f.EnableBalancer()
		require.Error(t, f.CommitWhileFollowersFill(fixture.NewIncompressibleValue(512<<10), 2<<20+256<<10))
		require.NoError(t, commitSafePoint(f))
		require.Empty(t, f.GetCell(fixture.LeftRow))

		setAvailableMebibytes(f, 300, 300, 300)
		f.RetryUntilSuccess("commit a safe point with free space", func() error { return commitSafePoint(f) })
		f.Workload.VerifyReplicas()
	})
}

// acceptBacklog commits rowCount rows of 128 KiB.
func acceptBacklog(f *fixture.Fixture, firstIndex, rowCount int) {
	for index := range rowCount {
		f.SetCell(newNumberedKey(firstIndex+index).Row, fixture.NewIncompressibleValue(128<<10))
	}
}

// waitForBacklogAfterFill accepts a backlog, calls beforeFill and fills the disks. It returns
// the result of a wait on those disks, and requires that one succeeds with more space.
func waitForBacklogAfterFill(f *fixture.Fixture, beforeFill func()) (errorWhileFull error) {
	return waitForObserverAfterFill(f, true, beforeFill)
}

// waitForObserverAfterFill is waitForBacklogAfterFill for an observer with throttlesWrites.
func waitForObserverAfterFill(f *fixture.Fixture, throttlesWrites bool, beforeFill func()) (errorWhileFull error) {
	disks, derived := attachMinimumDisks(f), []byte(fixture.NewIncompressibleValue(256<<10))
	o := newWeakObserver(func(transaction client.ReadWriter, key client.Key) { transaction.Set(key, derived) })
	o.ThrottlesWrites, o.MaxBatchRows = throttlesWrites, 1
	require.NoError(f.T, observer.Register(f.Ctx, f.Client, o))
	acceptBacklog(f, 0, 8)
	beforeFill()
	through := client.Timestamp(f.AllocateTimestamp())
	setFreeBytes(disks, 0)
	time.Sleep(5 * time.Second)
	f.StartTask(func(ctx context.Context) { _ = observer.Run(ctx, f.Client, observer.Options{}, o) })
	_, errorWhileFull = observer.Wait(f.NewDeadline(30*time.Second), f.Client, o, through)

	setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
	_, err := observer.Wait(f.NewDeadline(time.Minute), f.Client, o, through)
	require.NoError(f.T, err)
	return errorWhileFull
}

// Failure: the space for the runs of accepted rows is not preallocated, and they may not use the headroom.
func TestBacklogIsProcessedAfterAnotherProgramFillsDisks(t *testing.T) {
	for _, storeCount := range []int{1, 3} {
		t.Run(fmt.Sprint("storeCount=", storeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				require.NoError(t, waitForBacklogAfterFill(fixture.Start(t, clustertest.Options{StoreCount: storeCount}), func() { time.Sleep(5 * time.Second) }))
			})
		})
	}
}

// Failure: only the rows of observers that throttle writes count as a backlog, which those of the ranking views do not.
func TestBacklogOfNonThrottlingObserverIsProcessedAfterFillOfDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		require.NoError(t, waitForObserverAfterFill(fixture.Start(t, clustertest.Options{StoreCount: 1}), false, func() { time.Sleep(20 * time.Second) }))
	})
}

// restartStores restarts each store once the ballasts have grown.
func restartStores(f *fixture.Fixture) {
	for _, node := range f.StoreNodes {
		time.Sleep(5 * time.Second)
		node.Stop()
		node.Start()
	}
}

// Failure: the new leader takes each row for a small one, and the ballast shrinks.
func TestBacklogIsProcessedAfterRestartAndFillOfDisks(t *testing.T) {
	for _, storeCount := range []int{1, 3} {
		t.Run(fmt.Sprint("storeCount=", storeCount), func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := fixture.Start(t, clustertest.Options{StoreCount: storeCount})
				require.NoError(t, waitForBacklogAfterFill(f, func() {
					acceptBacklog(f, 8, 24)
					restartStores(f)
					time.Sleep(45 * time.Second)
				}))
			})
		})
	}
}

// Failure: the estimate omits the sizes of the rows from before the restart, so the ballast does not
// grow for the later ones. Each part of the backlog is accepted by another run of the store.
func TestBacklogThatGrowsAcrossRestartsIsProcessedAfterFillOfDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		errorWhileFull := waitForBacklogAfterFill(f, func() {
			for restartIndex := range 9 {
				restartStores(f)
				time.Sleep(5 * time.Second)
				acceptBacklog(f, 8*(restartIndex+1), 8)
			}
			time.Sleep(5 * time.Second)
		})
		knownbug.ExpectFailure(t, "backlog-stalls-on-externally-filled-disk", func(t require.TestingT) { require.NoError(t, errorWhileFull) })
	})
}

// Failure: the disk fills before a heartbeat has had the space for the backlog preallocated.
func TestAcceptedBacklogIsProcessedAfterAnotherProgramFillsDisk(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		errorWhileFull := waitForBacklogAfterFill(fixture.Start(t, clustertest.Options{StoreCount: 1}), func() {})
		requireRemedyUnlessNil(t, errorWhileFull)
		knownbug.ExpectFailure(t, "backlog-stalls-on-externally-filled-disk", func(t require.TestingT) { require.NoError(t, errorWhileFull) })
	})
}

// requireRemedyUnlessNil requires that err names the full disks and the remedy.
func requireRemedyUnlessNil(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		require.ErrorContains(t, err, client.ErrDiskFull.Error())
		require.ErrorContains(t, err, "add space")
	}
}

// deleteWithRetries repeats the deletion of rows for up to 30 s, and returns its last error.
func deleteWithRetries(f *fixture.Fixture, rows ...string) error {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(time.Second) {
		err := commitMutations(f, f.NewDeadline(10*time.Second), func(transaction client.ReadWriter) {
			for _, row := range rows {
				transaction.Delete(newPlainKey(row))
			}
		})
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// Failure: the follower catches up in its headroom, and then has no space for deletions, nor any garbage.
func TestDeletionCommitsAfterFullFollowerCatchesUpWhileOtherIsDown(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{Retention: 5 * time.Second})
		disks := attachMinimumDisks(f)
		f.TransferLeader(fixture.LeftRow, f.StoreNodes[0])
		f.EnableBalancer()
		disks[1].SetFreeBytes(0)
		f.StoreNodes[1].Stop()
		commitIncompressibleMebibytes(f, 24)
		f.StoreNodes[2].Stop()
		f.StoreNodes[1].Start()
		require.NoError(t, commitSafePoint(f))
		time.Sleep(20 * time.Second)
		errorWhileFull := deleteWithRetries(f, fixture.LeftRow)
		if errorWhileFull != nil {
			require.ErrorIs(t, errorWhileFull, client.ErrDiskFull)
			require.ErrorContains(t, errorWhileFull, f.StoreNodes[1].Name)
			require.ErrorContains(t, errorWhileFull, "add space, or start a stopped store")
			require.Equal(t, "before", f.GetCell(fixture.LeftRow))
		}

		f.StoreNodes[2].Start()
		require.NoError(t, deleteWithRetries(f, fixture.LeftRow))
		knownbug.ExpectFailure(t, "deletions-wait-for-full-follower", func(t require.TestingT) { require.NoError(t, errorWhileFull) })
	})
}

// Failure: the other program takes the space of each deleted file before the ballast grows, until the headroom is below the limit for deletions.
func TestDeletionsCommitWhileAnotherProgramKeepsDiskFull(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const batchRowCount, keyBytes = 512, 2000
		f := fixture.Start(t, clustertest.Options{StoreCount: 1, Retention: 5 * time.Second})
		disks := attachMinimumDisks(f)
		f.EnableBalancer()
		commitIncompressibleMebibytes(f, 40)
		time.Sleep(5 * time.Second)
		disks[0].LosesDeletedSpace.Store(true)
		stopFilling := f.StartTask(func(ctx context.Context) { rpc.Repeat(ctx, 50*time.Millisecond, func() { setFreeBytes(disks, 0) }) })
		var errorWhileFull error
		keys, rows := fixture.NewIncompressibleValue(batchRowCount*keyBytes), make([]string, batchRowCount)
		deadline := time.Now().Add(160 * time.Second)
		for batchIndex := 0; errorWhileFull == nil && time.Now().Before(deadline); batchIndex++ {
			for index := range rows {
				rows[index] = fmt.Sprint("absent", batchIndex, keys[index*keyBytes:][:keyBytes])
			}
			errorWhileFull = deleteWithRetries(f, rows...)
			time.Sleep(time.Second)
		}
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))

		stopFilling()
		disks[0].LosesDeletedSpace.Store(false)
		setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
		require.NoError(t, deleteWithRetries(f, fixture.LeftRow))
		requireRemedyUnlessNil(t, errorWhileFull)
		knownbug.ExpectFailure(t, "external-writer-shrinks-headroom", func(t require.TestingT) { require.NoError(t, errorWhileFull) })
	})
}

// Failure: a new leader serves no read until an entry of its term commits.
func TestNewLeaderServesReadsIfLagOfFullFollowerExceedsHeadroom(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		disks := exhaustFollowerHeadroom(f)
		f.StoreNodes[0].Stop()
		require.NoError(t, f.ReadWithTimeout(fixture.LeftRow, 30*time.Second))
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))

		f.StoreNodes[2].Stop()
		f.StoreNodes[2].Start()
		require.NoError(t, f.ReadWithTimeout(fixture.LeftRow, 30*time.Second))

		setFreeBytes(disks, 1<<30)
		f.RetryUntilSuccess("commit a safe point with free space", func() error { return commitSafePoint(f) })
		f.StoreNodes[0].Start()
		require.Equal(t, "before", f.GetCell(fixture.LeftRow))
		f.Workload.VerifyReplicas()
	})
}

// readAroundUncommittedWrite stops the leader with an uncommitted write of "version1". It reads at one
// timestamp above that write before and after the leader returns. responseWhileFull is nil if that read fails.
func readAroundUncommittedWrite(f *fixture.Fixture) (responseWhileFull, responseAfterOutage *pb.Response, valueAfterOutage string) {
	disks, leader, follower := exhaustFollowerHeadroom(f), f.StoreNodes[0], f.StoreNodes[2]
	resumeEntries := f.WithholdEntries(fixture.FirstShardID, follower)
	mutation := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(fixture.PlainColumn), Value: []byte("version1")}
	write := &pb.ConditionalWriteRequest{Rows: rowcodec.Batch{}.Append(nil, fixture.EncodeRow(fixture.RightRow), rowcodec.Mutations{}.Append(mutation))}
	request, leaderID := fixture.NewRowRequest(fixture.RightRow, &pb.Request{Body: &pb.Request_ConditionalWrite{ConditionalWrite: write}}), f.GetStoreID(leader)
	result := fixture.StartCall(func() error {
		_, err := f.Router.CallStore(f.NewDeadline(2*time.Second), leaderID, request)
		return err
	})
	time.Sleep(500 * time.Millisecond)
	leader.Stop()
	require.Error(f.T, <-result)
	resumeEntries()
	timestamp := f.AllocateTimestamp()
	readAtTimestamp := func() (*pb.Response, error) {
		return f.Router.CallRow(f.NewDeadline(10*time.Second), fixture.EncodeRow(fixture.RightRow), fixture.NewRead(fixture.RightRow, timestamp))
	}
	responseWhileFull, _ = readAtTimestamp()

	follower.Stop()
	setFreeBytes(disks, 1<<30)
	leader.Start()
	valueAfterOutage = f.GetCell(fixture.RightRow)
	f.RetryUntilSuccess("read at the timestamp of the outage", func() (err error) {
		responseAfterOutage, err = readAtTimestamp()
		return err
	})
	return responseWhileFull, responseAfterOutage, valueAfterOutage
}

// Failure: the read waits for the full follower, or the stopped leader later commits a write that the read has missed.
func TestWriteThatReadBesideFullFollowerMissesNeverCommits(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		responseWhileFull, responseAfterOutage, valueAfterOutage := readAroundUncommittedWrite(fixture.Start(t, clustertest.Options{}))
		require.NotNil(t, responseWhileFull)
		require.NotContains(t, string(pb.MustMarshal(responseWhileFull)), "version1")
		require.NotContains(t, string(pb.MustMarshal(responseAfterOutage)), "version1")
		require.Empty(t, valueAfterOutage)
	})
}

// Failure: the follower has no space for the entries of the deletions, so it keeps the deleted values.
func TestFollowerWithoutHeadroomCatchesUpAfterDeletions(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{Retention: 5 * time.Second})
		disks := exhaustFollowerHeadroom(f)
		f.EnableBalancer()
		for index := range exhaustingMebibyteCount {
			require.NoError(t, deleteWithRetries(f, fmt.Sprint("large", index)))
		}
		time.Sleep(2 * time.Minute)
		// Only a follower that has caught up can complete the quorum.
		f.StoreNodes[2].Stop()
		require.NoError(t, commitSafePoint(f))

		setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
		f.StoreNodes[2].Start()
		f.Workload.VerifyReplicas()
	})
}

// Failure: admission reserves eight times the size of the backlog, and the observer writes more than the disk holds.
func TestAcceptedBacklogIsProcessedIfObserverWritesManyTimesItsSize(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{StoreCount: 1})
		disks, derived := attachMinimumDisks(f), []byte(fixture.NewIncompressibleValue(1<<20))
		o := newWeakObserver(func(transaction client.ReadWriter, key client.Key) { transaction.Set(key, derived) })
		o.ThrottlesWrites, o.MaxBatchRows = true, 1
		require.NoError(t, observer.Register(f.Ctx, f.Client, o))
		// The space above the headroom is for observers, and what exceeds another headroom is for clients too.
		setFreeBytes(disks, exhaustingMebibyteCount<<20)
		time.Sleep(5 * time.Second)
		for index := range exhaustingMebibyteCount + 4 {
			f.SetCell(newNumberedKey(index).Row, "small")
		}
		through := client.Timestamp(f.AllocateTimestamp())
		f.StartTask(func(ctx context.Context) { _ = observer.Run(ctx, f.Client, observer.Options{}, o) })
		_, errorWhileFull := observer.Wait(f.NewDeadline(time.Minute), f.Client, o, through)

		setFreeBytes(disks, diskspace.MinStoreCapacityBytes)
		_, err := observer.Wait(f.NewDeadline(time.Minute), f.Client, o, through)
		require.NoError(t, err)
		requireRemedyUnlessNil(t, errorWhileFull)
		knownbug.ExpectFailure(t, "observer-output-exceeds-disk-reserve", func(t require.TestingT) { require.NoError(t, errorWhileFull) })
	})
}

func TestFollowerWithoutHeadroomIsReplacedIfAnotherStoreHasSpace(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		exhaustFollowerHeadroom(f)
		added := f.AddStore()
		f.EnableBalancer()
		f.WaitForVoters(f.StoreNodes[0], f.StoreNodes[2], added)
		f.StoreNodes[2].Stop()
		require.NoError(t, commitSafePoint(f))
	})
}
