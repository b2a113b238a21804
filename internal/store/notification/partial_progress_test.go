package notification

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func (s *testShard) finishPartially(claimID, progress uint64) {
	request := &pb.FinishClaimRequest{Observer: testObserver, ClaimId: claimID, Rows: []*pb.NotifiedRow{{Row: []byte("row"), PartialProgressTimestamp: progress}}}
	s.Finish(request, s.ListProcessed(request, 0), s.now)
}

func TestPartialProgressRaisesWatermarkAndClearsNothing(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	oldest, middle := s.notifyRow("row"), s.allocateTimestamp()
	s.allocateTimestamp()
	s.notifyRow("row")
	claim := s.claimRows(1)
	s.finishPartially(claim.id+1, middle)
	require.Equal(t, oldest-1, s.getProgress().ProcessedTimestamp, "only the holder of the claim reports progress")
	s.finishPartially(claim.id, middle)
	require.Equal(t, middle, s.getProgress().ProcessedTimestamp)
	s.finishPartially(s.claimRows(1).id, 0)
	require.Equal(t, middle, s.getProgress().ProcessedTimestamp)
	require.Len(t, s.Inspect(nil, []byte{0xff}), 2)
}

func TestPartialProgressAdvancesWatermarkDespiteSpills(t *testing.T) {
	t.Parallel()
	s, hasSpilled := newTestShard(t), false
	for range 5 {
		through := s.notifyRow("row")
		for runCount := 0; s.getProgress().ProcessedTimestamp < through; runCount++ {
			require.Less(t, runCount, 10)
			for range testBacklog / 2 {
				s.notifyRow("row")
			}
			s.runSpills()
			hasSpilled = hasSpilled || s.getProgress().IsSpilled
			s.finishPartially(s.claimRows(1).id, through)
		}
		require.Equal(t, through, s.getProgress().ProcessedTimestamp)
	}
	require.True(t, hasSpilled)
}
