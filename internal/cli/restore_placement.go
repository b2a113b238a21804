package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/rpc"
)

const (
	// minPlacedBackupBytes take about as long to restore as the wait for the placement.
	minPlacedBackupBytes = 256 << 20
	// splitReceiptPrefix precedes the partition that has split its shards.
	splitReceiptPrefix    = "split/"
	placementPollInterval = 500 * time.Millisecond
	// The wait ends once no shard has changed for placementQuietTime. While a partition has not split
	// its shards, splitQuietTime applies: it may still check its files, or run only after this one.
	placementQuietTime, splitQuietTime = 3 * time.Second, 15 * time.Second
	placementTimeout                   = 2 * time.Minute
)

// waitForPlacement lets the coordinators spread the shards of all partitions while those are nearly
// empty. Otherwise a few stores would get all chunks, and then copy them to the others.
func (r *restoreRun) waitForPlacement(ctx context.Context, progress *api.RestoreProgress) error {
	partition := r.reader.Partition
	receiptName := splitReceiptPrefix + partition.String()
	if _, hasWaited := progress.Receipts[receiptName]; hasWaited {
		return nil
	}
	if err := r.addReceipt(ctx, receiptName, ""); err != nil || r.reader.CountBytes()*int64(partition.GetCount()) < minPlacedBackupBytes {
		return err
	}
	defer r.connection.stderr.showElapsed("placing shards")()
	return waitUntilPlaced(ctx, partition.GetCount(), func(ctx context.Context) (placementState, error) {
		progress, err := r.getProgress(ctx)
		if err != nil {
			return placementState{}, err
		}
		status, err := callGateway(ctx, r.connection, r.connection.gateway.GetStatus)
		if err != nil {
			return placementState{}, err
		}
		return newPlacementState(progress, status), nil
	})
}

// placementState changes with each split, move and transfer.
type placementState struct {
	splitPartitionCount int
	shards              string
}

func newPlacementState(progress *api.RestoreProgress, status *api.StatusResponse) (state placementState) {
	for name := range progress.Receipts {
		if strings.HasPrefix(name, splitReceiptPrefix) {
			state.splitPartitionCount++
		}
	}
	var shards []byte
	if status.Cluster != nil {
		for _, shard := range status.Cluster.Shards {
			shards = fmt.Appendln(shards, shard.ID, shard.Leader, shard.Replicas, shard.Learners)
		}
	}
	state.shards = string(shards)
	return state
}

// waitUntilPlaced returns nil also after placementTimeout.
func waitUntilPlaced(ctx context.Context, partitionCount int, readState func(context.Context) (placementState, error)) error {
	var previous placementState
	for startTime, changeTime := time.Now(), time.Now(); time.Since(startTime) < placementTimeout; {
		state, err := readState(ctx)
		if err != nil {
			return err
		}
		if state != previous {
			previous, changeTime = state, time.Now()
		}
		quietTime := placementQuietTime
		if state.splitPartitionCount < partitionCount {
			quietTime = splitQuietTime
		}
		if time.Since(changeTime) >= quietTime {
			break
		}
		if err := rpc.Sleep(ctx, placementPollInterval); err != nil {
			return err
		}
	}
	return nil
}
