package observer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
)

const (
	// gatherTimeout is how long a round waits for half of its claims.
	gatherTimeout = 500 * time.Millisecond
	// maxRoundBatchCount bounds the rows and cells that one round claims.
	maxRoundBatchCount = 2 * maxBatchesPerWorker
	// maxPolledRowCount bounds the rows of an idle store's claim, which come without cells. The round that
	// follows it immediately claims the others.
	maxPolledRowCount = 16
	// claimRetryDelay separates the claims from a store that does not answer.
	claimRetryDelay = 100 * time.Millisecond
)

// gatherer claims one observer's rows from the assigned stores in rounds, and runs
// the rows of all of them in shared transactions.
type gatherer struct {
	batchRunner
	tasks sync.WaitGroup
	// signal wakes gatherBatches after an answer or a change of the assignment.
	signal chan struct{}
	// surgeSignal wakes followAssignment.
	surgeSignal chan struct{}

	mutex   sync.Mutex
	sources map[workerclient.StoreID]*source
	// claims wait for the next batch. The current round waits for the stores in awaited.
	claims  []*storeClaim
	awaited map[*source]struct{}
	// lateClaims have missed their rounds, and wait for their transaction.
	lateClaims map[*workerclient.Round][]*storeClaim
	// lastRoundTime is when the last round with rows had gathered them.
	lastRoundTime time.Time
	// unclaimedShare is the share of the notified rows that it has left in the stores.
	unclaimedShare float64
	// slotWaitStart is zero unless the gatherer is waiting for a slot or for its window.
	slotWaitStart time.Time
	slotWaitCount int
	// batchDuration is the moving mean of the time for which a batch holds its slot.
	batchDuration time.Duration
	// meanBatchRows is that of its rows.
	meanBatchRows float64
	// pollCount counts the requests in flight, also to stores that are no longer assigned.
	pollCount int
	// cancelCurrent ends the current call of gatherBatches, and all that it has begun.
	cancelCurrent func()
}

// storeClaim is a claim with the store that granted it.
type storeClaim struct {
	*workerclient.Claim
	source *source
	// reports has the calls of Report that are in progress.
	reports sync.WaitGroup
}

func newGatherer(w *worker, observer Observer) *gatherer {
	g := &gatherer{
		batchRunner: batchRunner{
			worker: w, observer: observer, metrics: newRunMetrics(observer.Name),
			maxBatchRows: cmp.Or(observer.MaxBatchRows, defaultMaxBatchRows),
		},
		signal:        make(chan struct{}, 1),
		surgeSignal:   make(chan struct{}, 1),
		awaited:       map[*source]struct{}{},
		cancelCurrent: func() {},
		lateClaims:    map[*workerclient.Round][]*storeClaim{},
	}
	g.flow.signal, g.resumeSignal = make(chan struct{}, 1), make(chan struct{}, 1)
	return g
}

// setStores replaces the assignment. A request to a store that is no longer assigned
// runs to its end: rows that it leases would otherwise wait for the claim to expire.
func (g *gatherer) setStores(storeIDs []workerclient.StoreID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	sources := make(map[workerclient.StoreID]*source, len(storeIDs))
	for _, storeID := range storeIDs {
		if sources[storeID] = g.sources[storeID]; sources[storeID] == nil {
			sources[storeID] = &source{storeID: storeID}
			queue.Signal(g.signal)
		}
	}
	if len(g.sources) == 0 {
		g.resetWindow()
	}
	g.sources = sources
}

// runRounds runs rounds until ctx ends. Their claims and transactions, which it
// waits for, go on until workContext ends or abandonWork is called.
func (g *gatherer) runRounds(ctx, workContext context.Context) {
	defer g.tasks.Wait()
	for ctx.Err() == nil {
		currentContext, cancelRounds := context.WithCancel(ctx)
		currentWorkContext, cancelWork := context.WithCancel(workContext)
		g.mutex.Lock()
		g.cancelCurrent = func() { cancelRounds(); cancelWork() }
		g.mutex.Unlock()
		g.gatherBatches(currentContext, currentWorkContext)
	}
}

// abandonWork cancels the runs in progress and stops renewing their claims, so that another worker gets the rows.
func (g *gatherer) abandonWork() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.cancelCurrent()
}

// gatherBatches is runRounds without the wait for the transactions.
func (g *gatherer) gatherBatches(ctx, workContext context.Context) {
	defer g.finishPolls(workContext)
	for ctx.Err() == nil {
		// Rows stay in the stores, where other workers can claim them, until their batch can start.
		if !g.awaitFreeBatch(ctx) {
			return
		}
		isPaced := g.awaitRound(ctx, workContext)
		round := g.beginRound(ctx)
		if round == nil {
			return
		}
		g.startRound(workContext, round, g.gatherClaims(ctx, workContext, round), isPaced)
	}
}

