// Package drainrate admits writes at the rate at which workers drain them. It has no I/O, goroutine or clock.
//
// The leader of each shard measures its queue of unclaimed rows with a [QueueMeter], and adds a pb.QueueReport to the
// response to each write. A gateway's [Controller] limits nothing until those queues are late. Then it admits its
// own share of
//
//	drain rate + (drain rate × target wait − backlog) / correction time
//
// which moves the backlog toward what the workers claim within the target wait. A gateway's share is its part of the
// arrivals, so the shares add up to one for any number of gateways, and those need no coordination.
//
// Only the wait for a claim counts. A slow disk or a distant zone lengthens the other stages without any overload, and
// admitting less would not shorten them. journal/decisions/admission-by-drain-rate.md has the alternatives.
package drainrate

import (
	"math"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// sampleInterval is about one round, within which arrivals and claims are bursts.
	sampleInterval = 250 * time.Millisecond
	// averagingTime is the time constant of the rates of a queue. A gateway divides its own rate by the queue's
	// arrival rate, so both must have the same one.
	averagingTime = 1500 * time.Millisecond
)

// movingRate is an exponentially weighted moving average of an amount per second.
type movingRate float64

// addSample includes an amount that has accumulated during elapsed, which is positive.
func (r *movingRate) addSample(amount float64, elapsed, timeConstant time.Duration) {
	weight := -math.Expm1(-elapsed.Seconds() / timeConstant.Seconds())
	*r += movingRate(weight * (amount/elapsed.Seconds() - float64(*r)))
}

// QueueMeter measures the rates of one queue. It is not safe for concurrent use.
type QueueMeter struct {
	arrivalRate, drainRate movingRate
	// rowCount is the length of the queue at sampleTime, and arrivalCount counts the rows added since.
	rowCount, arrivalCount int
	sampleTime             time.Time
}

// RecordArrival counts one row that enters the queue.
func (m *QueueMeter) RecordArrival(now time.Time) {
	if m.arrivalCount++; m.sampleTime.IsZero() {
		m.sampleTime = now.Add(-sampleInterval)
	}
}

// CreateReport takes the present length of the queue and the wait of its first row.
func (m *QueueMeter) CreateReport(rowCount int, wait time.Duration, now time.Time) *pb.QueueReport {
	if elapsed := now.Sub(m.sampleTime); elapsed >= sampleInterval {
		m.arrivalRate.addSample(float64(m.arrivalCount), elapsed, averagingTime)
		m.drainRate.addSample(float64(m.rowCount+m.arrivalCount-rowCount), elapsed, averagingTime)
		m.rowCount, m.arrivalCount, m.sampleTime = rowCount, 0, now
	}
	return &pb.QueueReport{
		RowCount: uint32(m.rowCount), WaitMs: uint32(wait.Milliseconds()),
		ArrivalRate: float32(m.arrivalRate), DrainRate: float32(m.drainRate),
	}
}
