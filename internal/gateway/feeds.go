package gateway

import (
	"cmp"
	"context"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/security"
)

const namedFeedAdvice = "delete the feed, create it again, and start from a new export"

// checkFeedScope refuses a change to the pin of a backup or a revert, which would end that job, below the scope of those jobs.
func checkFeedScope(incoming *request) error {
	name := incoming.parameters.Get("name")
	if isPin := strings.HasPrefix(name, api.BackupPinPrefix) || strings.HasPrefix(name, api.RevertPinPrefix); isPin && incoming.grantedScope < security.ScopeAdmin {
		return newError(api.CodeForbidden, "the feed %.100q is the pin of a backup or a revert, and needs scope %s; the token has scope %s", name, security.ScopeAdmin, incoming.grantedScope)
	}
	return nil
}

// newFeedWriter returns the client for the change that incoming requests.
func (s *streamService) newFeedWriter(incoming *request) (*admin.Client, error) {
	var callTimestamp client.Timestamp
	if text := incoming.Header.Get(api.HeaderCallTimestamp); text != "" {
		var err error
		if callTimestamp, err = client.ParseTimestamp(text); err != nil {
			return nil, newInvalidRequestError("header %s is %.100q, expected the call_timestamp of /v1/feeds", api.HeaderCallTimestamp, text)
		}
	}
	return admin.New(s.cluster).WithFeedCallTimestamp(callTimestamp), checkFeedScope(incoming)
}

func (s *streamService) handleCreateFeed(ctx context.Context, incoming *request) (any, error) {
	maxLag, lagErr := incoming.getDuration("max_lag", 0)
	checkpoint, checkpointErr := incoming.getSnapshotToken(api.ParameterCheckpoint, feedAdvice)
	writer, writerErr := s.newFeedWriter(incoming)
	if err := cmp.Or(writerErr, lagErr, checkpointErr); err != nil {
		return nil, err
	}
	if checkpoint.IsZero() {
		return writer.CreateFeed(ctx, incoming.parameters.Get("name"), maxLag)
	}
	snapshot, err := s.cluster.OpenSnapshot(ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	return writer.CreateFeedAt(ctx, incoming.parameters.Get("name"), maxLag, snapshot)
}

func (s *streamService) handleAcknowledgeFeed(ctx context.Context, incoming *request) (any, error) {
	_, requiredErr := incoming.getRequired(api.ParameterCheckpoint)
	checkpoint, err := incoming.parseSnapshotToken(api.ParameterCheckpoint)
	writer, writerErr := s.newFeedWriter(incoming)
	if err := cmp.Or(writerErr, requiredErr, err); err != nil {
		return nil, err
	}
	// The feed has no filter. Each request that reads it checks the checkpoint for its own rows.
	if err := incoming.acceptToken(checkpoint.LimitToRanges(), "parameter "+api.ParameterCheckpoint, namedFeedAdvice); err != nil {
		return nil, err
	}
	return writer.AcknowledgeFeed(ctx, incoming.parameters.Get("name"), checkpoint)
}

func (s *streamService) handleDeleteFeed(ctx context.Context, incoming *request) (any, error) {
	writer, err := s.newFeedWriter(incoming)
	if err != nil {
		return nil, err
	}
	feeds, err := writer.DeleteFeed(ctx, incoming.parameters.Get("name"))
	return api.FeedsResponse{Feeds: feeds}, err
}

func (s *streamService) handleListFeeds(ctx context.Context, _ *request) (any, error) {
	callTimestamp, err := s.cluster.AllocateTimestamp(ctx)
	if err != nil {
		return nil, err
	}
	feeds, err := admin.New(s.cluster).ListFeeds(ctx)
	return api.FeedsResponse{Feeds: feeds, CallTimestamp: callTimestamp}, err
}

// getFeedStart returns the token that parameter feed, since or since_time selects, or zero.
func (s *streamService) getFeedStart(ctx context.Context, incoming *request) (client.Token, error) {
	if !incoming.parameters.Has("feed") {
		return s.getFeedPosition(ctx, incoming, "since", feedAdvice)
	}
	if incoming.parameters.Has("since") || incoming.parameters.Has("since_time") {
		return client.Token{}, newInvalidRequestError("parameter feed excludes since and since_time")
	}
	feed, err := admin.New(s.cluster).GetFeed(ctx, incoming.parameters.Get("feed"))
	if err != nil {
		return client.Token{}, err
	}
	checkpoint := incoming.limitToken(feed.Checkpoint)
	return checkpoint, incoming.acceptToken(checkpoint, "the checkpoint of feed "+feed.Name, namedFeedAdvice)
}
