package admission

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// emptyEngine implements Engine.
type emptyEngine struct{ isLagging bool }

func (emptyEngine) IsOpen() bool                 { return true }
func (emptyEngine) GetFlushBytes() int64         { return 0 }
func (emptyEngine) GetOverheadBytes() int64      { return 0 }
func (emptyEngine) GetFileUsage() (int64, int64) { return 0, 0 }
func (e emptyEngine) IsCompactionLagging() bool  { return e.isLagging }

// newTestController returns a controller whose disk has mebibyteCount MiB available, and no quota.
func newTestController(mebibyteCount uint64) *Controller {
	fs := vfs.NewMem()
	fs.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: mebibyteCount << 20, TotalBytes: 1 << 50})
	return NewController(Config{
		Disk: diskspace.NewBudget(fs, "/", diskspace.StoreHeadroomBytes, slog.New(slog.DiscardHandler)), Engine: emptyEngine{},
		FindShardID: func([]byte) uint64 { return 0 }, ListLockingTransactions: func() map[uint64]bool { return nil },
	})
}

const ampleMebibyteCount = 1 << 20

// newQuota returns the quota of disks with mebibyteCount MiB available.
func newQuota(mebibyteCount uint64, leaderCount int64) *pb.DiskQuota {
	disk := newTestController(mebibyteCount).GetDiskStatus()
	quota := &pb.DiskQuota{IndexingSpareBytes: disk.IndexingSpareBytes, DeletionSpareBytes: disk.DeletionSpareBytes, LeaderCount: leaderCount}
	if disk.Level == pb.DiskStatus_FULL {
		quota.LimitingDisk = disk
	}
	return quota
}

// describeAdmission admits and releases request.
func (c *Controller) describeAdmission(request Request) string {
	reservation, err := c.Admit(request)
	reservation.Release()
	failure, _ := errors.AsType[*pb.Failure](err)
	switch {
	case err == nil:
		return "admitted"
	case failure.IsTooLarge && failure.IsDiskFull:
		return "too large for disk"
	case failure.IsTooLarge:
		return "too large"
	case failure.IsDiskFull:
		return "disk full"
	default:
		return failure.Code.String()
	}
}

func TestSharedKeyPrefixesAreReserved(t *testing.T) {
	t.Parallel()
	c := newTestController(ampleMebibyteCount)
	require.Equal(t, "admitted", c.describeAdmission(Request{Class: Normal, ByteCount: 40 << 10, KeyBytes: 24 << 20}))
	require.EqualValues(t, 2<<20, c.diskReservations.getReservedBytes())
}

func TestClassesAreRejectedInOrderAsDisksFill(t *testing.T) {
	t.Parallel()
	requests := []Request{{Class: Bulk}, {Class: Normal}, {Class: Indexing}, {Class: Reclaim}, {Class: Reclaim, Transaction: Transaction{DrainedObservers: []string{"observer"}}}}
	for _, test := range []struct {
		ownMebibyteCount, quorumMebibyteCount uint64
		rejectedCount                         int
		canLead                               bool
	}{
		{150, 150, 0, true}, {100, 100, 2, true}, {50, 50, 3, true}, {20, 20, 4, true}, {10, 10, 5, true},
		{300, 100, 2, true}, {300, 50, 3, true}, {300, 20, 4, true},
		{100, 300, 0, true}, {50, 300, 3, false}, {50, 100, 3, false}, {20, 50, 4, false},
	} {
		c := newTestController(test.ownMebibyteCount)
		c.SetDiskQuota(newQuota(test.quorumMebibyteCount, 1))
		for index, request := range requests {
			expected := "admitted"
			if index < test.rejectedCount {
				expected = "disk full"
			}
			require.Equal(t, expected, c.describeAdmission(request), "request %d in %+v", index, test)
		}
		require.Equal(t, test.canLead, c.CanLead(), "%+v", test)
	}
}

func TestLaggingCompactionsRejectBulkAndObservedWrites(t *testing.T) {
	t.Parallel()
	c := newTestController(ampleMebibyteCount)
	c.Engine = emptyEngine{isLagging: true}
	require.False(t, c.IsAdmitting(Bulk))
	require.True(t, c.IsAdmitting(Normal))
	require.Equal(t, "OVERLOADED", c.describeAdmission(Request{Class: Normal, Notifications: Notifications{MemoryBytes: 1}}))
}

func TestWriteMemoryIsReservedUntilRelease(t *testing.T) {
	t.Parallel()
	c := newTestController(ampleMebibyteCount)
	reservation, err := c.Admit(Request{Class: Normal, ByteCount: 2 * maxWriteBytes})
	require.NoError(t, err)
	require.Equal(t, "PENDING", c.describeAdmission(Request{Class: Normal, ByteCount: 1}))
	reservation.Release()
	require.Equal(t, "admitted", c.describeAdmission(Request{Class: Normal, ByteCount: 1}))
	require.Zero(t, c.GetWriteBytes())
}

func TestSmallBudgetAdmitsLessThanItsProportionOfWrites(t *testing.T) {
	t.Parallel()
	for budget, expectedBytes := range map[memory.Budget]int64{512 << 20: 8 << 20, 2 << 30: 64 << 20, 4 << 30: 256 << 20, 64 << 30: 256 << 20} {
		c := newTestController(ampleMebibyteCount)
		c.MemoryBudget = budget
		var err error
		for err == nil {
			_, err = c.Admit(Request{Class: Normal, ByteCount: 1 << 20})
		}
		require.ErrorIs(t, err, pb.ErrPending)
		require.Equal(t, expectedBytes, c.GetWriteBytes(), "budget %s", budget)
	}
}

