package congestion

import "time"

const (
	// TargetStoreTime is how long one run should wait for the stores at most. It is far above the latency that
	// a Window permits, so batches stay full unless the smallest window overloads the stores.
	TargetStoreTime = 4 * time.Second
	// minRunScale bounds the share of a run's fixed costs.
	minRunScale = 1.0 / 32
	// maxRunGrowth is the factor by which a run may exceed one that has met the target.
	maxRunGrowth = 2
)

// RunSizer scales the runs of one observer, so that they commit although the stores are overloaded.
// The zero value starts with full runs.
type RunSizer struct {
	// reduction is 1 minus the scale.
	reduction float64
}

// GetScale returns the size of the next run, as a fraction of a full one.
func (s *RunSizer) GetScale() float64 { return 1 - s.reduction }

// RecordRun takes the scale with which a run began, and the time for which it waited for the stores until it
// committed or timed out. isFull reports that the run had enough work for that scale; only then does its
// speed justify a larger one. A slow run never raises the scale, and a fast one never lowers it.
func (s *RunSizer) RecordRun(scale float64, storeTime time.Duration, isFull bool) {
	scale *= min(TargetStoreTime.Seconds()/storeTime.Seconds(), maxRunGrowth)
	if scale = min(max(scale, minRunScale), 1); storeTime > TargetStoreTime {
		s.reduction = max(s.reduction, 1-scale)
	} else if isFull {
		s.reduction = min(s.reduction, 1-scale)
	}
}
