package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

func TestKeepAliveTimerExpiresOneIntervalAfterLastMessage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		isClientWaiting := false
		keepAlive := newKeepAliveTimer(func() bool { return isClientWaiting })
		keepAlive.restart()
		select {
		case <-keepAlive.timer.C:
			require.Fail(t, "the timer of an idle stream has expired")
		case <-time.After(time.Minute):
		}

		isClientWaiting = true
		keepAlive.start()
		time.Sleep(timing.StreamKeepAliveInterval / 2)
		keepAlive.restart()
		messageTime := time.Now()
		// A further request does not postpone the keep-alive.
		time.Sleep(timing.StreamKeepAliveInterval / 2)
		keepAlive.start()
		require.Equal(t, timing.StreamKeepAliveInterval, (<-keepAlive.timer.C).Sub(messageTime))
	})
}
