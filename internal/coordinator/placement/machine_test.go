package placement

import (
	"slices"
	"time"
)

const (
	// testCostPerCore makes testStoreLoad use 70% of a machine.
	testCostPerCore = 34_000
	// These differ from the planner's model, which knows only a mean cost of followers, and no fixed cost.
	trueFollowerCost = 0.3
	coresPerReplica  = 0.005
	// A store's flushes add flushCostFraction for flushDuration of each flushInterval.
	flushCostFraction = 0.3
	flushDuration     = 8 * time.Second
	flushInterval     = time.Minute
)

// machine has two cores, and runs one store.
type machine struct {
	// speed is that of a core, and stolenCores is what other tenants use.
	speed, stolenCores float64
	// tunnelRatio is the CPU time that other processes spend on the store's traffic, relative to its own.
	tunnelRatio float64
}

func (m machine) computeUtilization(storeCores float64) float64 {
	return storeCores * (1 + m.tunnelRatio) / (2 - m.stolenCores)
}

// computeStoreCores returns the cores that each store needs for the offered load, apart from flushes.
func (s *simulator) computeStoreCores() []float64 {
	cores := make([]float64, len(s.stores))
	for _, shard := range s.shards {
		low, high := s.workload.findRows(&shard)
		cost := s.workload.sumCost(low, high) / testCostPerCore
		for _, replica := range shard.Replicas {
			if cores[replica.Store-1] += coresPerReplica + trueFollowerCost*cost; replica.Store == shard.Leader {
				cores[replica.Store-1] += (1 - trueFollowerCost) * cost
			}
		}
	}
	for index, current := range s.machines {
		cores[index] /= current.speed * (1 + current.tunnelRatio)
	}
	return cores
}

// listUtilizations returns what the offered load needs of each machine, which may exceed 1.
func (s *simulator) listUtilizations() []float64 {
	utilizations := s.computeStoreCores()
	for index, current := range s.machines {
		utilizations[index] = current.computeUtilization(utilizations[index])
	}
	return utilizations
}

// measureCPU sets the CPU usage of the stores, and returns the fraction of the offered load that is served.
// Every transaction waits for the busiest store, so that sets the pace of all.
func (s *simulator) measureCPU() (servedFraction float64) {
	servedFraction = min(1, 1/slices.Max(s.listUtilizations()))
	for index, cores := range s.computeStoreCores() {
		current := s.machines[index]
		cores *= servedFraction * s.drawNoise()
		if phase := time.Duration(s.roundCount+37*index) * roundInterval % flushInterval; phase < flushDuration {
			cores *= 1 + flushCostFraction
		}
		cores /= max(1, current.computeUtilization(cores))
		idleCores := (2 - current.stolenCores) * (1 - current.computeUtilization(cores))
		s.stores[index].CPU = CPUUsage{UsedCores: cores, AvailableCores: cores + idleCores}
	}
	return servedFraction
}

// measureSaturatedUtilization returns the mean utilization of the machines when the busiest is saturated.
func (s *simulator) measureSaturatedUtilization() (mean float64) {
	utilizations := s.listUtilizations()
	for _, utilization := range utilizations {
		mean += utilization / slices.Max(utilizations) / float64(len(utilizations))
	}
	return mean
}

// drawUnequalMachines makes the slowest machine half as fast as the fastest. Half of the machines have slower
// cores, and the others lose time to other tenants. The tunnels use as much CPU time as the stores.
func (s *simulator) drawUnequalMachines() {
	for index := range s.machines {
		current, fraction := machine{speed: 1, tunnelRatio: 0.9}, 0.5+0.5*s.random.Float64()
		if s.random.IntN(2) == 0 {
			current.speed = fraction
		} else {
			current.stolenCores = 2 * (1 - fraction)
		}
		s.machines[index] = current
	}
}
