package client

import "context"

// WriteOptions selects how the stores admit and schedule a write. The zero value is an ordinary write.
type WriteOptions struct {
	// UsesDiskReserve lets the write use the stores' disk reserve, and so succeed for a while after
	// others fail with ErrDiskFull. It is for writes that free space. Observers, and transactions
	// that only delete, have it implicitly.
	UsesDiskReserve bool
	// DrainedObservers exempts a transaction from the backlog limits of these observers. It is for
	// transactions without which those backlogs cannot shrink. The runs of an observer have it
	// implicitly.
	DrainedObservers []string
	// IsBulk makes SetIfNewer use only the capacity of observers that other writes leave. A value
	// that has waited a second for that fails with ErrOverloaded.
	IsBulk bool
	// IsPaced lets a store hold the write until its next tick, so that it shares a log entry and
	// an fsync with others. It trades latency for CPU. On a cluster of more than eight stores, a
	// transaction on 64 or more shards is always paced, and so is a SetIfNewer on 8 or more.
	IsPaced bool
}

type (
	diskReserveKey  struct{}
	bulkPriorityKey struct{}
)

// WithDiskReserve returns a context that sets WriteOptions.UsesDiskReserve for all its writes.
func WithDiskReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, diskReserveKey{}, true)
}

// WithBulkPriority returns a context that sets WriteOptions.IsBulk for all its writes.
func WithBulkPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, bulkPriorityKey{}, true)
}

func (o WriteOptions) addContextOptions(ctx context.Context) WriteOptions {
	o.UsesDiskReserve = o.UsesDiskReserve || ctx.Value(diskReserveKey{}) != nil
	o.IsBulk = o.IsBulk || ctx.Value(bulkPriorityKey{}) != nil
	return o
}
