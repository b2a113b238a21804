package cli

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
	exportPinRenewalInterval = 5 * time.Second
	exportPinRenewalTimeout  = 10 * time.Second
	// emptySegmentRange starts and ends at the same row.
	emptySegmentRange = "AA.AA"
)

// startPinRenewal keeps the snapshot of a staged export pinned until stop returns.
func (r *exportRun) startPinRenewal(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for rpc.Sleep(ctx, exportPinRenewalInterval) == nil {
			_ = r.renewPin(ctx) // The renewal at the end of the export reports a lost snapshot.
		}
	})
	return func() {
		cancel()
		renewal.Wait()
	}
}

// renewPin requests an empty segment at the snapshot of the export.
func (r *exportRun) renewPin(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(api.WithIndexID(ctx, r.checkpoint.IndexID), exportPinRenewalTimeout)
	defer cancel()
	plan := r.checkpoint.Plan
	if len(plan.Files) == 0 {
		return nil
	}
	return r.connection.sendRequest(ctx, func(ctx context.Context) error {
		stream, err := r.connection.gateway.OpenSegment(ctx, plan.Files[0].Name, api.Segment{Range: emptySegmentRange}, plan.Token, r.options.Filter)
		if err != nil {
			return err
		}
		defer stream.Close()
		_, err = io.Copy(io.Discard, stream)
		return err
	})
}
