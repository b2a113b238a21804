package health

import (
	"slices"
	"time"
)

// outlierTracker finds the stores in which one kind of delay stays above both minDelay and
// slowDelayFactor times the median.
type outlierTracker struct {
	minDelay time.Duration
	// maxScore is the score from which a store is slow.
	maxScore time.Duration
	// subject names the delay in a StoreStatus.SlowCause.
	subject string
	// omitsZeros is set if a delay of zero stands for a store without a sample.
	omitsZeros bool
	// records is keyed by node ID.
	records map[uint64]outlierRecord
}

// outlierRecord is as of sampleTime. score is the time for which the store's delay has been far above
// the median, less 1/scoreDecayDivisor of the other time.
type outlierRecord struct {
	isOutlier bool
	// hasExceededThreshold is false for an outlier that has only exceeded the halved threshold of a slow store.
	hasExceededThreshold bool
	score                time.Duration
	sampleTime           time.Time
}

func (t *outlierTracker) computeThreshold(delays map[uint64]time.Duration) time.Duration {
	var sorted []time.Duration
	for _, delay := range delays {
		if delay > 0 || !t.omitsZeros {
			sorted = append(sorted, delay)
		}
	}
	if slices.Sort(sorted); len(sorted) == 0 {
		return t.minDelay
	}
	return max(t.minDelay, slowDelayFactor*sorted[len(sorted)/2])
}

// listOutliers takes the delay of each store, and returns the outliers whose score has reached maxScore.
// The stores in slowCauses have half the threshold, since a follower has less to do.
func (t *outlierTracker) listOutliers(now time.Time, delays map[uint64]time.Duration, slowCauses map[uint64]string) (nodeIDs []uint64) {
	threshold, next := t.computeThreshold(delays), map[uint64]outlierRecord{}
	for nodeID, delay := range delays {
		last, isAboveHalf := t.records[nodeID], slowCauses[nodeID] != "" && 2*delay > threshold
		record := outlierRecord{delay > threshold || isAboveHalf, delay > threshold || (isAboveHalf && last.hasExceededThreshold), last.score, now}
		if elapsed := now.Sub(last.sampleTime); !record.isOutlier {
			record.score = max(last.score-elapsed/scoreDecayDivisor, 0)
		} else if last.isOutlier {
			record.score = min(last.score+elapsed, t.maxScore)
		}
		if next[nodeID] = record; record.isOutlier && record.score == t.maxScore {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	t.records = next
	return nodeIDs
}
