package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
)

type (
	diskReserveKey      struct{}
	drainedObserversKey struct{}
	pinPurposeKey       struct{}
	batchReadLimitKey   struct{}
)

// WithDiskReserve returns a context whose commits may use the stores' disk reserve, and so
// succeed for a while after others fail with ErrDiskFull. It is for writes that free space.
// Observers, and transactions that only delete, have it implicitly.
func WithDiskReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, diskReserveKey{}, true)
}

func usesDiskReserve(ctx context.Context) bool { return ctx.Value(diskReserveKey{}) != nil }

// WithDrainedObservers returns a context whose transactions are exempt from the backlog
// limits of the observers with names. It is for transactions without which those backlogs
// cannot shrink. The runs of an observer have it implicitly.
func WithDrainedObservers(ctx context.Context, names ...string) context.Context {
	return context.WithValue(ctx, drainedObserversKey{}, names)
}

func getDrainedObservers(ctx context.Context) []string {
	names, _ := ctx.Value(drainedObserversKey{}).([]string)
	return names
}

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
