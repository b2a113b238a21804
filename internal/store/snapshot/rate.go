package snapshot

import (
	"slices"
	"time"
)

const (
	// A rate is measured in windows of at least rateWindowDuration. The recent rate is the highest
	// of the last rateWindowCount, so that one interruption of the source does not lower it.
	rateWindowDuration = 2 * time.Second
	rateWindowCount    = 3
	// restartGainFactor is how many times faster a new start must be expected to be.
	restartGainFactor = 2
)

// rateWindow is the file data that a source has sent in some time.
type rateWindow struct {
	byteCount int64
	duration  time.Duration
}

func (w rateWindow) getBytesPerSecond() float64 { return float64(w.byteCount) / w.duration.Seconds() }

// transferRate measures one source, in bytes per second.
type transferRate struct {
	total, open rateWindow
	// recentRates has the rates of the last windows, and zero for those that have not ended yet.
	recentRates [rateWindowCount]float64
	// peakRate is the highest value that the rate of total has had at the end of a window.
	peakRate float64
}

func (r *transferRate) recordChunk(byteCount int64, duration time.Duration) {
	r.total = rateWindow{r.total.byteCount + byteCount, r.total.duration + duration}
	if r.open = (rateWindow{r.open.byteCount + byteCount, r.open.duration + duration}); r.open.duration >= rateWindowDuration {
		copy(r.recentRates[1:], r.recentRates[:])
		r.recentRates[0], r.peakRate, r.open = r.open.getBytesPerSecond(), max(r.peakRate, r.total.getBytesPerSecond()), rateWindow{}
	}
}

// isRestartFaster reports whether another sender is expected to send all of bulkBytes before this
// source has sent missingBytes. Its rate is unknown, and is assumed to be the peak of this source.
// If isSlowStore, that peak is no guide, and a restart is worth the time spent once more remains.
func (r *transferRate) isRestartFaster(missingBytes, bulkBytes int64, isSlowStore bool) bool {
	if slices.Contains(r.recentRates[:], 0) {
		return false
	}
	remainingSeconds := float64(missingBytes) / slices.Max(r.recentRates[:])
	return remainingSeconds > restartGainFactor*float64(bulkBytes)/r.peakRate || (isSlowStore && remainingSeconds > r.total.duration.Seconds())
}
