package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreWaitsUntilShardsStopMoving(t *testing.T) {
	t.Parallel()
	for name, current := range map[string]struct{ splitTime, lastMoveTime, expectedWait time.Duration }{
		"moves":             {0, 7 * time.Second, 7*time.Second + placementQuietTime},
		"late partition":    {10 * time.Second, 0, 10*time.Second + placementQuietTime},
		"partition not run": {time.Hour, 0, splitQuietTime},
		"endless moves":     {0, time.Hour, placementTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			require.NoError(t, waitUntilPlaced(t.Context(), 2, func(context.Context) (placementState, error) {
				state := placementState{1, min(time.Since(startTime), current.lastMoveTime).String()}
				if time.Since(startTime) >= current.splitTime {
					state.splitPartitionCount = 2
				}
				return state, nil
			}))
			require.Equal(t, current.expectedWait, time.Since(startTime), name)
		})
	}
}