// beginRound returns nil if ctx ends. While it gets no timestamp, it lets the claims that
// have arrived expire, so that a worker which reaches the coordinators gets their rows.
func (g *gatherer) beginRound(ctx context.Context) *workerclient.Round {
	for ctx.Err() == nil {
		attemptContext, cancel := context.WithTimeout(ctx, beginRoundTimeout)
		startTime := time.Now()
		round, err := g.client.BeginRound(attemptContext)
		if cancel(); err == nil {
			g.flow.recordAllocation(time.Since(startTime))
			return round
		} else if rpc.Sleep(ctx, claimRetryDelay) != nil {
			break
		}
		g.mutex.Lock()
		for _, claim := range g.claims {
			claim.Finish()
		}
		g.claims = nil
		g.mutex.Unlock()
	}
	return nil
}

// beginRoundTimeout exceeds a failover of the coordinators, and the round trip of a slow link.
const beginRoundTimeout = 10 * time.Second

// awaitRound returns when a store may have rows and the next round is due, or when ctx
// ends. It reports whether that round follows another, and so is paced.
func (g *gatherer) awaitRound(ctx, workContext context.Context) (isPaced bool) {
	for !g.pollIdleSources(workContext) {
		select {
		case <-g.signal:
		case <-ctx.Done():
			return false
		}
	}
	if g.awaitInterval(ctx) {
		return true
	}
	delay, isPaced := g.getRoundDelay(time.Now())
	select {
	case <-time.After(delay):
	case <-g.resumeSignal:
	case <-ctx.Done():
	}
	return isPaced
}

// pollIdleSources keeps a request waiting in each store whose last claim was empty. It
// reports whether there are other stores, or claims to run.
func (g *gatherer) pollIdleSources(ctx context.Context) (hasWork bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, s := range g.sources {
		switch {
		case s.isPolling:
		case s.claimedCount > 0:
			hasWork = true
		default:
			maxRowCount := min((g.maxBatchRows-1)/len(g.sources)+1, maxPolledRowCount)
			g.startClaim(ctx, s, nil, func() (*workerclient.Claim, error) {
				return g.client.ClaimRows(ctx, s.storeID, g.observer.getSubscription(), maxRowCount)
			})
		}
	}
	return hasWork || len(g.claims) > 0
}

// finishPolls runs the rows that the requests in flight return, which would otherwise
// wait for their claims to expire.
func (g *gatherer) finishPolls(ctx context.Context) {
	for {
		g.mutex.Lock()
		claims, pollCount := g.claims, g.pollCount
		g.claims = nil
		g.mutex.Unlock()
		g.startRound(ctx, nil, claims, false)
		if pollCount == 0 {
			return
		}
		<-g.signal
	}
}

// gatherClaims claims from each store that had rows in the last round, and returns all
// claims that have arrived.
func (g *gatherer) gatherClaims(ctx, workContext context.Context, round *workerclient.Round) (claims []*storeClaim) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.startRoundClaims(workContext, round)
	g.awaitClaims(ctx, len(g.awaited)/2, gatherTimeout)
	g.awaitClaims(ctx, 0, g.getLateClaimTimeout())
	// A store that missed this round must not delay the next.
	clear(g.awaited)
	if claims, g.claims = g.claims, nil; len(claims) > 0 {
		g.lastRoundTime = time.Now()
		_, remainingCount := g.sumSources(g.lastRoundTime)
		rowCount := remainingCount
		for _, claim := range claims {
			rowCount += len(claim.Rows)
		}
		g.unclaimedShare = float64(remainingCount) / float64(rowCount)
		if g.hasSurge(g.lastRoundTime) {
			queue.Signal(g.surgeSignal)
		}
	}
	return claims
}

// awaitClaims returns once at most remainingCount stores are awaited, or after timeout. The caller holds the mutex.
func (g *gatherer) awaitClaims(ctx context.Context, remainingCount int, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for len(g.awaited) > remainingCount && ctx.Err() == nil {
		g.mutex.Unlock()
		select {
		case <-g.signal:
		case <-ctx.Done():
		}
		g.mutex.Lock()
	}
}

// startRoundClaims divides the batches that can start among the stores: two thirds by their
// demand, and one third evenly, since a store's rate varies. The caller holds the mutex.
func (g *gatherer) startRoundClaims(ctx context.Context, round *workerclient.Round) {
	batchCount := max(min(g.slots.countFree(), g.countFreeBatches(len(g.sources)), maxRoundBatchCount), 1)
	// Each store gets one row beyond its share.
	roundRowCount, totalDemand := max(g.getFullBatchRows()*batchCount-len(g.sources), 0), 0
	for _, claim := range g.claims {
		if !claim.IsRetry {
			roundRowCount = max(roundRowCount-len(claim.Rows), 0)
		}
	}
	for _, s := range g.sources {
		totalDemand += s.claimedCount + s.remainingCount
	}
	for _, s := range g.sources {
		if s.isPolling || s.claimedCount == 0 {
			continue
		}
		maxRowCount := (2*roundRowCount*(s.claimedCount+s.remainingCount)/totalDemand+roundRowCount/len(g.sources))/3 + 1
		if g.observer.GetRoundInterval != nil {
			// Most stores have none of the few rows.
			maxRowCount = g.maxBatchRows * max(g.slots.countFree(), 1)
		}
		g.awaited[s] = struct{}{}
		g.startClaim(ctx, s, round, func() (*workerclient.Claim, error) {
			return round.ClaimRows(ctx, s.storeID, g.observer.getSubscription(), maxRowCount, g.observer.listClaimedColumns())
		})
	}
}

