package policy

import "time"

// Progress is the state of a running job.
type Progress struct {
	// Name says which job it is. Everyone who may read the cluster's status sees it.
	Name  string `json:"name"`
	Phase string `json:"phase"`
	// Fraction estimates the finished part of the phase, from 0 to 1.
	Fraction float64 `json:"fraction"`
	// Count is the work that the phase has done, and Rate that of a recent second. Unit is the plural
	// of their unit, such as "bytes".
	Count int64   `json:"count"`
	Rate  float64 `json:"rate"`
	Unit  string  `json:"unit"`
	// RemainingMilliseconds estimates the rest of the phase. It is zero while that is unknown.
	RemainingMilliseconds int64 `json:"remaining_ms,omitempty"`
}

// meterWindow is the period over which rates are averaged. It spans several tasks.
const meterWindow = time.Minute

// Meter estimates the rate and the remaining time of a job. The zero value is ready for use.
type Meter struct {
	// samples has those of the current phase within meterWindow, and the last one before it.
	samples []sample
}

type sample struct {
	time     time.Time
	progress Progress
}

// AddEstimates returns progress with its Rate and RemainingMilliseconds, by the calls that preceded now.
func (m *Meter) AddEstimates(progress Progress, now time.Time) Progress {
	if count := len(m.samples); count > 0 {
		// A job that starts again has the same phase and a lower count.
		if last := m.samples[count-1].progress; last.Phase != progress.Phase || last.Count > progress.Count {
			m.samples = nil
		}
	}
	m.samples = append(m.samples, sample{now, progress})
	for len(m.samples) > 2 && now.Sub(m.samples[1].time) >= meterWindow {
		m.samples = m.samples[1:]
	}
	first := m.samples[0]
	progress.Rate, progress.RemainingMilliseconds = 0, 0
	if seconds := now.Sub(first.time).Seconds(); seconds > 0 {
		progress.Rate = float64(progress.Count-first.progress.Count) / seconds
		if gain := progress.Fraction - first.progress.Fraction; gain > 0 {
			progress.RemainingMilliseconds = int64(1000 * seconds * max(1-progress.Fraction, 0) / gain)
		}
	}
	return progress
}
