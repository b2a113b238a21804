package bench

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/cutwater/cutwater/internal/api"
)

const (
	// rankingQueryDivisor is the ratio of the other queries to those of the ranking views.
	rankingQueryDivisor = 50
	// One in topQueryInterval of the latter is for the first 100 URLs.
	topQueryInterval = 5
)

// rankingLoad queries the ranking views, one request at a time.
type rankingLoad struct {
	featureLatencies, topLatencies latencies
	// lags has the age of each answer's watermark, which bounds that of the changes it lacks.
	lags latencies
}

// sendQueries runs beside queries until stop is closed. It returns at once if the index has no ranking views.
func (r *rankingLoad) sendQueries(ctx context.Context, queries *queryLoad, stop <-chan struct{}) {
	rate := (queries.rate + rankingQueryDivisor - 1) / rankingQueryDivisor
	for number := int64(0); rate > 0; number++ {
		target := queries.drawTarget()
		select {
		case <-ctx.Done():
			return
		case <-stop:
			return
		case <-time.After(time.Until(getScheduledTime(queries.startTime, number, rate))):
		}
		if err := r.sendQuery(ctx, queries.gateway, target, number%topQueryInterval == 1); lacksRankingViews(err) {
			return
		} else if err != nil {
			queries.recordFailure(err)
		}
	}
}

func (r *rankingLoad) sendQuery(ctx context.Context, gateway *api.Client, target string, isTop bool) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	startTime := time.Now()
	if isTop {
		_, err := gateway.ListTopURLs(ctx, api.TopOptions{})
		if err == nil {
			r.topLatencies.addSample(time.Since(startTime))
		}
		return err
	}
	response, err := gateway.GetFeatures(ctx, target, false, api.ReadOptions{})
	if err != nil {
		return err
	}
	if r.featureLatencies.addSample(time.Since(startTime)); response.Watermark != 0 {
		r.lags.addSample(time.Since(response.Watermark.Time()))
	}
	return nil
}

func (r *rankingLoad) addMetrics(report *Report) {
	r.lags.addMetrics(report, "ranking_lag", "Ranking lag")
	r.featureLatencies.addMetrics(report, "features_query", "Features query")
	r.topLatencies.addMetrics(report, "top_query", "Top query")
}

func lacksRankingViews(err error) bool {
	failure, isFailure := errors.AsType[*api.Error](err)
	return isFailure && failure.Code == api.CodeNotFound
}

// measureFeatures is measureQueries for the features of one target, if the index has them.
func (s *session) measureFeatures(ctx context.Context, load operationLoad, prefix, label string, expected api.LinkFeatures, check *answerCheck) error {
	load.runOperation = func(ctx context.Context, _ int) error {
		response, err := s.gateway.GetFeatures(ctx, expected.Target, false, api.ReadOptions{})
		if err == nil {
			check.recordAnswer(reflect.DeepEqual(expected, response.LinkFeatures), "the features are %+v, expected %+v", response.LinkFeatures, expected)
		}
		return err
	}
	if lacksRankingViews(load.runOperation(ctx, 0)) {
		return nil
	}
	results, err := s.measurePartitionedOperations(ctx, prefix+"features", load, nil)
	if err != nil {
		return fmt.Errorf("query features: %w", err)
	}
	results.addMetrics(s.report, prefix+"features_query", label+"Features queries")
	return nil
}
