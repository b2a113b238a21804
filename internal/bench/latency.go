package bench

import (
	"math"
	"slices"
	"sync"
	"time"
)

// latencies collects durations. It is safe for concurrent use.
type latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencies) addSample(sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, sample)
}

func (l *latencies) countSamples() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.samples)
}

// getQuantile returns the smallest sample that is not below fraction of the
// samples added since number firstSample, or 0 if there are none.
func (l *latencies) getQuantile(fraction float64, firstSample int) time.Duration {
	l.mutex.Lock()
	samples := slices.Clone(l.samples[firstSample:])
	l.mutex.Unlock()
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[int(math.Ceil(fraction*float64(len(samples))))-1]
}

// addMetrics reports the distribution in milliseconds, under names that start with prefix.
func (l *latencies) addMetrics(report *Report, prefix, label string) {
	if l.countSamples() == 0 {
		return
	}
	for _, quantile := range []struct {
		name, label string
		fraction    float64
	}{{"p50", "p50", 0.5}, {"p99", "p99", 0.99}, {"p999", "p99.9", 0.999}, {"max", "max", 1}} {
		report.addMetric(prefix+"_"+quantile.name+"_ms", label+" "+quantile.label, convertToMilliseconds(l.getQuantile(quantile.fraction, 0)), "ms")
	}
	report.addMetric(prefix+"_samples", label+" samples", float64(l.countSamples()), "")
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
