package gateway

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// expiryStepPages is below half of a shard's default backlog limit, so ingest continues.
const expiryStepPages = 8192

// getCommitLimit returns zero only if the parameter committed_through is absent.
func (r *request) getCommitLimit() (client.Timestamp, error) {
	committedThrough, err := r.getTimestamp("committed_through")
	if err == nil && committedThrough == 0 && r.parameters.Has("committed_through") {
		err = newInvalidRequestError("parameter committed_through is 0, expected a positive timestamp")
	}
	return committedThrough, err
}

func (r *request) getExpiry() (expiry linkindex.Expiry, err error) {
	text := r.parameters.Get("not_seen_since")
	if expiry.NotSeenSince, err = time.Parse(time.RFC3339, text); err != nil || expiry.NotSeenSince.After(time.Now()) {
		return expiry, newInvalidRequestError("parameter not_seen_since is %.100q, expected a past time such as 2020-01-01T00:00:00Z", text)
	}
	if expiry.IsDryRun, err = r.getBool("dry_run"); err == nil && r.parameters.Has("after") {
		expiry.AfterURL, err = r.getRequired("after")
	}
	if err == nil && r.parameters.Has("run_id") {
		expiry.RunID, err = r.getRequired("run_id")
	}
	if err == nil {
		expiry.CommittedThrough, err = r.getCommitLimit()
	}
	expiry.PageLimit = expiryStepPages
	return expiry, err
}

func (s *jobService) handleExpire(ctx context.Context, incoming *request) (any, error) {
	expiry, err := incoming.getExpiry()
	if err == nil {
		err = s.index.CheckCommitLimit(ctx, expiry.CommittedThrough)
	}
	if err != nil {
		return nil, err
	}
	result, err := s.index.ExpirePages(ctx, expiry)
	// Only the last step waits for the ranking views, so that all steps can free a full disk.
	if through := max(result.VisibleTimestamp, result.EarlierStepsTimestamp); err == nil && result.LastURL == "" && through != 0 {
		incoming.moveToWaitingLimit()
		var drained client.Timestamp
		if drained, err = s.index.DrainRankingQueue(ctx, through); err == nil {
			err = s.index.WaitForLocks(ctx, drained)
		}
	}
	if err == nil {
		// A higher floor could make this step wait for the lock of a dead writer.
		err = s.raiseFloor(ctx, result.VisibleTimestamp)
	}
	return api.ExpireResponse{Scanned: result.ScannedCount, Expired: append([]string{}, result.ExpiredURLs...), NextAfter: result.LastURL, Timestamp: result.Timestamp}, err
}
