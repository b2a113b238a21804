// Package pacing aligns the continuous work of all nodes in rounds.
//
// A lone message or fsync costs ten times what one in a burst does. So under a steady
// load each node does its part of the pipeline once a round, at instants that it derives
// from the wall clock and the cluster's freshness target alone. A round has six ticks:
//
//	tick  0       1         2      3      4         5         6
//	       ingest  append    claim  run... append    append
//	       is sent (pages)                 (locks)   (commits)
//
// Gateways send their pages at [PhaseIngest], and workers claim them at [PhaseClaim]. Their
// writes are paced (see client.WriteOptions): a store holds them until the next tick, so that one
// log entry, one append and one fsync carry everyone's rows. Work that is late takes a
// later tick, and does not wait for the next round.
//
// Clocks that differ affect only cost and latency. journal/decisions/aligned-rounds.md has the
// measurements.
package pacing

import (
	"time"
)

const (
	ticksPerRound = 6
	// A change waits a round at most for PhaseIngest, and is visible about a round after
	// that. The rest of the target is for work that is late.
	ticksPerFreshnessTarget = 20
)

// Phase is an instant in each round, in ticks from its start.
type Phase float64

const (
	// PhaseIngest leaves most of a tick for pages to reach the stores and be compared.
	PhaseIngest Phase = 0.125
	// PhaseClaim leaves most of a tick for their replication.
	PhaseClaim Phase = 1.75
	// PhaseStable is when a store advances its stable timestamps, unless a claim has
	// made it do so in this round.
	PhaseStable Phase = 3
)

// Schedule gives the instants of all rounds.
type Schedule struct{ tick time.Duration }

// NewSchedule returns the cheapest schedule that meets freshnessTarget, which is the time
// within which 99% of the changes are to be visible.
func NewSchedule(freshnessTarget time.Duration) Schedule {
	return Schedule{tick: freshnessTarget / ticksPerFreshnessTarget}
}

// GetFreshnessTarget returns the target of a cluster. A round costs messages in every
// store, so a larger cluster has fewer rounds. Nodes whose lists of stores differ a
// little still agree, except at the two steps.
func GetFreshnessTarget(storeCount int) time.Duration {
	switch {
	case storeCount <= 8:
		return 800 * time.Millisecond
	case storeCount <= 64:
		return time.Second
	default:
		return 1500 * time.Millisecond
	}
}

// GetTick returns the time between two ticks.
func (s Schedule) GetTick() time.Duration { return s.tick }

// GetPeriod returns the duration of a round.
func (s Schedule) GetPeriod() time.Duration { return ticksPerRound * s.tick }

// GetTickDelay returns the time from now to the next tick, which is positive.
func (s Schedule) GetTickDelay(now time.Time) time.Duration { return GetAlignedDelay(now, s.tick) }

// GetSendDelay returns the time from now until a client sends the paced writes that it has gathered: half
// a tick before the next one or, for those that are later, a quarter of a tick. It is zero in the
// last quarter, in which a write may still be in time.
func (s Schedule) GetSendDelay(now time.Time) time.Duration {
	delay := s.GetTickDelay(now)
	if delay > s.tick/2 {
		return delay - s.tick/2
	}
	return max(delay-s.tick/4, 0)
}

// GetPhaseDelay returns the time from now to the next instant of phase, which is positive.
func (s Schedule) GetPhaseDelay(now time.Time, phase Phase) time.Duration {
	return GetAlignedDelay(now.Add(-time.Duration(float64(phase)*float64(s.tick))), s.GetPeriod())
}

// GetAlignedDelay returns the time from now to the wall clock's next multiple of interval.
func GetAlignedDelay(now time.Time, interval time.Duration) time.Duration {
	return interval - time.Duration(now.UnixNano())%interval
}
