package admin

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Event is a record of the cluster's event log. Each kind has only some of the fields.
type Event struct {
	// Time is the start of the event.
	Time time.Time `json:"time"`
	// Kind is election, node_state, move, split, merge, lag, or the command of an admin request.
	Kind                 string `json:"kind"`
	Message              string `json:"message"`
	DurationMilliseconds int64  `json:"duration_ms,omitempty"`
	// IsUnfinished marks a span of lag or a request whose end has not been recorded.
	IsUnfinished bool `json:"unfinished,omitempty"`
	// Store is a name, and Coordinator an address. State is the new state of that node.
	Store              string `json:"store,omitempty"`
	Coordinator        string `json:"coordinator,omitempty"`
	State              string `json:"state,omitempty"`
	ShardID            uint64 `json:"shard,omitempty"`
	MaxLagMilliseconds int64  `json:"max_lag_ms,omitempty"`
	// TokenName is the name of the file with the hash of the request's token.
	TokenName string `json:"token_name,omitempty"`
	// Error is the message of a failed request.
	Error string `json:"error,omitempty"`
}

// LagSample is the greatest lag of any shard in the minute from Time.
type LagSample struct {
	Time               time.Time `json:"time"`
	MaxLagMilliseconds int64     `json:"max_lag_ms"`
}

// EventLog has up to 30 days of events and one day of samples, each oldest first.
type EventLog struct {
	Events     []Event     `json:"events"`
	LagSamples []LagSample `json:"lag_samples"`
}

// EventFilter selects a part of the event log. Its zero value selects all.
type EventFilter struct {
	// SinceTime excludes what has ended before it.
	SinceTime time.Time
	Kind      string
	// Limit keeps only that many of the newest events.
	Limit int
	// OmitsRequests excludes the admin requests.
	OmitsRequests bool
}

// ListEvents needs only the coordinators.
func (c *Client) ListEvents(ctx context.Context, filter EventFilter) (*EventLog, error) {
	request := &pb.ListEventsRequest{SinceMs: filter.SinceTime.UnixMilli(), Kind: filter.Kind, Limit: uint32(max(filter.Limit, 0)), OmitsRequests: filter.OmitsRequests}
	stored, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.ListEvents, request)
	if err != nil {
		return nil, err
	}
	log := &EventLog{Events: make([]Event, len(stored.Events)), LagSamples: make([]LagSample, len(stored.LagSamples))}
	for index, event := range stored.Events {
		log.Events[index] = Event{
			Time: time.UnixMilli(event.TimeMs).UTC(), Kind: event.Kind, Message: event.Message, DurationMilliseconds: event.DurationMs, IsUnfinished: event.IsUnfinished,
			Store: event.StoreName, Coordinator: event.CoordinatorAddress, State: event.State, ShardID: event.ShardId, MaxLagMilliseconds: event.MaxLagMs,
			TokenName: event.TokenName, Error: event.Error,
		}
	}
	for index, sample := range stored.LagSamples {
		log.LagSamples[index] = LagSample{time.UnixMilli(sample.TimeMs).UTC(), sample.MaxLagMs}
	}
	return log, nil
}
