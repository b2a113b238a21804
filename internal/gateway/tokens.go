package gateway

import (
	"cmp"
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// A handler gets its tokens only through acceptToken, which checks and records them. Its calls are
// retried, and so may continue on directories that were rolled back. callHandler and streamWriter
// therefore check the recorded tokens again before they send anything.

// What a client can do about a token that is rejected.
const (
	snapshotAdvice   = "repeat the request without snapshot and cursor"
	lowerBoundAdvice = "ingest the input again, or pass a token from a new response"
	backupAdvice     = "start a new backup"
	feedAdvice       = "export the views again, and watch from the snapshot of that export"
	untilAdvice      = "discard the incomplete batch and continue from the last checkpoint without until, or " + feedAdvice
)

// acceptedToken is a token that the response to a request depends on.
type acceptedToken struct {
	token client.Token
	// source and advice surround the cause in the message of a rejection.
	source, advice string
}

func (t acceptedToken) checkTimeline(ctx context.Context, cluster *client.Client) error {
	err := cluster.CheckToken(ctx, t.token)
	if errors.Is(err, client.ErrTimelineMismatch) {
		return newError(api.CodeSnapshotTooOld, "%s: %v; %s", t.source, err, t.advice)
	}
	return err
}

// requestTokens has the accepted tokens of one request.
type requestTokens struct {
	// handlerContext has the timeout of the request.
	handlerContext context.Context
	cluster        *client.Client
	accepted       []acceptedToken
	// snapshotRanges, unless empty, has all the rows that the request reads at the snapshots that it names.
	snapshotRanges []client.Range
}

func (r *requestTokens) acceptToken(token client.Token, source, advice string) error {
	accepted := acceptedToken{token, source, advice}
	err := accepted.checkTimeline(r.handlerContext, r.cluster)
	if err == nil && !token.IsZero() {
		r.accepted = append(r.accepted, accepted)
	}
	return err
}

// limitToken lets the token of a snapshot have a checkpoint of only r.snapshotRanges.
func (r *requestTokens) limitToken(token client.Token) client.Token {
	if len(r.snapshotRanges) == 0 {
		return token
	}
	return token.LimitToRanges(r.snapshotRanges...)
}

func (r *requestTokens) recheckTokens() error {
	for _, accepted := range r.accepted {
		if err := accepted.checkTimeline(r.handlerContext, r.cluster); err != nil {
			return err
		}
	}
	return nil
}

// parseToken returns the zero token for an absent parameter, and does not check it.
func (r *request) parseToken(name string) (client.Token, error) {
	if !r.parameters.Has(name) {
		return client.Token{}, nil
	}
	token, err := client.ParseToken(r.parameters.Get(name))
	if err != nil {
		return token, newInvalidRequestError("parameter %s: %v", name, err)
	}
	return token, nil
}

// parseSnapshotToken is parseToken for a parameter that names a snapshot, and so cannot be 0.
func (r *request) parseSnapshotToken(name string) (client.Token, error) {
	token, err := r.parseToken(name)
	if err == nil && token.IsZero() && r.parameters.Has(name) {
		err = newInvalidRequestError("parameter %s is 0, expected the token of an earlier response", name)
	}
	return token, err
}

// getToken returns the zero token for an absent parameter.
func (r *request) getToken(name, advice string) (client.Token, error) {
	token, err := r.parseToken(name)
	if err != nil || token.IsZero() {
		return token, err
	}
	return token, r.acceptToken(token, "parameter "+name, advice)
}

// getSnapshotToken is getToken for a parameter that names a snapshot.
func (r *request) getSnapshotToken(name, advice string) (client.Token, error) {
	token, err := r.parseSnapshotToken(name)
	if err != nil || token.IsZero() {
		return token, err
	}
	token = r.limitToken(token)
	return token, r.acceptToken(token, "parameter "+name, advice)
}

func (r *request) getRequiredToken(name, advice string) (client.Token, error) {
	if _, err := r.getRequired(name); err != nil {
		return client.Token{}, err
	}
	return r.getSnapshotToken(name, advice)
}

// checkIndexID refuses an expectedID other than zero and the ID of this index.
func (s *service) checkIndexID(ctx context.Context, expectedID client.Timestamp) error {
	if expectedID == 0 {
		return nil
	}
	// It may be the start of a history that only a new timestamp reveals.
	if expectedID > s.index.GetCreationTimestamp() {
		if _, err := s.cluster.AllocateTimestamp(ctx); err != nil {
			return err
		}
	}
	if indexID := s.index.GetCreationTimestamp(); expectedID != indexID {
		return newError(api.CodeSnapshotTooOld, "the request continues work on index %s, but the gateway serves index %s: the cluster was replaced, restored or recovered; "+
			"start again without the earlier snapshot, cursor or checkpoint, and a change feed from a new export", expectedID, indexID)
	}
	return nil
}

// callHandler runs the handler of the route. It returns the response only if the request's tokens
// and parameter index_id are valid both before and after that.
func (r *route) callHandler(ctx context.Context, s *service, incoming *request) (any, error) {
	incoming.requestTokens = requestTokens{handlerContext: ctx, cluster: s.cluster}
	expectedID, err := incoming.getTimestamp(api.ParameterIndexID)
	if err == nil && expectedID == 0 && incoming.parameters.Has(api.ParameterIndexID) {
		err = newInvalidRequestError("parameter index_id is 0, expected the index_id of an earlier answer")
	}
	if err := cmp.Or(err, s.checkIndexID(ctx, expectedID)); err != nil {
		return nil, err
	}
	response, err := r.handle(s, ctx, incoming)
	if err != nil || response == nil {
		return nil, err
	}
	return response, cmp.Or(incoming.recheckTokens(), s.checkIndexID(ctx, expectedID))
}

// checkTimelineUnchanged rejects the result of a request that began in an earlier timeline.
func (s *service) checkTimelineUnchanged(ctx context.Context, initial client.Timeline) error {
	current, err := s.cluster.ConfirmTimeline(ctx)
	if err == nil && current != initial {
		return newTimelineChangeError()
	}
	return err
}

func newTimelineChangeError() error {
	return newError(api.CodeUnavailable, "a new timeline began during the request, so a rollback may have lost its commits or its snapshot; send the request again")
}

func (s *service) handleConvertCheckpoint(ctx context.Context, incoming *request) (any, error) {
	checkpoint, checkpointErr := incoming.getRequiredTimestamp(api.ParameterCheckpoint)
	indexID, indexErr := incoming.getRequiredTimestamp(api.ParameterIndexID)
	if err := cmp.Or(checkpointErr, indexErr); err != nil {
		return nil, err
	}
	token, err := s.cluster.ConvertCheckpoint(ctx, checkpoint, indexID)
	if errors.Is(err, client.ErrTimelineMismatch) {
		return nil, newError(api.CodeSnapshotTooOld, "parameter checkpoint: %v; %s", err, feedAdvice)
	}
	return api.ConvertedCheckpoint{Checkpoint: token, IndexID: indexID}, err
}
