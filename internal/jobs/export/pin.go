package export

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

// Each request for a segment extends the pin of its snapshot by at least a minute.
const (
	pinRenewalInterval = 5 * time.Second
	pinRenewalTimeout  = 10 * time.Second
)

// startPinRenewal keeps the snapshot of a staged export pinned until stop returns.
func (j *Job) startPinRenewal(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for rpc.Sleep(ctx, pinRenewalInterval) == nil {
			_ = j.renewPin(ctx) // The renewal at the end of the export reports a lost snapshot.
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// renewPin requests an empty segment at the snapshot of the export.
func (j *Job) renewPin(ctx context.Context) error {
	plan := j.checkpoint.Load().Plan
	ctx, cancel := context.WithTimeout(api.WithIndexID(ctx, plan.IndexID), pinRenewalTimeout)
	defer cancel()
	if len(plan.Files) == 0 {
		return nil
	}
	return j.Retry(ctx, func(ctx context.Context) error {
		segment := api.Segment{Range: api.EmptySegmentRange}
		stream, err := j.Gateway.OpenSegment(ctx, plan.Files[0].Name, segment, plan.Token, j.Options.Filter)
		if err != nil {
			return err
		}
		defer stream.Close()
		_, err = io.Copy(io.Discard, stream)
		return err
	})
}