// startClaim runs claimRows in the background. The caller holds the mutex.
func (g *gatherer) startClaim(ctx context.Context, s *source, round *workerclient.Round, claimRows func() (*workerclient.Claim, error)) {
	s.isPolling = true
	g.pollCount++
	g.tasks.Go(func() {
		startTime := time.Now()
		claim, err := claimRows()
		if err != nil {
			s.recordFailure()
			g.stopAwaiting(s)
			_ = rpc.Sleep(ctx, claimRetryDelay)
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		s.isPolling, s.claimedCount, s.remainingCount = false, 0, 0
		g.pollCount--
		_, isAwaited := g.awaited[s]
		delete(g.awaited, s)
		if claim != nil {
			s.recordClaim(claim, time.Now())
			g.logClaim(ctx, s, startTime)
			if received := (&storeClaim{Claim: claim, source: s}); round != nil && !isAwaited {
				g.addLateClaim(ctx, round, received)
			} else {
				g.claims = append(g.claims, received)
			}
		}
		queue.Signal(g.signal)
	})
}

func (g *gatherer) stopAwaiting(s *source) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.awaited, s)
	queue.Signal(g.signal)
}

// addLateClaim runs claim on the snapshot of its own round, since reading its cells again would slow its store
// further. It shares that transaction with the claims that follow within half a tick. The caller holds the mutex.
func (g *gatherer) addLateClaim(ctx context.Context, round *workerclient.Round, claim *storeClaim) {
	if g.lateClaims[round] = append(g.lateClaims[round], claim); len(g.lateClaims[round]) > 1 {
		return
	}
	g.tasks.Go(func() {
		_ = rpc.Sleep(ctx, g.client.GetSchedule().GetTick()/2)
		g.mutex.Lock()
		claims := g.lateClaims[round]
		delete(g.lateClaims, round)
		g.mutex.Unlock()
		g.startRound(ctx, round, claims, true)
	})
}

// startRound runs each claim of rows that have failed before apart from the others. round may be nil.
func (g *gatherer) startRound(ctx context.Context, round *workerclient.Round, claims []*storeClaim, isPaced bool) {
	var freshClaims []*storeClaim
	for _, claim := range claims {
		if claim.IsPaced = isPaced; claim.IsRetry {
			g.startBatches(ctx, nil, []*storeClaim{claim})
		} else {
			freshClaims = append(freshClaims, claim)
		}
	}
	g.startBatches(ctx, round, freshClaims)
}

// startBatches runs the rows of claims in equal batches, and returns once each has a slot.
// Rows that have changed since the snapshot of round need a later one, and with GetRoundInterval many have.
func (g *gatherer) startBatches(ctx context.Context, round *workerclient.Round, claims []*storeClaim) {
	var roundRows, laterRows []claimedRow
	for _, row := range mergeRows(claims) {
		if round != nil && row.Timestamp <= round.GetTimestamp() && g.observer.GetRoundInterval == nil {
			roundRows = append(roundRows, row)
		} else {
			laterRows = append(laterRows, row)
		}
	}
	var batches sync.WaitGroup
	g.startRuns(ctx, &batches, round, roundRows)
	g.startRuns(ctx, &batches, nil, laterRows)
	for _, claim := range claims {
		g.tasks.Go(func() {
			batches.Wait()
			claim.reports.Wait()
			claim.Finish()
		})
	}
}

// startRuns divides rows into batches, and adds a task to batches for each. round may be nil.
func (g *gatherer) startRuns(
	ctx context.Context, batches *sync.WaitGroup, round *workerclient.Round, rows []claimedRow,
) {
	if len(rows) == 0 {
		return
	}
	for _, batch := range g.divideRows(rows) {
		if !g.acquireSlot(ctx) {
			return
		}
		run := g.newRun(nil, batch)
		if round != nil {
			run.round = round.SplitRows(g.observer.Table, listRowNames(batch))
		}
		batches.Go(func() {
			defer g.slots.releaseSlot()
			defer g.recordBatch(time.Now(), len(batch))
			g.process(ctx, run)
		})
	}
}

func listRowNames(rows []claimedRow) []string {
	names := make([]string, len(rows))
	for index, row := range rows {
		names[index] = row.Row
	}
	return names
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
	defer g.beginSlotWait()()
	return g.slots.acquireSlot(ctx)
}

// awaitFreeBatch returns once the window has room for a batch and a slot is free, or false if ctx ends first.
func (g *gatherer) awaitFreeBatch(ctx context.Context) bool {
	defer g.beginSlotWait()()
	for g.countFreeBatches(g.countStores()) == 0 && ctx.Err() == nil {
		select {
		case <-g.flow.signal:
		case <-ctx.Done():
		}
	}
	if !g.slots.acquireSlot(ctx) {
		return false
	}
	g.slots.releaseSlot()
	return ctx.Err() == nil
}

func (g *gatherer) countStores() int {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.sources)
}
