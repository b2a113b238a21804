package workerclient

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// StoreID identifies a store for the life of its disk.
type StoreID uint64

// StoreLoad is what a worker has measured of one store.
type StoreLoad struct {
	StoreID StoreID
	// Load is the share of one worker that the store's rows need.
	Load float64
	// Backlog is the further share that would drain its waiting rows in time.
	Backlog float64
	// IsFailing reports that the worker cannot claim or commit the store's rows.
	IsFailing bool
}

// WorkerReport describes a worker's part in one observer.
type WorkerReport struct {
	// WorkerID is random. Name is for status.
	WorkerID       uint64
	Name, Observer string
	HostName       string
	// Stores has the stores of the last assignment.
	Stores           []StoreLoad
	RepeatedRowCount uint64
	// Throughput is the rate of claimed rows, as a multiple of the rate that fills the worker's rounds.
	Throughput float64
	// IsBacklogged reports that rows are waiting for the worker, or that it has no slot with which to find out.
	IsBacklogged bool
	// IsStarved reports that the worker has had almost no CPU since its previous report.
	IsStarved bool
	// IsLeaving releases the stores immediately.
	IsLeaving bool
}

// Assignment only avoids small batches: any worker may claim from any store.
type Assignment struct {
	// StoreIDs has the stores from which the worker is to claim rows. It is empty for one that stands by.
	StoreIDs []StoreID
	// Delay is the time after which it must call again to keep them.
	Delay time.Duration
	// IsExcluded reports that it stands by because it lacks CPU or is cut off.
	IsExcluded bool
}

// RequestAssignment sends report to the coordinators.
func (c *Client) RequestAssignment(ctx context.Context, report WorkerReport) (assignment Assignment, _ error) {
	request := &pb.AssignmentRequest{
		WorkerId: report.WorkerID, WorkerName: report.Name, Observer: report.Observer, IsLeaving: report.IsLeaving,
		DirectoryVersion: c.router.GetDirectory().Version, Usage: rpc.ReadUsage(), RepeatedRowCount: report.RepeatedRowCount,
		Throughput: report.Throughput, IsBacklogged: report.IsBacklogged, HostName: report.HostName, IsStarved: report.IsStarved,
	}
	for _, store := range report.Stores {
		request.Stores = append(request.Stores, &pb.StoreLoad{NodeId: uint64(store.StoreID), Load: store.Load, Backlog: store.Backlog, IsFailing: store.IsFailing})
	}
	// Another worker is likely to serve such a store much sooner.
	request.UnreachableAddresses = c.router.GetLinks().WatchUnreachableStores()
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.AssignStores, request)
	if err != nil {
		return assignment, err
	}
	c.router.UpdateDirectory(response.Directory)
	// An active worker needs the announcements of all stores to restore its claims.
	if response.IsWarm || len(response.StoreNodeIds) > 0 {
		c.router.StartWarmUp()
	}
	for _, nodeID := range response.StoreNodeIds {
		assignment.StoreIDs = append(assignment.StoreIDs, StoreID(nodeID))
	}
	assignment.Delay = time.Duration(response.DelayMilliseconds) * time.Millisecond
	assignment.IsExcluded = response.IsExcluded
	return assignment, nil
}

// ListStores returns the stores that may have notifications to claim.
func (c *Client) ListStores(ctx context.Context) ([]StoreID, error) {
	if err := c.router.Refresh(ctx, rowcodec.MaxRow); err != nil {
		return nil, err
	}
	var storeIDs []StoreID
	for nodeID, store := range c.router.GetDirectory().Stores {
		if !store.IsLost {
			storeIDs = append(storeIDs, StoreID(nodeID))
		}
	}
	return storeIDs, nil
}
