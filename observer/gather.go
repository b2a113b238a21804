package observer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// gatherTimeout is how long a round waits for a store that had rows in the last
	// one. Rows that arrive later join the next round.
	gatherTimeout = 25 * time.Millisecond
	// claimRetryDelay separates the claims from a store that does not answer.
	claimRetryDelay = 100 * time.Millisecond
)

// gatherer claims one observer's rows from the assigned stores in rounds, and runs
// the rows of all of them in shared transactions.
type gatherer struct {
	batchRunner
	maxBatchRows int
	tasks        sync.WaitGroup
	// signal wakes gatherBatches after an answer or a change of the assignment.
	signal chan struct{}

	mutex   sync.Mutex
	sources map[client.StoreID]*source
	// claims wait for the next batch. The current round waits for the stores in awaited.
	claims  []*storeClaim
	awaited map[*source]struct{}
	pacer   pacer
	// pollCount counts the requests in flight, also to stores that are no longer assigned.
	pollCount int
}

// storeClaim is a claim with the store that granted it.
type storeClaim struct {
	*client.Claim
	source *source
}

func newGatherer(w *worker, observer Observer) *gatherer {
	return &gatherer{
		batchRunner:  batchRunner{worker: w, observer: observer, metrics: newRunMetrics(observer.Name)},
		maxBatchRows: cmp.Or(observer.MaxBatchRows, defaultMaxBatchRows),
		signal:       make(chan struct{}, 1),
		awaited:      map[*source]struct{}{},
	}
}

// setStores replaces the assignment. A request to a store that is no longer assigned
// runs to its end: rows that it leases would otherwise wait for the claim to expire.
func (g *gatherer) setStores(storeIDs []client.StoreID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sources := make(map[client.StoreID]*source, len(storeIDs))
	for _, storeID := range storeIDs {
		if sources[storeID] = g.sources[storeID]; sources[storeID] == nil {
			sources[storeID] = &source{storeID: storeID}
			queue.Signal(g.signal)
		}
	}
	g.sources = sources
}

// gatherBatches runs rounds until ctx ends. Their claims and transactions, which it
// waits for, go on until workContext ends.
func (g *gatherer) gatherBatches(ctx, workContext context.Context) {
	defer g.tasks.Wait()
	defer g.finishPolls(workContext)
	for {
		// Rows stay in the stores, where other workers can claim them, until a slot is free.
		if !g.acquireSlot(ctx) {
			return
		}
		<-g.slots
		claims := g.gatherClaims(ctx, workContext)
		startTime := time.Now()
		g.startRound(workContext, claims)
		if rpc.Sleep(ctx, g.getRoundInterval(startTime)-time.Since(startTime)) != nil {
			return
		}
	}
}

// finishPolls runs the rows that the requests in flight return, which would otherwise
// wait for their claims to expire.
func (g *gatherer) finishPolls(ctx context.Context) {
	for {
		g.mutex.Lock()
		claims, pollCount := g.claims, g.pollCount
		g.claims = nil
		g.mutex.Unlock()
		g.startRound(ctx, claims)
		if pollCount == 0 {
			return
		}
		<-g.signal
	}
}

// startRound runs each claim of rows that have failed before apart from the others.
func (g *gatherer) startRound(ctx context.Context, claims []*storeClaim) {
	var freshClaims []*storeClaim
	for _, claim := range claims {
		if claim.IsRetry {
			g.startBatches(ctx, []*storeClaim{claim})
		} else {
			freshClaims = append(freshClaims, claim)
		}
	}
	g.startBatches(ctx, freshClaims)
}

