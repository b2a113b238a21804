package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestAppendDelayCountsOnlyTimeOnTheWay(t *testing.T) {
	t.Parallel()
	var sender, receiver delivery
	startTime := time.Unix(1000, 0)
	measureAfter := func(elapsed time.Duration) (delay time.Duration, hasReceived bool) {
		reply := &pb.RaftBatch{}
		receiver.addAcknowledgement(reply)
		sender.recordReceipt(reply, startTime.Add(elapsed))
		delay, _ = sender.takeMeanDelay()
		return delay, reply.HasReceived
	}
	sender.recordFlush(1, startTime)
	sender.recordFlush(2, startTime.Add(100*time.Millisecond))
	for _, step := range []struct {
		deliveredFlushID       uint64
		elapsed, expectedDelay time.Duration
	}{
		{0, 300 * time.Millisecond, 300 * time.Millisecond},
		{1, 500 * time.Millisecond, 400 * time.Millisecond},
		{2, time.Second, 0},
	} {
		if step.deliveredFlushID != 0 {
			receiver.recordReceipt(&pb.RaftBatch{Messages: []*pb.RaftMessage{{FlushId: step.deliveredFlushID}}}, startTime)
		}
		delay, hasReceived := measureAfter(step.elapsed)
		require.Equal(t, step.expectedDelay, delay)
		require.Equal(t, step.deliveredFlushID != 0, hasReceived)
	}

	sender.recordFlush(3, startTime.Add(time.Second))
	delay, _ := measureAfter(time.Minute)
	require.Zero(t, delay, "a lost append does not make an idle link slow")
}
