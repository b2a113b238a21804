package congestion_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/observer/internal/congestion"
)

func TestRunScaleFollowsStoreTime(t *testing.T) {
	t.Parallel()
	var sizer congestion.RunSizer
	for _, step := range []struct {
		name          string
		scale         float64
		storeTime     time.Duration
		isFull        bool
		expectedScale float64
	}{
		{"a run without a wait", 1, 0, true, 1},
		{"a slow run", 1, 16 * congestion.TargetStoreTime, true, 1.0 / 16},
		{"a less slow run that began with it", 1, 2 * congestion.TargetStoreTime, true, 1.0 / 16},
		{"a fast run with little work", 1.0 / 16, time.Millisecond, false, 1.0 / 16},
		{"a timeout", 1.0 / 16, time.Minute, true, 1.0 / 32},
		{"a fast run", 1.0 / 32, time.Millisecond, true, 1.0 / 16},
		{"a run at the target", 1.0 / 16, congestion.TargetStoreTime, true, 1.0 / 16},
	} {
		sizer.RecordRun(step.scale, step.storeTime, step.isFull)
		require.InDelta(t, step.expectedScale, sizer.GetScale(), 1e-9, step.name)
	}
}
