package congestion

import (
	"cmp"
	"time"
)

const (
	// A batch spends about as long on the network as allocationsPerBatch allocations of a timestamp.
	allocationsPerBatch = 12
	// maxNetworkDelay keeps slow coordinators from lifting the bound on the work in flight.
	maxNetworkDelay = time.Second
	// Each sample raises the estimate by at most 1/delayGrowthDivisor, so a few slow ones have no effect.
	delayGrowthDivisor = 16
)

// NetworkDelay estimates the time that a batch spends on the network. That time is no queue, so it is added to
// the target latency. The samples come from the oracle, which the load of the stores does not slow.
// The zero value estimates no delay.
type NetworkDelay struct{ allocationTime time.Duration }

// RecordAllocation takes the duration of an allocation of a timestamp.
func (d *NetworkDelay) RecordAllocation(duration time.Duration) {
	d.allocationTime = min(duration, cmp.Or(d.allocationTime+d.allocationTime/delayGrowthDivisor, duration))
}

// GetDelay returns the estimate.
func (d *NetworkDelay) GetDelay() time.Duration {
	return min(allocationsPerBatch*d.allocationTime, maxNetworkDelay)
}
