package drainrate

import "time"

// rankingShare limits a gateway by the lag of the second stage. The rows of that stage's queue are buckets, whose
// number says nothing about their work. So the backlog is what the gateway has written within the lag.
type rankingShare struct {
	limiter
	// unprocessed has the gateway's writes that the second stage has not reached, oldest first.
	unprocessed      []writeSample
	unprocessedBytes float64
	processingRate   movingRate
	sampleTime       time.Time
}

// writeSample sums the writes of one sampleInterval.
type writeSample struct {
	startTime time.Time
	byteCount float64
}

func (s *rankingShare) recordWrite(byteCount float64, now time.Time) {
	if len(s.unprocessed) == 0 || now.Sub(s.unprocessed[len(s.unprocessed)-1].startTime) >= sampleInterval {
		s.unprocessed = append(s.unprocessed, writeSample{startTime: now})
	}
	s.unprocessed[len(s.unprocessed)-1].byteCount += byteCount
	s.unprocessedBytes += byteCount
}

func (s *rankingShare) recordLag(lag time.Duration, now time.Time) {
	elapsed := now.Sub(s.sampleTime)
	if elapsed < sampleInterval {
		return
	}
	processedBytes := 0.0
	for ; len(s.unprocessed) > 0 && now.Sub(s.unprocessed[0].startTime) >= lag; s.unprocessed = s.unprocessed[1:] {
		processedBytes += s.unprocessed[0].byteCount
	}
	// The watermark of the slowest bucket advances in steps of seconds.
	s.processingRate.addSample(processedBytes, elapsed, s.targetWait)
	s.unprocessedBytes, s.sampleTime = max(s.unprocessedBytes-processedBytes, 0), now
	state := queueBusy
	if lag > s.targetWait {
		state = queueLate
	} else if lag < s.targetWait/2 {
		state = queueEmpty
	}
	s.setBacklog(float64(s.processingRate), s.unprocessedBytes, state, now)
}
