package notification

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

func (s *testShard) deleteNotifications(rows ...RowNotifications) {
	command := &pb.MaintenanceCommand{}
	for _, row := range rows {
		for _, timestamp := range row.Timestamps {
			key := mvcc.EncodeNotificationKey(mvcc.Notification{Observer: testObserver, Row: row.Row, Timestamp: timestamp})
			command.ClearedNotificationKeys = append(command.ClearedNotificationKeys, key)
		}
	}
	s.writer.Maintain(command)
}

func (s *testShard) coalesceNotifications() {
	redundant := s.ListRedundant(testObserver)
	s.deleteNotifications(redundant...)
	s.Remove(testObserver, redundant)
}

// The claim expires while the deletion of the row's oldest notification is being replicated.
func TestPendingResultDoesNotRaiseWatermarkAboveOmittedChanges(t *testing.T) {
	t.Parallel()
	for name, omitNotifications := range map[string]func(*testShard){"coalescing": (*testShard).coalesceNotifications, "spill": (*testShard).runSpills} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, row := newTestShard(t), []byte("a")
			s.notifyRow("a")
			claim := s.claimRows(1)
			for range 2 * testBacklog {
				s.notifyRow("a")
			}
			request := &pb.FinishClaimRequest{Observer: testObserver, ClaimId: claim.id, Rows: []*pb.NotifiedRow{{Row: row, Timestamp: claim.id}}}
			processed := s.ListProcessed(request, 0)
			s.advanceTime(2 * timing.ClaimTTL)
			// The second round reloads a spilled row.
			omitNotifications(s)
			omitNotifications(s)
			s.deleteNotifications(RowNotifications{row, processed[0]})
			s.Finish(request, processed, s.now)
			require.Equal(t, claim.id, s.getProgress().ProcessedTimestamp)

			omitNotifications(s)
			require.LessOrEqual(t, len(s.writer.ListNotifications()), 2)
			s.changeLeader()
			require.Equal(t, claim.id, s.getProgress().ProcessedTimestamp)
		})
	}
}

func TestFrequentlyWrittenRowDoesNotExhaustMemoryLimit(t *testing.T) {
	t.Parallel()
	const limitCount = minWeightLimit / (longKeyBytes + notificationOverhead)
	for _, otherRowCount := range []int{0, limitCount / 2, limitCount - 3} {
		t.Run(fmt.Sprint(otherRowCount, " other rows"), func(t *testing.T) {
			t.Parallel()
			s := newTestShard(t)
			s.maxBacklog = defaultBacklog
			s.SetMemoryLimit(memoryPerWeight * minWeightLimit)
			s.notifyLongRows(otherRowCount)
			for range 3 * limitCount {
				s.notifyRow(strings.Repeat("r", longKeyBytes))
				s.coalesceNotifications()
				require.False(t, s.IsFull(testObserver))
			}
			s.finishAllRows("")
			require.Zero(t, s.byObserver[testObserver].redundantWeight)
		})
	}
}

// Failure: a wait through the correction reports the quarantine, although no run has seen that version.
func TestCoalescingKeepsOldestUntriedVersionOfQuarantinedRow(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.notifyRow("a")
	var correction uint64
	for range quarantineFailureCount {
		claim := s.claimRows(1)
		require.Len(t, claim.rows, 1)
		s.finishClaim(claim, "invalid value")
		correction = s.notifyRow("a")
		s.advanceTime(maxQuarantineDelay)
	}
	for range 2 * testBacklog {
		s.notifyRow("a")
	}
	s.coalesceNotifications()
	require.LessOrEqual(t, len(s.writer.ListNotifications()), 3)
	progress := s.getProgress()
	require.True(t, progress.BlockedRows[0].IsQuarantined)
	require.Equal(t, correction, progress.BlockedRows[0].UntriedTimestamp)
	require.Less(t, progress.ProcessedExceptQuarantined, correction)

	s.finishClaim(s.claimRows(1), "")
	require.Empty(t, s.writer.ListNotifications())
}
