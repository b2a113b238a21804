package memory

import "sync/atomic"

// Pool bounds the memory of concurrent operations that learn their size only while they run. Each
// charges an Account before it allocates. One account at a time may exceed the limit, so an operation
// of any size ends, and no two wait for each other. It is safe for concurrent use.
type Pool struct {
	limitBytes int64
	usedBytes  atomic.Int64
	// overLimitSlot is held by the account that exceeds the limit.
	overLimitSlot chan struct{}
}

// NewPool returns a pool whose accounts, except one, together have at most limitBytes.
func NewPool(limitBytes int64) *Pool {
	return &Pool{limitBytes: limitBytes, overLimitSlot: make(chan struct{}, 1)}
}

// IsOverLimit reports whether a charge beyond the limit would wait. It is false for a nil *Pool.
func (p *Pool) IsOverLimit() bool { return p != nil && len(p.overLimitSlot) > 0 }

// Account is the memory of one operation, which must not wait for another account of its pool. It is
// not safe for concurrent use. A nil *Account counts nothing.
type Account struct {
	Pool *Pool
	// byteCount is the sum of the charges, and pooledBytes the part that Pool counts.
	byteCount, pooledBytes int64
	isOverLimit            bool
}

// ChargeBytes waits until the operation may allocate byteCount more.
func (a *Account) ChargeBytes(byteCount int64) {
	if a == nil {
		return
	}
	if a.byteCount += byteCount; a.isOverLimit {
		return
	}
	if a.Pool.usedBytes.Add(byteCount) <= a.Pool.limitBytes {
		a.pooledBytes += byteCount
		return
	}
	a.Pool.usedBytes.Add(-byteCount)
	a.Pool.overLimitSlot <- struct{}{}
	a.isOverLimit = true
}

// ReleaseBytes undoes charges of byteCount.
func (a *Account) ReleaseBytes(byteCount int64) {
	if a == nil || byteCount == 0 {
		return
	}
	if a.byteCount -= byteCount; a.byteCount > a.pooledBytes {
		return
	}
	a.Pool.usedBytes.Add(a.byteCount - a.pooledBytes)
	if a.pooledBytes = a.byteCount; a.isOverLimit {
		a.isOverLimit = false
		<-a.Pool.overLimitSlot
	}
}

// GetBytes returns the sum of the charges that have not been released.
func (a *Account) GetBytes() int64 { return a.byteCount }

// Close releases all charges.
func (a *Account) Close() { a.ReleaseBytes(a.byteCount) }
