package placement

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// An imbalance just above the tolerance must last for correctionDelay before the shards are sampled.
	// A greater one divides that by its square, down to minCorrectionDelay unless a store is empty.
	correctionDelay    = time.Minute
	minCorrectionDelay = 10 * time.Second
	// Transfers correct many imbalances of the cost, so those shorten the delay less than one of the replicas.
	costImbalanceWeight = 0.75
	// minSurveyInterval lets the first load reach all its tables before it is sampled. It doubles with each
	// survey that left an imbalance, such as that of one hot row, up to maxBackoffExponent times.
	minSurveyInterval  = 1500 * time.Millisecond
	maxBackoffExponent = 5
	// A layout may copy copyBytesPerSecond to each store for each second that an imbalance has lasted, times
	// that imbalance up to maxBudgetFactor. So a burst moves only small ranges, and a correction never takes
	// much longer than the imbalance already has.
	copyBytesPerSecond = 16 << 20
	maxBudgetFactor    = 4
	// An imbalance is permanent after maxBudgetDuration, and has no budget then. That of an empty store is
	// permanent once no further store has been added for maxEmptyStoreDuration.
	maxBudgetDuration     = 10 * time.Minute
	maxEmptyStoreDuration = 30 * time.Second
	// A load that decides the layout must first have touched minSampledStoreLoad rows for each
	// store, of which about 50 are sampled.
	minSampledStoreLoad = 1600
	// Moves and merges wait for a slow store, so while there is one, only a severeImbalance is
	// corrected. That may be why the store is slow.
	severeImbalance = 3
	// Averages over less than minAverageDuration are too noisy to move leaders.
	minAverageDuration = 4 * time.Second
	// stallTimeout abandons a layout for which nothing can be planned, as when a target has
	// no space. It outlasts an election.
	stallTimeout = 10 * time.Second
)

// Config configures a Planner. All values are positive.
type Config struct {
	ReplicaCount int
	// SplitLoad is the most rows per second of one shard, even in a balanced cluster.
	SplitLoad float64
	// MergeDelay is how long a surplus of shards or of peers is left alone.
	MergeDelay time.Duration
}

// Planner plans the operations of one cluster. All its state can be lost: a new Planner
// continues from the shards as they are. It is deterministic, and not safe for concurrent use.
type Planner struct {
	config     Config
	loads      loadAverages
	capacities capacityEstimator
	storeLoads map[uint64]StoreLoad
	// memberIDs has the stores that were live or suspect in the last round.
	memberIDs []uint64
	// target is the layout in progress, or nil.
	target layout
	// isOverBudget means that target is not the best layout, so the imbalance continues.
	isOverBudget bool
	// targetLoad is the total load for which target was made.
	targetLoad float64
	// These are the last times at which an operation was running, the shards were sampled, the
	// stores were balanced, and there was no surplus of shards or peers.
	activeTime, surveyTime, balancedTime, compactTime time.Time
	// restartTime is when the averages of the loads last started anew.
	restartTime time.Time
	// attemptCount counts the surveys since the stores were last balanced.
	attemptCount int
	// forecast is nil unless its layout is due or in progress. It is dropped at forecastDeadline.
	forecast         *Sample
	forecastDeadline time.Time
}

// NewPlanner returns a Planner that has seen no load yet.
func NewPlanner(config Config) *Planner {
	return &Planner{config: config, capacities: capacityEstimator{}}
}

// Plan returns the operations to start now, most urgent first. It expects about two calls
// a second. shards is in key order, and running lists the operations that have been started
// and have not ended. If survey is not nil, the caller should pass it to SetLayout before
// the next call.
//
// Plan returns at most one operation per shard, and none for a shard that is Busy, is named
// by running or lacks a quorum. It never gives a replica or a leader to a store that is not
// live. It does not modify its arguments.
func (p *Planner) Plan(now time.Time, stores []Store, shards []Shard, running []Operation) ([]Operation, *Survey) {
	shards = slices.Clone(shards)
	r := newRound(stores, shards, running, p.config.ReplicaCount)
	if len(r.liveStores) == 0 {
		return nil, nil
	}
	isRunning := func(kind Kind) bool {
		return slices.ContainsFunc(running, func(operation Operation) bool { return operation.Kind == kind })
	}
	p.capacities.update(r, stores, p.target == nil && !isRunning(MoveReplica))
	isNewLoad := p.loads.update(shards, r.isBusy)
	// While a layout is in progress, shards have no load or are new, so the averages understate it.
	isNewLoad = isNewLoad && (p.target == nil || sumLoads(shards) > newLoadFactor*newLoadFactor*p.targetLoad)
	// A layout and its backoff belong to the stores and the load for which it was made.
	if memberIDs := listMemberIDs(stores); isNewLoad || !slices.Equal(memberIDs, p.memberIDs) {
		p.memberIDs, p.target, p.attemptCount = memberIDs, nil, 0
		p.balancedTime, p.compactTime = now, now
	}
	if isNewLoad {
		p.capacities.restartCores()
		p.restartTime = now
	}
	if p.target == nil && now.After(p.forecastDeadline) {
		p.forecast = nil
	}
	isReached := r.planOperations(p.target)
	isActive := len(running)+len(r.operations) > 0
	if isActive {
		p.activeTime = now
	}
	var survey *Survey
	switch {
	case p.target != nil:
		if !isActive && (isReached || now.Sub(p.activeTime) >= stallTimeout) {
			p.endLayout(now)
		}
	case !isActive && r.isSettled() && p.forecast != nil:
		p.setForecastLayout(now, r)
	case !isActive && r.isSettled():
		survey = p.checkBalance(now, r)
	case slices.ContainsFunc(r.stores, func(store storeView) bool { return store.isSuspectVoter() }):
		// An outage is no part of the time for which an imbalance has lasted.
		p.balancedTime, p.compactTime = now, now
	}
	// Transfers run in waves, since a survey waits until no operation runs.
	isLayoutDue := p.target != nil || p.forecast != nil || survey != nil
	if !isLayoutDue && !isRunning(TransferLeader) && now.Sub(p.restartTime) >= minAverageDuration {
		r.planLeaderBalance(true)
	}
	return r.operations, survey
}

