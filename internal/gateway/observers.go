package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

func (s *adminService) handleObservers(ctx context.Context, _ *request) (any, error) {
	observers, err := s.listObservers(ctx)
	return api.ObserversResponse{Observers: observers}, err
}

// countBacklog returns the backlog as users see it. A row whose run was refused, or needs
// an unavailable shard, still waits to be processed.
func countBacklog(unblockedCount, blockedCount, quarantinedCount int) int {
	return unblockedCount + blockedCount - quarantinedCount
}

// listObservers returns the progress of every observer but excludedNames.
func (s *adminService) listObservers(ctx context.Context, excludedNames ...string) ([]api.ObserverStatus, error) {
	subscriptions, err := s.cluster.ListSubscriptions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list observers: %w", err)
	}
	subscriptions = slices.DeleteFunc(subscriptions, func(subscription client.Subscription) bool {
		return slices.Contains(excludedNames, subscription.Observer)
	})
	observers := make([]api.ObserverStatus, len(subscriptions))
	for index, subscription := range subscriptions {
		progress, err := s.cluster.GetProgress(ctx, subscription)
		observers[index] = api.ObserverStatus{
			Name: escapeBytes(subscription.Observer), Table: subscription.Table, Column: escapeBytes(subscription.Column),
			Processed: progress.Processed, IsBackfilling: progress.IsBackfilling,
			Backlog:      countBacklog(progress.Backlog, progress.BlockedCount, progress.QuarantinedCount),
			BlockedCount: progress.BlockedCount, QuarantinedCount: progress.QuarantinedCount, BlockedCause: getBlockedCause(progress.BlockedRows),
		}
		// An interrupted registration or removal leaves an observer in only some shards.
		if err != nil {
			observers[index].Error = err.Error()
		} else if subscription.IsRemoving {
			observers[index].Error = "the removal is incomplete: repeat it, or register the observer again"
		}
	}
	return observers, nil
}

func getBlockedCause(rows []client.BlockedRow) string {
	if len(rows) == 0 {
		return ""
	}
	return rows[max(slices.IndexFunc(rows, func(row client.BlockedRow) bool { return row.Quarantined }), 0)].Cause
}

func (s *adminService) handleRemoveObserver(ctx context.Context, incoming *request) (any, error) {
	name, err := incoming.getBytes("name")
	switch {
	case err != nil:
		return nil, err
	case name == linkindex.ObserverName || name == linkindex.RankingObserverName:
		return nil, newInvalidRequestError("observer %q maintains the link index, and cannot be removed", name)
	}
	subscriptions, err := s.cluster.ListSubscriptions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list observers: %w", err)
	}
	if !slices.ContainsFunc(subscriptions, func(subscription client.Subscription) bool { return subscription.Observer == name }) {
		// The request may repeat one whose response was lost.
		if isRemoved, err := s.cluster.HasUnsubscribed(ctx, name); err != nil {
			return nil, fmt.Errorf("list observers: %w", err)
		} else if !isRemoved {
			return nil, newInvalidRequestError("parameter name is %.100q, which is no registered observer", name)
		}
	}
	return struct{}{}, s.cluster.Unsubscribe(ctx, name)
}
