package placement

const (
	// loadWeight averages a shard's load over about 10 seconds of rounds.
	loadWeight = 0.05
	// newLoadFactor is above the bursts of a crawl, which reach twice its mean.
	newLoadFactor = 4
)

// shardEpoch identifies a range of rows: a split leaves a shard less load than it had.
type shardEpoch struct{ id, epoch uint64 }

type loadAverage struct {
	load        float64
	sampleCount int
}

// loadAverages carries the load of each shard over changes of its leader, whose meter
// starts empty, and over pauses of the cluster's load.
type loadAverages map[shardEpoch]loadAverage

// update replaces the measured loads of shards by their averages. isNew reports a total far above the average.
func (a *loadAverages) update(shards []Shard, isBusy bool) (isNew bool) {
	isMeasured := func(s *Shard) bool { return s.Leader != 0 && !s.IsLoadUnknown }
	var measuredTotal, averageTotal float64
	for i := range shards {
		s := &shards[i]
		if average, isKnown := (*a)[shardEpoch{s.ID, s.Epoch}]; isKnown && isMeasured(s) {
			measuredTotal, averageTotal = measuredTotal+s.Load, averageTotal+average.load
		}
	}
	// Below half of the usual load, a measurement counts in proportion to its total. So the
	// few requests during a pause do not replace the distribution that will resume. But a total
	// that has fallen because a hot range saturates one store is no pause.
	activity := min(1, (2*measuredTotal+1)/(averageTotal+1))
	if isBusy {
		activity = 1
	}
	// A multiple of the usual load is a new load, about which the averages say little.
	if isNew = measuredTotal > newLoadFactor*max(averageTotal, minLoadTolerance); isNew {
		a.restart()
	}
	next := make(loadAverages, len(shards))
	for i := range shards {
		s := &shards[i]
		average, isKnown := (*a)[shardEpoch{s.ID, s.Epoch}]
		switch {
		case isMeasured(s) && isKnown:
			// This is a plain mean at first.
			average.sampleCount++
			average.load += (s.Load - average.load) * activity * max(loadWeight, 1/float64(average.sampleCount))
		case isMeasured(s):
			average, isKnown = loadAverage{s.Load, 1}, true
		}
		if s.Load, s.IsLoadUnknown = average.load, !isKnown; isKnown {
			next[shardEpoch{s.ID, s.Epoch}] = average
		}
	}
	*a = next
	return isNew
}

// restart makes the next measurements replace the averages, unless the load has paused.
func (a *loadAverages) restart() {
	for key, average := range *a {
		(*a)[key] = loadAverage{load: average.load}
	}
}
