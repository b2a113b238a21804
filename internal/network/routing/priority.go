package routing

import "context"

type indexingKey struct{}

// WithIndexingPriority returns a context whose gets set pb.ReadRequest.IsIndexing.
func WithIndexingPriority(ctx context.Context) context.Context {
	return context.WithValue(ctx, indexingKey{}, true)
}

// HasIndexingPriority reports whether ctx derives from a result of WithIndexingPriority.
func HasIndexingPriority(ctx context.Context) bool { return ctx.Value(indexingKey{}) != nil }
