package gateway

// concurrencyLimit refuses requests of one kind past a fixed number.
type concurrencyLimit struct {
	kind  string
	limit int64
	slots *sharedSemaphore
	// memoryBytes is what each request reserves.
	memoryBytes int64
	// needsHeadroom admits a request only if its token could also reserve memory for queries and feeds.
	needsHeadroom bool
	// waiting, if not nil, applies instead to requests that have indexed_through or call
	// moveToWaitingLimit, so that a stalled index does not let them take every slot.
	waiting *concurrencyLimit
}

func newConcurrencyLimit(kind string, limit int64) *concurrencyLimit {
	return &concurrencyLimit{kind: kind, limit: limit, slots: newSharedSemaphore(limit)}
}

// newBufferingLimit is newConcurrencyLimit for requests that each buffer about memoryBytes.
func newBufferingLimit(kind string, limit, memoryBytes int64) *concurrencyLimit {
	buffering := newConcurrencyLimit(kind, limit)
	buffering.memoryBytes = memoryBytes
	return buffering
}

// moveToWaitingLimit frees the slot of a request that has done its work, unless too many are waiting.
func (r *request) moveToWaitingLimit() {
	if limit := r.heldLimit; limit != nil && limit.waiting != nil && limit.waiting.slots.getShare(r).TryAcquire(1) {
		limit.slots.getShare(r).Release(1)
		r.heldLimit = limit.waiting
	}
}
