package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/linkindex"
)

func (s *service) handleObservers(ctx context.Context, _ *request) (any, error) {
	subscriptions, err := s.cluster.ListSubscriptions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list observers: %w", err)
	}
	response := api.ObserversResponse{Observers: make([]api.ObserverStatus, len(subscriptions))}
	for index, subscription := range subscriptions {
		progress, err := s.cluster.GetProgress(ctx, subscription)
		response.Observers[index] = api.ObserverStatus{
			Name: escapeBytes(subscription.Observer), Table: subscription.Table, Column: escapeBytes(subscription.Column),
			Processed: progress.Processed, IsBackfilling: progress.IsBackfilling,
			Backlog: progress.Backlog, BlockedCount: progress.BlockedCount, QuarantinedCount: progress.QuarantinedCount,
		}
		// An interrupted registration or removal leaves an observer in only some shards.
		if err != nil {
			response.Observers[index].Error = err.Error()
		}
	}
	return response, nil
}

func (s *service) handleRemoveObserver(ctx context.Context, incoming *request) (any, error) {
	name, err := incoming.getBytes("name")
	switch {
	case err != nil:
		return nil, err
	case name == linkindex.ObserverName:
		return nil, newInvalidRequestError("observer %q maintains the link index, and cannot be removed", name)
	}
	subscriptions, err := s.cluster.ListSubscriptions(ctx)
	if err != nil {
		return nil, fmt.Errorf("list observers: %w", err)
	}
	if !slices.ContainsFunc(subscriptions, func(subscription client.Subscription) bool { return subscription.Observer == name }) {
		return nil, newInvalidRequestError("parameter name is %.100q, which is no registered observer", name)
	}
	return struct{}{}, s.cluster.Unsubscribe(ctx, name)
}
