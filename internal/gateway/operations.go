package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

const (
	// statusWatermarkTimeout bounds the watermark's part of a status request. The
	// watermark needs every shard, and status matters most when one is unavailable.
	statusWatermarkTimeout = 2 * time.Second
	// statusCoordinatorTimeout outlasts an election of the coordinators.
	statusCoordinatorTimeout = 5 * time.Second
	// maxTimestampLead exceeds what a change of the coordinators' leader puts the timestamps ahead of the clock.
	maxTimestampLead = time.Second
)

func (s *adminService) handleStatus(ctx context.Context, _ *request) (any, error) {
	return s.readStatus(ctx)
}

func (s *adminService) readStatus(ctx context.Context) (*api.StatusResponse, error) {
	response := &api.StatusResponse{Ingest: s.getIngestStatus(), Usage: admin.ReadProcessUsage()}
	var group sync.WaitGroup
	group.Go(func() {
		var err error
		if response.Index, err = s.getIndexStatus(ctx); err != nil {
			response.IndexError = fmt.Sprintf("read watermark: %v", err)
		}
	})
	group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, statusWatermarkTimeout)
		defer cancel()
		var err error
		if response.Observers, err = s.listObservers(ctx, linkindex.ObserverName); err != nil {
			response.ObserversError = err.Error()
		}
		// The status of the index has the lag of the second stage, but not its failures.
		response.Observers = slices.DeleteFunc(response.Observers, func(status api.ObserverStatus) bool {
			return status.Name == linkindex.RankingObserverName && status.BlockedCount == 0
		})
	})
	group.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, statusWatermarkTimeout)
		defer cancel()
		response.Jobs, _ = linkindex.NewScheduler(s.cluster).ListProgress(ctx) // The shard's state is listed.
	})
	group.Go(func() { response.RecoveryWaits = admin.New(s.cluster).ListRecoveryWaits(ctx) })
	cluster, err := admin.New(s.cluster).GetStatusWithCoordinatorTimeout(ctx, statusCoordinatorTimeout)
	group.Wait()
	if err != nil {
		return nil, fmt.Errorf("read cluster status: %w", err)
	}
	response.Cluster = cluster
	if response.Index != nil {
		// A difference of timestamps omits the time for which they have not advanced.
		response.Index.LagMilliseconds += max(cluster.TimestampDelay.Milliseconds(), 0)
		response.Index.IsLagLowerBound = cluster.TimestampDelay < -maxTimestampLead
	}
	workerCounts := map[string]int{}
	for _, worker := range cluster.Workers {
		workerCounts[escapeBytes(worker.Observer)]++
	}
	for index, status := range response.Observers {
		response.Observers[index].WorkerCount = new(workerCounts[status.Name])
	}
	return response, nil
}

func (s *adminService) getIndexStatus(ctx context.Context) (*api.IndexStatus, error) {
	if !s.isOpen() {
		return nil, errIndexNotOpen
	}
	ctx, cancel := context.WithTimeout(ctx, statusWatermarkTimeout)
	defer cancel()
	watermark, err := observer.GetWatermark(ctx, s.cluster, s.index.Observer())
	if err != nil {
		return nil, err
	}
	// The state is unknown while the shard of the metadata is unavailable.
	ranking, err := s.getRankingStatus(ctx, watermark.Visible)
	if err != nil {
		ranking = api.RankingStatus{}
	}
	return &api.IndexStatus{
		RankingStatus:    ranking,
		Processed:        watermark.Processed,
		LagMilliseconds:  watermark.Visible.Time().Sub(watermark.Processed.Time()).Milliseconds(),
		Backlog:          countBacklog(watermark.Backlog, watermark.BlockedCount, watermark.QuarantinedCount),
		BlockedCount:     watermark.BlockedCount,
		QuarantinedCount: watermark.QuarantinedCount,
		BlockedRows:      convertBlockedRows(watermark.BlockedRows),
	}, nil
}

func (s *adminService) handleDrain(ctx context.Context, incoming *request) (any, error) {
	isDryRun, err := incoming.getBool("dry_run")
	if err != nil {
		return nil, err
	}
	if !isDryRun {
		return s.runStoreCommand(ctx, incoming, admin.New(s.cluster).Drain)
	}
	var response api.DrainResponse
	_, err = s.runStoreCommand(ctx, incoming, func(ctx context.Context, storeName string) (err error) {
		response.Store, err = admin.New(s.cluster).ResolveStoreName(ctx, storeName)
		return err
	})
	return response, err
}

func (s *adminService) handleDeclareLost(ctx context.Context, incoming *request) (any, error) {
	return s.runStoreCommand(ctx, incoming, admin.New(s.cluster).DeclareLost)
}

func (s *adminService) runStoreCommand(
	ctx context.Context, incoming *request, command func(context.Context, string) error,
) (any, error) {
	storeName, err := incoming.getRequired("store")
	if err != nil {
		return nil, err
	}
	switch err := command(ctx, storeName); {
	case err == nil:
		return struct{}{}, nil
	case isTransientError(err) || ctx.Err() != nil:
		return nil, fmt.Errorf("store %q: %w", storeName, err)
	default:
		// The coordinator refused the command, and its message names the store.
		return nil, newInvalidRequestError("%v", err)
	}
}
