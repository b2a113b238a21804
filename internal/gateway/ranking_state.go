package gateway

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

// describeRanking returns the status at snapshot of views whose current state is state.
func (s *service) describeRanking(state linkindex.RankingState, snapshot client.Timestamp) api.RankingStatus {
	switch {
	case state.Phase == linkindex.RankingDisabled:
		return api.RankingStatus{State: api.RankingDisabled}
	case state.Phase != linkindex.RankingComplete || snapshot < state.Since:
		return api.RankingStatus{State: api.RankingFilling}
	}
	status := api.RankingStatus{State: api.RankingComplete, Watermark: s.index.GetRankingWatermark(snapshot)}
	if status.Watermark != 0 {
		status.LagMilliseconds = max(snapshot.Time().Sub(status.Watermark.Time()).Milliseconds(), 1)
	}
	return status
}

func (s *service) getRankingStatus(ctx context.Context, snapshot client.Timestamp) (api.RankingStatus, error) {
	state, err := s.index.GetRankingState(ctx)
	return s.describeRanking(state, snapshot), err
}

// checkRankingComplete returns the refusal of a request with options that needs the ranking views.
func checkRankingComplete(status api.RankingStatus, options api.ReadOptions) error {
	switch {
	case status.State == api.RankingComplete:
		return nil
	case status.State == api.RankingDisabled:
		return newError(api.CodeNotFound, "the index has no ranking views: it was created with --ranking-views=false")
	case options.Exact.IsZero():
		return newError(api.CodeUnavailable, "the ranking views are still being filled from the existing pages; wait returns once they are complete")
	default:
		return newError(api.CodeSnapshotTooOld, "the ranking views were still being filled at snapshot %s", options.Exact)
	}
}

// readAllViews is readViews for a read that uses the ranking views if they are complete.
func (s *service) readAllViews(ctx context.Context, options api.ReadOptions, read func(reader client.Reader, hasRankingViews bool) error) (snapshot api.Snapshot, status api.RankingStatus, err error) {
	err = s.runInOneTimeline(ctx, func(marks *watermarks) error {
		state, err := s.index.GetRankingState(ctx)
		if err != nil {
			return err
		}
		bounded, isComplete := options, state.Phase == linkindex.RankingComplete
		if !options.Exact.IsZero() {
			isComplete = isComplete && options.Exact.Timestamp() >= state.Since
		} else if isComplete && max(options.Minimum.Timestamp(), marks.floor.Load()) < state.Since {
			bounded.Minimum = marks.timeline.NewToken(state.Since)
		}
		snapshot, err = s.readViews(ctx, bounded, func(reader client.Reader) error { return read(reader, isComplete) })
		status = s.describeRanking(state, snapshot.Token.Timestamp())
		return err
	})
	return snapshot, status, err
}

// readRankingViews is readViews for a read that needs the ranking views.
func (s *service) readRankingViews(ctx context.Context, options api.ReadOptions, read func(client.Reader) error) (api.Snapshot, api.RankingStatus, error) {
	snapshot, status, err := s.readAllViews(ctx, options, func(reader client.Reader, hasRankingViews bool) error {
		if !hasRankingViews {
			return nil
		}
		return read(reader)
	})
	if err == nil {
		err = checkRankingComplete(status, options)
	}
	return snapshot, status, err
}
