package placement

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// minImbalanceDuration lets the first load reach all its tables before it is sampled.
	// It doubles with each layout that left an imbalance, such as that of one hot row, up
	// to maxBackoffExponent times.
	minImbalanceDuration = 1500 * time.Millisecond
	maxBackoffExponent   = 5
	// An imbalance just above the tolerance must last as long as a store's bytes take at
	// correctionBytesPerSecond, within these bounds: the more a correction costs, the less
	// a burst may cause it. Even a small one doubles the p99 freshness for seconds, so the
	// longest delay applies from 300 MiB on. A greater imbalance divides it by its square.
	// Between used stores with data it divides by at most maxDelayDivisor, since the backlog
	// after an outage, or an export, loads the stores very unevenly for a minute.
	maxDelayDivisor          = 4
	correctionBytesPerSecond = 512 << 10
	minCorrectionDelay       = 20 * time.Second
	maxCorrectionDelay       = 10 * time.Minute
	// A load that decides the layout must first have touched minSampledStoreLoad rows for each
	// store, of which about 50 are sampled. So the requests of starting processes cause none.
	minSampledStoreLoad = 1600
	// A pause of the load freezes the noise in the averages, so up to pausedImbalance is then tolerated.
	pausedImbalance = 1.5
	// Moves and merges wait for a slow store, so while there is one, only a severeImbalance is
	// corrected. That may be why the store is slow.
	severeImbalance = 3
	// Each operation delays the large transactions, so a mere correction runs only
	// minOperationLimit at once, and one more for each storesPerOperation stores.
	minOperationLimit  = 2
	storesPerOperation = 50
	// stallTimeout abandons a layout for which nothing can be planned, as when a target has
	// no space. It outlasts an election.
	stallTimeout = 10 * time.Second
)

// Config configures a Planner. All values are positive.
type Config struct {
	ReplicaCount int
	// SplitLoad is the most rows per second of one shard, even in a balanced cluster.
	SplitLoad float64
	// BusyLoad is the load of a store's replicas from which a small imbalance is corrected too.
	BusyLoad float64
	// MergeDelay is how long a surplus of shards or of peers is left alone.
	MergeDelay time.Duration
}

// Planner plans the operations of one cluster. All its state can be lost: a new Planner
// continues from the shards as they are. It is deterministic, and not safe for concurrent use.
type Planner struct {
	config Config
	loads  loadAverages
	// memberIDs has the stores that were live or suspect in the last round.
	memberIDs []uint64
	// target is the layout in progress, or nil.
	target layout
	// operationLimit bounds the running operations to which those for target are added.
	operationLimit int
	// targetLoad is the total load for which target was made.
	targetLoad float64
	// severeTime is when the load was last new, or a first layout was about to correct a severe
	// imbalance. Transfers pause then, since a survey waits until no operation runs.
	severeTime time.Time
	// These are the last times at which an operation was running, the stores were balanced,
	// and there was no surplus of shards or peers.
	activeTime, balancedTime, compactTime time.Time
	// attemptCount counts the surveys since the stores were last balanced.
	attemptCount int
	// forecastDeadline is zero unless the layout of a forecast awaits its load.
	forecastDeadline time.Time
	// maxPresplitID is the greatest shard ID at the last layout for a table that was split in advance.
	// Shards are spread only once, since a later layout for the load may gather some.
	maxPresplitID uint64
}

// NewPlanner returns a Planner that has seen no load yet.
func NewPlanner(config Config) *Planner { return &Planner{config: config} }

// Plan returns the operations to start now, most urgent first. It expects about two calls
// a second. shards is in key order, and running lists the operations that have been started
// and have not ended. If survey is not nil, the caller should pass it to SetLayout before
// the next call.
//
// Plan returns at most one operation per shard, and none for a shard that is Busy, is named
// by running or lacks a quorum. It never gives a replica or a leader to a store that is not
// live. It does not modify its arguments.
func (p *Planner) Plan(now time.Time, stores []Store, shards []Shard, running []Operation) (operations []Operation, survey *Survey) {
	shards, isPaused, isNewLoad := p.loads.update(p.omitPartialLoad(now, shards))
	// While a layout is in progress, shards have no load or are new, so the averages understate it.
	isNewLoad = isNewLoad && (p.target == nil || sumLoads(shards) > newLoadFactor*newLoadFactor*p.targetLoad)
	if isNewLoad {
		p.severeTime = now
	}
	// A layout and its backoff belong to the stores and the load for which it was made.
	if memberIDs := listMemberIDs(stores); isNewLoad || !slices.Equal(memberIDs, p.memberIDs) {
		p.memberIDs, p.target, p.attemptCount = memberIDs, nil, 0
		p.balancedTime, p.compactTime = now, now
	}
	r := newRound(stores, shards, running, p.config.ReplicaCount)
	if len(r.liveStores) == 0 {
		return nil, nil
	}
	isReached := r.planOperations(p.target, p.operationLimit-len(running), p.target == nil && now.Sub(p.severeTime) > minImbalanceDuration)
	isActive := len(running)+len(r.operations) > 0
	if isActive {
		p.activeTime = now
	}
	switch {
	case p.target != nil:
		if !isActive && (isReached || now.Sub(p.activeTime) >= stallTimeout) {
			// The averages cover different periods, in which the operations disturbed the load.
			p.loads.restart()
			p.target, p.balancedTime, p.compactTime = nil, now, now
		}
	case !isActive && r.isSettled():
		survey = p.checkBalance(now, r, isPaused)
	case slices.ContainsFunc(r.stores, func(store storeView) bool { return store.state == StoreSuspect && store.replicaCount > 0 }):
		// An outage is no part of the time for which an imbalance has lasted.
		p.balancedTime, p.compactTime = now, now
	}
	return r.operations, survey
}