func (p *Planner) endLayout(now time.Time) {
	p.target, p.forecast, p.compactTime = nil, nil, now
	if p.activeTime.After(p.surveyTime) {
		// The averages cover different periods, in which the operations disturbed the load.
		p.loads.restart()
		p.restartTime = now
	}
	if !p.isOverBudget {
		p.balancedTime = now
	}
}

// ListStoreLoads returns the loads of the live stores by store ID, as they were when no operation last ran.
// The map is never modified.
func (p *Planner) ListStoreLoads() map[uint64]StoreLoad { return p.storeLoads }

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
func (p *Planner) checkBalance(now time.Time, r *round) *Survey {
	s := newSurvey(r, p.config)
	p.storeLoads = s.listStoreLoads()
	replicaImbalance, costImbalance := s.computeReplicaImbalance(), s.computeCostImbalance(p.storeLoads)
	imbalance := max(replicaImbalance, costImbalance)
	hasSlowStore := slices.ContainsFunc(r.stores, func(store storeView) bool {
		return (store.isSlow || store.isBalancingSuspended) && store.replicaCount > 0
	})
	isDegraded := hasSlowStore && replicaImbalance < severeImbalance && !s.needsSingleMoves()
	if imbalance <= 1 || isDegraded {
		p.balancedTime, p.attemptCount = now, 0
	}
	if isDegraded || (!s.hasSurplusShards() && !s.hasSurplusPeers()) {
		p.compactTime = now
	}
	duration, isSurplusDue := now.Sub(p.balancedTime), now.Sub(p.compactTime) >= p.config.MergeDelay
	interval := minSurveyInterval << min(p.attemptCount, maxBackoffExponent)
	delay := s.computeDelay(max(replicaImbalance, costImbalanceWeight*costImbalance))
	if !isSurplusDue && (min(duration, now.Sub(p.surveyTime)) < interval || duration < delay) {
		return nil
	}
	s.copyBudget = copyBytesPerSecond * duration.Seconds() * min(imbalance, maxBudgetFactor)
	if isSurplusDue || duration >= maxBudgetDuration || (s.hasEmptyStore && duration >= maxEmptyStoreDuration) {
		s.copyBudget = math.Inf(1)
	}
	// Large stores have many copysets from single moves, which are too costly to regroup for a mere imbalance.
	s.regroupsStores = isSurplusDue || (replicaImbalance > 1 && (s.hasEmptyStore || !s.hasLargeStores))
	s.Cause = fmt.Sprintf("replica imbalance %.1f, CPU imbalance %.1f, surplus of shards or peers %t",
		replicaImbalance, costImbalance, isSurplusDue)
	p.activeTime, p.surveyTime, p.compactTime = now, now, now
	p.attemptCount++
	return s
}

// computeDelay returns how long imbalance must last before the shards are sampled.
func (s *Survey) computeDelay(imbalance float64) time.Duration {
	seconds := correctionDelay.Seconds() / math.Pow(max(imbalance, 1), 2)
	if !s.hasEmptyStore {
		seconds = max(seconds, minCorrectionDelay.Seconds())
	}
	if weights := s.normalize(s.total); weights[dimensionLoad] > weights.computeSum()/2 {
		seconds = max(seconds, minSampledStoreLoad*float64(len(s.liveStores))/s.total[dimensionLoad])
	}
	return time.Duration(seconds * float64(time.Second))
}

// SetLayout computes the layout toward which the next calls of Plan work, and returns its
// number of shards. samples has one element for each shard of the call that returned survey.
func (p *Planner) SetLayout(survey *Survey, samples []Sample) (shardCount int) {
	p.target, p.isOverBudget = survey.chooseLayout(survey.listSegments(samples))
	p.targetLoad = survey.total[dimensionLoad]
	if p.isOverBudget {
		survey.Cause += "; a full correction would copy too much yet"
	}
	return len(p.target)
}
