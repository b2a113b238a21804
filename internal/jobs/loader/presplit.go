package loader

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
)

const (
	// MinPresplitBytes of input take about as long to ingest as the splits and moves of a presplit.
	MinPresplitBytes = 256 << 20
	// sampleBytesPerStore are about 150 pages, which place a store's share of the rows to within 10%.
	sampleBytesPerStore  = 1 << 20
	minSampleBytes       = 16 << 20
	presplitPollInterval = 250 * time.Millisecond
	// presplitTimeout starts the load even if the shards have not reached their stores.
	presplitTimeout = 5 * time.Minute
)

// Presplit has an empty cluster split and place its shards for a load, and waits for that. It returns at
// once if the cluster is in use. readSample returns JSON lines of at most maxBytes, from all over the input.
func Presplit(ctx context.Context, gateway Gateway, readSample func(ctx context.Context, maxBytes int) []byte) error {
	ctx, cancel := context.WithTimeout(ctx, presplitTimeout)
	defer cancel()
	var sample []byte
	status, err := callGateway(ctx, gateway, func(ctx context.Context) (*api.PresplitStatus, error) {
		// Before a retry, another partition may have sent its sample.
		status, err := gateway.GetPresplitStatus(ctx)
		if err != nil || status.StoreCount == 0 {
			return status, err
		}
		if sample == nil {
			sample = readSample(ctx, min(max(status.StoreCount*sampleBytesPerStore, minSampleBytes), api.MaxSampleBytes))
		}
		return gateway.SendPresplitSample(ctx, sample)
	})
	for err == nil && status.IsInProgress {
		if err = rpc.Sleep(ctx, presplitPollInterval); err == nil {
			status, err = callGateway(ctx, gateway, gateway.GetPresplitStatus)
		}
	}
	return err
}