// gatherClaims returns at least one claim, unless ctx ends.
func (g *gatherer) gatherClaims(ctx, workContext context.Context) (claims []*storeClaim) {
	timer := time.NewTimer(gatherTimeout)
	defer timer.Stop()
	defer g.stopAwaiting()
	for isOverdue, isFirst := false, true; ; isFirst = false {
		g.mutex.Lock()
		// After the first pass, only a round without rows renews the polls that have ended.
		if isFirst || len(g.claims) == 0 {
			g.startClaims(workContext)
		}
		if isOverdue || len(g.awaited) == 0 {
			claims, g.claims = g.claims, nil
		}
		g.mutex.Unlock()
		if len(claims) > 0 {
			return claims
		}
		select {
		case <-g.signal:
		case <-timer.C:
			isOverdue = true
		case <-ctx.Done():
			return nil
		}
	}
}

// stopAwaiting keeps a store that missed this round from delaying the next.
func (g *gatherer) stopAwaiting() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.awaited)
}

// startClaims polls each store that has no request in flight. The caller holds the mutex.
func (g *gatherer) startClaims(ctx context.Context) {
	var totalDemand int
	for _, s := range g.sources {
		totalDemand += s.claimedCount + s.remainingCount
	}
	for _, s := range g.sources {
		if s.isPolling {
			continue
		}
		// Twice a store's share of a batch leaves room for its rate to vary, and bounds
		// a round at about three batches however large the backlog is.
		limit := 2*g.maxBatchRows*(s.claimedCount+s.remainingCount)/max(totalDemand, 1) + g.maxBatchRows/len(g.sources) + 1
		s.isPolling = true
		if s.claimedCount > 0 {
			g.awaited[s] = struct{}{}
		}
		g.pollCount++
		g.tasks.Go(func() { g.claimRows(ctx, s, min(limit, g.maxBatchRows)) })
	}
}

func (g *gatherer) claimRows(ctx context.Context, s *source, maxRowCount int) {
	claim, err := g.client.ClaimRows(ctx, s.storeID, g.observer.getSubscription(), maxRowCount)
	if err != nil {
		s.recordFailure()
		_ = rpc.Sleep(ctx, claimRetryDelay)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s.isPolling, s.claimedCount, s.remainingCount = false, 0, 0
	g.pollCount--
	delete(g.awaited, s)
	if claim != nil {
		s.recordClaim(claim, time.Now())
		g.claims = append(g.claims, &storeClaim{claim, s})
	}
	queue.Signal(g.signal)
}

// startBatches runs the rows of claims in as few equal batches as maxBatchRows
// allows, and returns once each has a slot.
func (g *gatherer) startBatches(ctx context.Context, claims []*storeClaim) {
	rows := mergeRows(claims)
	if len(rows) == 0 {
		return
	}
	var batches sync.WaitGroup
	batchCount := (len(rows)-1)/g.maxBatchRows + 1
	for batch := range slices.Chunk(rows, (len(rows)-1)/batchCount+1) {
		if !g.acquireSlot(ctx) {
			break
		}
		batches.Go(func() {
			defer func() { <-g.slots }()
			startTime := time.Now()
			g.process(ctx, batch)
			if !claims[0].IsRetry {
				g.recordDuration(time.Since(startTime))
			}
		})
	}
	g.tasks.Go(func() {
		batches.Wait()
		for _, claim := range claims {
			claim.Finish()
		}
	})
}

// mergeRows returns the rows in ascending order. A row that two leaders of its
// shard have leased out appears once, with its newer timestamp.
func mergeRows(claims []*storeClaim) (rows []claimedRow) {
	for _, claim := range claims {
		for _, row := range claim.Rows {
			rows = append(rows, claimedRow{row, claim})
		}
	}
	// Reversed and sorted stably, the later of two claims comes first.
	slices.Reverse(rows)
	slices.SortStableFunc(rows, func(first, second claimedRow) int {
		return cmp.Or(cmp.Compare(first.Row, second.Row), cmp.Compare(second.Timestamp, first.Timestamp))
	})
	return slices.CompactFunc(rows, func(first, second claimedRow) bool { return first.Row == second.Row })
}

// acquireSlot returns false if ctx ends first.
func (g *gatherer) acquireSlot(ctx context.Context) bool {
	g.setSlotWaitStart(time.Now())
	defer g.setSlotWaitStart(time.Time{})
	select {
	case g.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