func sumLoads(shards []Shard) (load float64) {
	for i := range shards {
		load += shards[i].Load
	}
	return load
}

func listMemberIDs(stores []Store) (ids []uint64) {
	for _, store := range stores {
		if store.State == StoreLive || store.State == StoreSuspect {
			ids = append(ids, store.ID)
		}
	}
	// A store moves to the end of the directory whenever its record changes.
	slices.Sort(ids)
	return ids
}

// checkBalance returns a survey if a new layout is due.
func (p *Planner) checkBalance(now time.Time, r *round, isPaused bool) *Survey {
	s := newSurvey(r, p.config, isPaused)
	replicaImbalance, leaderImbalance := s.computeReplicaImbalance(), s.computeLeaderImbalance()
	imbalance := max(replicaImbalance, leaderImbalance)
	isCostly := !s.hasUnusedStore && len(r.liveStores) > r.replicaCount && s.computeStoreMean(dimensionBytes) >= minBytesTolerance
	hasSlowStore := slices.ContainsFunc(r.stores, func(store storeView) bool {
		return (store.isSlow || store.isBalancingSuspended) && store.replicaCount > 0
	})
	if isCostly && !hasSlowStore {
		if target, maxID := s.computePresplitLayout(p.maxPresplitID); target != nil {
			s.Cause, s.singleMoveLayout = "a table was split in advance", target
			p.maxPresplitID, p.activeTime, p.operationLimit = maxID, now, math.MaxInt
			return s
		}
	}
	if replicaImbalance >= severeImbalance && p.attemptCount == 0 && !isPaused && !isCostly {
		p.severeTime = now
	}
	if replicaImbalance > 1 && p.attemptCount == 0 && s.hasLargeStores && !s.hasSurplusShards() {
		s.singleMoveLayout = s.computeSingleMoveLayout()
	}
	isDegraded := s.singleMoveLayout == nil && replicaImbalance < severeImbalance && hasSlowStore
	if imbalance <= 1 || (isPaused && imbalance <= pausedImbalance) || isDegraded {
		p.balancedTime, p.attemptCount = now, 0
	}
	if isDegraded || (!s.hasSurplusShards() && !s.hasSurplusPeers()) {
		p.compactTime = now
	}
	correctionSeconds := min(max(s.computeStoreMean(dimensionBytes)/correctionBytesPerSecond, minCorrectionDelay.Seconds()), maxCorrectionDelay.Seconds())
	divisor := math.Pow(max(imbalance, 1), 2)
	if isCostly {
		divisor = min(divisor, maxDelayDivisor)
	}
	delay := max(minImbalanceDuration<<min(p.attemptCount, maxBackoffExponent), time.Duration(correctionSeconds/divisor*float64(time.Second)))
	if weights := s.normalize(s.total); weights[dimensionLoad] > weights.computeSum()/2 {
		delay = max(delay, time.Duration(minSampledStoreLoad*float64(len(r.liveStores))/s.total[dimensionLoad]*float64(time.Second)))
	}
	isSurplusDue := now.Sub(p.compactTime) >= p.config.MergeDelay
	if !isSurplusDue && now.Sub(p.balancedTime) < delay {
		return nil
	}
	s.Cause = fmt.Sprintf("replica imbalance %.1f, leader imbalance %.1f, surplus of shards or peers %t", replicaImbalance, leaderImbalance, isSurplusDue)
	s.movesReplicas = isSurplusDue || replicaImbalance > 1
	p.activeTime, p.balancedTime, p.compactTime = now, now, now
	p.attemptCount++
	if p.operationLimit = minOperationLimit + len(r.liveStores)/storesPerOperation; s.hasUnusedStore || isSurplusDue {
		p.operationLimit = math.MaxInt
	}
	return s
}

// SetLayout computes the layout toward which the next calls of Plan work, and returns its
// number of shards. samples has one element for each shard of the call that returned survey.
func (p *Planner) SetLayout(survey *Survey, samples []Sample) (shardCount int) {
	p.target, p.targetLoad = survey.computeLayout(samples), survey.total[dimensionLoad]
	return len(p.target)
}
