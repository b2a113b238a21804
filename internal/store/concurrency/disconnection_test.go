package concurrency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLockOfDisconnectedClientExpiresSoonerUnlessRenewed(t *testing.T) {
	for name, disconnect := range map[string]func(*fixture){
		"stream ends": func(f *fixture) { close(f.streamDone) },
		"leader changes": func(f *fixture) {
			f.changeLeader()
			f.DisconnectInheritedLocks(f.Now)
		},
	} {
		f := newFixture(t)
		f.streamDone = make(chan struct{})
		f.prewrite(10, "z", "=z").expectSteps("lock z-z").applyChange()
		require.Empty(t, f.TakeOldLocks(f.Now), name)
		disconnect(f)
		locks := f.TakeOldLocks(f.Now)
		require.Len(t, locks, 1, name)
		decideAfter := func(delay time.Duration, request *pb.DecideRequest) Action {
			return NewDecide([]byte("z"), request).Advance(f.Manager, Inputs{Now: f.Now.Add(delay)}).Action
		}
		check := f.BuildCheck(locks[0], f.Now)
		require.Equal(t, ActionReply, decideAfter(timing.RenewalInterval, &pb.DecideRequest{Action: pb.DecideRequest_KEEP_ALIVE, StartTimestamp: 10}), name)
		require.Equal(t, ActionReply, decideAfter(timing.RenewalInterval+timing.DisconnectedLockTTL-1, check), name)
		require.Equal(t, ActionPropose, decideAfter(timing.RenewalInterval+timing.DisconnectedLockTTL, check), name)
	}
}