// Failure: small writes, and those of the other leaders, take the space before a heartbeat reports it.
func TestSmallWritesOfEachClassReserveFromTheShareOfTheirLeader(t *testing.T) {
	for class, spareBytes := range map[Class]int64{Normal: (184 - 64) << 20, Indexing: (184 - 64) << 20, Reclaim: (184 - 24) << 20} {
		synctest.Test(t, func(t *testing.T) {
			const leaderCount, requestBytes = 4, 64 << 10
			c, quota, request := newTestController(ampleMebibyteCount), newQuota(184, leaderCount), Request{Class: class, ByteCount: requestBytes}
			c.SetDiskQuota(quota)
			for range spareBytes / leaderCount / rowCopyCount / requestBytes {
				require.Equal(t, "admitted", c.describeAdmission(request))
			}
			c.SetDiskQuota(quota)
			time.Sleep(quotaDelay)
			require.Equal(t, "PENDING", c.describeAdmission(request), "no quota reflects the writes")
			c.SetDiskQuota(quota)
			require.Equal(t, "admitted", c.describeAdmission(request))
		})
	}
}

func TestDiskSpaceOfUnfinishedWriteStaysReserved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(164)
		_, err := c.Admit(Request{Class: Normal, ByteCount: 25 << 20})
		require.NoError(t, err)
		for range 3 {
			c.SetDiskQuota(nil)
			time.Sleep(quotaDelay)
		}
		require.Equal(t, "PENDING", c.describeAdmission(Request{Class: Normal, ByteCount: 1}))
	})
}

// newPrewrite returns request requestIndex of a transaction of transactionBytes.
func newPrewrite(startTimestamp uint64, requestIndex int, transactionBytes int64, notifications Notifications) Request {
	row := fmt.Sprintf("row%03d", requestIndex)
	return Request{
		Class: Normal, ByteCount: minBudgetedLockBytes, Notifications: notifications,
		Transaction: Transaction{StartTimestamp: startTimestamp, ByteCount: transactionBytes, StartRow: []byte(row), EndRow: []byte(row + "z")},
	}
}

func TestTransactionIsMeasuredAgainstTheQuotaAtItsFirstPrewrite(t *testing.T) {
	t.Parallel()
	c := newTestController(164)
	require.Equal(t, "too large for disk", c.describeAdmission(newPrewrite(1, 0, 30<<20, Notifications{})), "the local disk applies before the first quota")
	require.Equal(t, "too large for disk", c.describeAdmission(Request{Class: Normal, ByteCount: 30 << 20}), "a conditional write")
	c.SetDiskQuota(newQuota(224, 1))
	require.Equal(t, "admitted", c.describeAdmission(newPrewrite(2, 0, 30<<20, Notifications{})))
	c.SetDiskQuota(newQuota(144, 1))
	require.Equal(t, "admitted", c.describeAdmission(newPrewrite(2, 1, 30<<20, Notifications{DiskBytes: 15 << 20})))
	require.Equal(t, "too large for disk", c.describeAdmission(newPrewrite(2, 2, 30<<20, Notifications{DiskBytes: 15 << 20})))
	require.Equal(t, "too large for disk", c.describeAdmission(newPrewrite(3, 0, 30<<20, Notifications{})))
}

func TestNotificationsOfTransactionsStayWithinTheirMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestController(ampleMebibyteCount)
		notifications := Notifications{MemoryBytes: c.GetNotificationMemoryBytes() / 2}
		for _, requestIndex := range []int{0, 1, 1} {
			require.Equal(t, "admitted", c.describeAdmission(newPrewrite(1, requestIndex, 0, notifications)))
		}
		require.Equal(t, "PENDING", c.describeAdmission(newPrewrite(2, 0, 0, notifications)))
		for range 2 {
			require.Equal(t, "too large", c.describeAdmission(newPrewrite(1, 2, 0, notifications)))
		}
	})
}

func TestBacklogIsLimitedToWhatTheDisksCanIndex(t *testing.T) {
	t.Parallel()
	c := newTestController(164)
	request := Request{Class: Normal, ByteCount: 13 << 20, Notifications: Notifications{ThrottledCounts: map[string]int64{"links": 1000}}}
	require.Equal(t, "admitted", c.describeAdmission(request))
	request.ByteCount = 1
	require.Equal(t, "OVERLOADED", c.describeAdmission(request))
	require.Equal(t, "admitted", c.describeAdmission(Request{Class: Reclaim, Notifications: Notifications{ThrottledCounts: map[string]int64{"links": 1}}}))
	c.SetBacklogs(map[string]int64{"links": 990}, 0)
	require.Equal(t, "OVERLOADED", c.describeAdmission(request))
	c.SetBacklogs(map[string]int64{"links": 900}, 0)
	require.Equal(t, "admitted", c.describeAdmission(request))
}

func TestBacklogOfStoppedObserverRejectsOnlyItsOwnWrites(t *testing.T) {
	t.Parallel()
	c := newTestController(164)
	admitRows := func(observer string, byteCount int64) string {
		return c.describeAdmission(Request{Class: Normal, ByteCount: byteCount, Notifications: Notifications{ThrottledCounts: map[string]int64{observer: 1}}})
	}
	require.Equal(t, "admitted", admitRows("stopped", 13<<20))
	require.Equal(t, "OVERLOADED", admitRows("stopped", 1))
	require.Equal(t, "admitted", admitRows("running", 5<<20))
	require.Equal(t, "admitted", admitRows("running", 2<<20))
	require.Equal(t, "OVERLOADED", admitRows("running", 1), "the backlog exceeds half of the share")
}
