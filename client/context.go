package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

type (
	pinPurposeKey     struct{}
	batchReadLimitKey struct{}
)

// WithBatchReadLimit returns a context in which a BatchGet fails with ErrTooLarge once it has
// received more than maxBytes of values. It cannot raise MaxBatchReadBytes.
func WithBatchReadLimit(ctx context.Context, maxBytes int64) context.Context {
	return context.WithValue(ctx, batchReadLimitKey{}, maxBytes)
}

func getMaxBatchReadBytes(ctx context.Context) int64 {
	if maxBytes, exists := ctx.Value(batchReadLimitKey{}).(int64); exists {
		return min(maxBytes, MaxBatchReadBytes)
	}
	return MaxBatchReadBytes
}

// WithPinPurpose returns a context whose pins appear in Status.Pins under purpose.
func WithPinPurpose(ctx context.Context, purpose string) context.Context {
	return context.WithValue(ctx, pinPurposeKey{}, purpose)
}

// describePinHolder names the process, and the purpose of ctx if it has one.
func describePinHolder(ctx context.Context) string {
	if purpose, exists := ctx.Value(pinPurposeKey{}).(string); exists {
		return fmt.Sprintf("%.200s, in %s", purpose, describeProcess())
	}
	return describeProcess()
}

var describeProcess = sync.OnceValue(func() string {
	hostname, _ := os.Hostname()
	return fmt.Sprintf("%s (process %d on %s)", filepath.Base(os.Args[0]), os.Getpid(), hostname)
})
