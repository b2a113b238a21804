package notification

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func listClaimedRows(claim *Claim) (rows []string) {
	for _, row := range claim.rows {
		rows = append(rows, string(row.Row))
	}
	return rows
}

func TestNewLeaderWithholdsOnlyInheritedRowsDuringGracePeriod(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.notifyRow("inherited")
	s.loadQueues()
	s.notifyRow("new")
	s.advanceTime(timing.ClaimGracePeriod)
	require.Equal(t, []string{"new"}, listClaimedRows(s.claimRows(10)))
	s.advanceTime(1)
	require.Equal(t, []string{"inherited"}, listClaimedRows(s.claimRows(10)))
}

func TestRestoredClaimLastsWhileItIsRenewed(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.notifyRow("row")
	claim := s.claimRows(1)
	renewal := &pb.RenewClaimRequest{Observer: testObserver, ClaimId: claim.id}
	s.changeLeader()
	require.False(t, s.RenewClaim(renewal, nil, s.now))
	require.True(t, s.restoreClaim(claim), "the grace period has ended, but no other worker has the row")
	for range 3 {
		s.advanceTime(timing.ClaimTTL)
		require.Empty(t, s.claimRows(1).rows)
		require.True(t, s.RenewClaim(renewal, nil, s.now))
	}
	s.advanceTime(timing.ClaimTTL + 1)
	require.Len(t, s.claimRows(1).rows, 1)
}

func TestRestoredClaimEndsWithItsStream(t *testing.T) {
	t.Parallel()
	s, streamDone := newTestShard(t), make(chan struct{})
	s.notifyRow("row")
	claim := s.claimRows(1)
	s.changeLeader()
	renewal := &pb.RenewClaimRequest{Observer: testObserver, ClaimId: claim.id, Rows: claim.rows}
	require.True(t, s.RenewClaim(renewal, streamDone, s.now))
	close(streamDone)
	s.advanceTime(0)
	require.Len(t, s.claimRows(1).rows, 1)
}

func TestLateRenewalRestoresNoReportedOrReassignedRow(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.notifyRow("reported")
	reported := s.claimRows(1)
	s.finishClaim(reported, "")
	s.notifyRow("reassigned")
	late := s.claimRows(1)
	s.notifyRow("reported")
	s.changeLeader()
	require.False(t, s.restoreClaim(reported), "the row has only a newer notification")
	require.Len(t, s.claimRows(2).rows, 2)
	require.False(t, s.restoreClaim(late))
}

// The run may have committed only on stores that a recovery has given up, which raises the fence.
func TestRestoredClaimReportsNothingBelowFence(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	timestamp := s.notifyRow("row")
	claim := s.claimRows(1)
	s.changeLeader(claim)
	request := &pb.FinishClaimRequest{Observer: testObserver, ClaimId: claim.id, Rows: claim.rows}
	require.Equal(t, [][]uint64{nil}, s.ListProcessed(request, timestamp+1))
	s.finishPartially(claim.id, timestamp)
	require.Less(t, s.getProgress().ProcessedTimestamp, timestamp)
	require.Len(t, s.claimRows(1).rows, 1, "the result releases the row")
}
