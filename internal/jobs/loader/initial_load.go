package loader

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	// InitialLoadConcurrency is the default number of requests with pages in flight. A shard builds
	// each file from the requests that wait for it, so fewer make smaller files.
	InitialLoadConcurrency = 256
	// requestsPerDerivation is how many of those a batch of views counts as.
	requestsPerDerivation = 6
)

// InitialLoad takes one partition through the stages of an initial load.
type InitialLoad struct {
	Gateway     Gateway
	Partition   client.Partition
	Concurrency int
	// SendInput imports all pages of the partition, and returns a non-empty ID of that input. It is
	// not called if an earlier run has done so.
	SendInput func(context.Context) (inputID string, err error)
	// GetInputCheckpoint, unless nil, returns a token that covers the pages of SendInput, or zero.
	GetInputCheckpoint func() client.Token

	// status is the last one, and the counts are those since.
	status                atomic.Pointer[api.LoadStatus]
	rangeCount, pageCount atomic.Int64
}

// Run returns once the index serves. The InputID of the result is from SendInput, in this run or an earlier one.
func (l *InitialLoad) Run(ctx context.Context) (*api.LoadStatus, error) {
	backoff := rpc.Backoff{Initial: 50 * time.Millisecond, Max: time.Second}
	var attempt api.ImportAttempt
	for inputID := ""; ; {
		status, err := callGateway(api.WithImportAttempt(ctx, attempt), l.Gateway, func(ctx context.Context) (*api.LoadStatus, error) {
			return l.Gateway.AdvanceInitialLoad(ctx, l.Partition, inputID)
		})
		if err != nil {
			return nil, err
		}
		inputID = cmp.Or(inputID, status.InputID)
		status.InputID = inputID
		attempt = cmp.Or(status.Attempt, attempt)
		ctx := api.WithImportAttempt(ctx, attempt)
		l.status.Store(status)
		switch status.Stage {
		case api.LoadStageComplete:
			return status, nil
		case api.LoadStageInput:
			if inputID, err = l.SendInput(ctx); l.GetInputCheckpoint != nil && attempt.Timestamp != 0 {
				attempt.Checkpoint = cmp.Or(l.GetInputCheckpoint(), attempt.Checkpoint)
			}
			backoff.ResetDelay()
		case api.LoadStageViews:
			err = l.deriveRanges(ctx, status.Cursors)
			backoff.ResetDelay()
		default:
			err = backoff.Wait(ctx)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (l *InitialLoad) deriveRanges(ctx context.Context, cursors []api.LoadCursor) error {
	l.rangeCount.Store(0)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(l.Concurrency/requestsPerDerivation, 1))
	// Neighboring ranges are in one shard.
	for _, index := range rand.Perm(len(cursors)) {
		group.Go(func() error { return l.deriveRange(ctx, &cursors[index]) })
	}
	return group.Wait()
}

func (l *InitialLoad) deriveRange(ctx context.Context, cursor *api.LoadCursor) error {
	for cursor != nil {
		response, err := callGateway(ctx, l.Gateway, func(ctx context.Context) (*api.DerivationResponse, error) {
			return l.Gateway.DeriveViews(ctx, l.Partition, cursor)
		})
		if err != nil {
			return err
		}
		cursor = response.NextCursor
		l.pageCount.Add(int64(response.PageCount))
	}
	l.rangeCount.Add(1)
	return nil
}

// DescribeProgress may be called during Run. It returns "" during SendInput.
func (l *InitialLoad) DescribeProgress() string {
	switch status := l.status.Load(); {
	case status == nil:
		return "closing the shards"
	case status.Stage == api.LoadStageViews:
		completeCount := status.RangeCount - len(status.Cursors) + int(l.rangeCount.Load())
		return fmt.Sprintf("deriving the views: %d of %d ranges, %s pages", completeCount, status.RangeCount, humanize.Comma(l.pageCount.Load()))
	case len(status.AwaitedPartitions) == 1:
		return fmt.Sprintf("waiting for partition %s", status.AwaitedPartitions[0])
	case len(status.AwaitedPartitions) > 1:
		return fmt.Sprintf("waiting for partition %s and %d more", status.AwaitedPartitions[0], len(status.AwaitedPartitions)-1)
	default:
		return ""
	}
}
