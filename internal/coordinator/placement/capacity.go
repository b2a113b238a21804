package placement

import "cmp"

const (
	// followerCost is the CPU time that a follower spends on a shard's load, as a fraction of the leader's.
	followerCost = 0.25
	// The available cores are averaged over about 15 s of rounds. The speed is averaged over a minute,
	// which covers a cycle of flushes.
	coresWeight = 1.0 / 30
	speedWeight = 1.0 / 120
	// A store is assumed to have the mean speed, with as much weight as a measurement at speedPriorUtilization.
	// So the speed of an idle or new store does not follow its fixed costs.
	speedPriorUtilization = 0.015
	// Below a mean of minMeasuredUtilization, the CPU time is mostly fixed costs, and says nothing about speeds.
	minMeasuredUtilization = 0.15
	// A store is busy from busyUtilization over about 2 s, unless it serves less than minCostPerCore. Its CPU
	// time then goes to other work, such as compactions, which no layout would move.
	busyUtilization   = 0.65
	utilizationWeight = 1.0 / 4
	minCostPerCore    = 20_000
	// maxSpeedRatio bounds the ratio between a store's speed and the mean, in both directions.
	maxSpeedRatio = 2
	// A store that reports no CPU usage has nominalCoreCount cores, each of which serves nominalCostPerCore.
	nominalCoreCount   = 2
	nominalCostPerCore = 400_000
)

// A store's cost is the load of the shards that it leads, plus followerCost times the load of its others.
// Its capacity is the cost that it can bear, relative to the mean live store: its available cores times
// the cost that one of them serves. Unlike the utilization, neither factor follows the store's load, so
// moving load does not change the estimate that caused the move.

// cpuAverage has the averages of one store.
type cpuAverage struct {
	availableCores, utilization float64
	sampleCount                 int
	// usedCores and cost are averaged over the same rounds, starting from zero, so their ratio has no lag.
	usedCores, cost float64
}

// capacityEstimator is keyed by store ID.
type capacityEstimator map[uint64]cpuAverage

// update adds the CPU usage of stores, from which r was made, and sets the capacities and isBusy
// of r. While replicas are copied, which takes CPU time without a load, measuresSpeed is false.
func (e capacityEstimator) update(r *round, stores []Store, measuresSpeed bool) {
	costs, usages := r.sumCosts(), make([]CPUUsage, len(stores))
	var usedCores, availableCores float64
	for _, store := range r.liveStores {
		nominal := CPUUsage{UsedCores: costs[store] / nominalCostPerCore, AvailableCores: nominalCoreCount}
		usages[store] = cmp.Or(stores[store].CPU, nominal)
		usedCores, availableCores = usedCores+usages[store].UsedCores, availableCores+usages[store].AvailableCores
	}
	measuresSpeed = measuresSpeed && usedCores >= minMeasuredUtilization*availableCores
	var total cpuAverage
	for _, store := range r.liveStores {
		average := e[stores[store].ID]
		average.addSample(usages[store], costs[store], measuresSpeed)
		e[stores[store].ID] = average
		total.usedCores, total.cost = total.usedCores+average.usedCores, total.cost+average.cost
		hasLoad := costs[store] >= minCostPerCore*usages[store].UsedCores
		r.isBusy = r.isBusy || (hasLoad && average.utilization >= busyUtilization)
	}
	var capacitySum float64
	for _, store := range r.liveStores {
		average := e[stores[store].ID]
		r.stores[store].capacity = average.availableCores * average.estimateSpeed(total.usedCores/(total.cost+epsilon))
		capacitySum += r.stores[store].capacity
	}
	for _, store := range r.liveStores {
		r.stores[store].capacity *= float64(len(r.liveStores)) / capacitySum
	}
}

// restartCores makes the next measurements replace the available cores, which depend on the cluster's load.
func (e capacityEstimator) restartCores() {
	for id, average := range e {
		average.sampleCount = 0
		e[id] = average
	}
}

func (a *cpuAverage) addSample(usage CPUUsage, cost float64, measuresSpeed bool) {
	// This is a plain mean at first.
	a.sampleCount++
	a.availableCores += (usage.AvailableCores - a.availableCores) * max(coresWeight, 1/float64(a.sampleCount))
	a.utilization += (usage.UsedCores/usage.AvailableCores - a.utilization) * utilizationWeight
	if measuresSpeed {
		a.usedCores += (usage.UsedCores - a.usedCores) * speedWeight
		a.cost += (cost - a.cost) * speedWeight
	}
}

// estimateSpeed returns the store's speed relative to a mean store, which needs meanCoresPerCost.
func (a *cpuAverage) estimateSpeed(meanCoresPerCost float64) float64 {
	priorCores := speedPriorUtilization * min(a.availableCores, nominalCoreCount)
	speed := (a.cost*meanCoresPerCost + priorCores) / (a.usedCores + priorCores)
	return min(max(speed, 1.0/maxSpeedRatio), maxSpeedRatio)
}

// sumReplicaLoads returns the load of all shards of which each store is a voter.
func (p *round) sumReplicaLoads() []float64 {
	loads := make([]float64, len(p.stores))
	for i := range p.shards {
		for _, voter := range p.shards[i].voters {
			loads[voter] += p.shards[i].Load
		}
	}
	return loads
}

// sumCosts returns the cost of each store.
func (p *round) sumCosts() []float64 {
	costs := p.sumReplicaLoads()
	for store := range costs {
		costs[store] *= followerCost
	}
	for i := range p.shards {
		if s := &p.shards[i]; s.leader != noStore {
			costs[s.leader] += (1 - followerCost) * s.Load
		}
	}
	return costs
}

// getCostPerLoad returns the cost of one unit of a shard's load, summed over its replicas.
func (p *round) getCostPerLoad() float64 { return 1 + followerCost*float64(p.replicaCount-1) }

func (p *round) getCostPerReplicaLoad() float64 { return p.getCostPerLoad() / float64(p.replicaCount) }

// computeCopysetCapacity returns the load that stores can bear together, if each divides its capacity among
// its copysets in proportion to its quota. The slowest store can give up all leaders, but must still follow.
func (p *round) computeCopysetCapacity(stores []storeIndex, quotas []float64) float64 {
	var sum, minimum float64
	for index, store := range stores {
		capacity := p.stores[store].capacity / (quotas[store] + epsilon)
		if sum += capacity; index == 0 || capacity < minimum {
			minimum = capacity
		}
	}
	return min(sum/p.getCostPerLoad(), minimum/followerCost)
}

// computeLeaderShares returns the fraction of a shard's load that each of its voters should lead, so that their
// costs follow their capacities. Each divides its capacity among its shards in proportion to replicaLoads.
func (p *round) computeLeaderShares(voters []storeIndex, replicaLoads []float64) []float64 {
	shares, mayAnyLead := make([]float64, len(voters)), false
	for index, voter := range voters {
		shares[index] = p.stores[voter].capacity / (replicaLoads[voter] + minLoadTolerance)
		mayAnyLead = mayAnyLead || p.stores[voter].mayLead()
	}
	scaleToUnitSum(shares)
	for index, voter := range voters {
		shares[index] = max(shares[index]*p.getCostPerLoad()-followerCost, epsilon)
		if mayAnyLead && !p.stores[voter].mayLead() {
			shares[index] = 0
		}
	}
	scaleToUnitSum(shares)
	return shares
}

// scaleToUnitSum divides values by their sum, which must be positive.
func scaleToUnitSum(values []float64) {
	var sum float64
	for _, value := range values {
		sum += value
	}
	for index := range values {
		values[index] /= sum
	}
}
