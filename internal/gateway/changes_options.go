package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// getFeedPosition returns the token of parameter name, or one for the time of parameter name_time.
func (s *streamService) getFeedPosition(
	ctx context.Context, incoming *request, name, advice string,
) (client.Token, error) {
	timeName := name + "_time"
	if !incoming.parameters.Has(timeName) {
		return incoming.getSnapshotToken(name, advice)
	}
	if incoming.parameters.Has(name) {
		return client.Token{}, newInvalidRequestError("parameter %s excludes %s", name, timeName)
	}
	text := incoming.parameters.Get(timeName)
	position, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return client.Token{}, newInvalidRequestError("parameter %s is %.100q, expected an RFC 3339 time such as 2020-01-01T00:00:00Z", timeName, text)
	}
	now, err := s.cluster.AllocateTimestamp(ctx)
	switch indexID := s.index.GetCreationTimestamp(); {
	case err != nil:
		return client.Token{}, err
	case position.UnixMilli() > now.Time().UnixMilli():
		return client.Token{}, newInvalidRequestError("parameter %s is %s, which is after the cluster's time, %s", timeName, text, now.Time().UTC().Format(time.RFC3339Nano))
	case position.UnixMilli() <= indexID.Time().UnixMilli():
		return client.Token{}, newError(api.CodeSnapshotTooOld, "parameter %s is %s, which precedes the creation of this index at %s; %s",
			timeName, text, indexID.Time().UTC().Format(time.RFC3339Nano), feedAdvice)
	}
	snapshot, err := s.cluster.NewSnapshotAt(ctx, client.Timestamp(position.UnixMilli())<<pb.TimestampCounterBits)
	if err != nil {
		return client.Token{}, err
	}
	return incoming.limitToken(snapshot.Token()), nil
}

func (s *streamService) getChangeOptions(
	ctx context.Context, incoming *request,
) (options api.ChangeOptions, err error) {
	parameters := incoming.parameters
	if err := s.parseChangeFilter(ctx, incoming, &options); err != nil {
		return options, err
	}
	query := buildChangeQuery(options)
	incoming.snapshotRanges = query.ListRanges()
	if options.Since, err = s.getFeedStart(ctx, incoming); err != nil {
		return options, err
	}
	if options.IsUntilNow = parameters.Get("until") == api.UntilNow && !parameters.Has("until_time"); !options.IsUntilNow {
		if options.Until, err = s.getFeedPosition(ctx, incoming, "until", untilAdvice); err != nil {
			return options, err
		}
	}
	if options.Since.IsZero() && !options.Until.IsZero() {
		return options, newInvalidRequestError("parameter until is %s, which requires parameter since or since_time", options.Until)
	}
	if options.HasTotals, err = incoming.getBool("totals"); err != nil {
		return options, err
	}
	options.Interval = api.DefaultChangeInterval
	if text := parameters.Get("interval"); parameters.Has("interval") {
		if options.Interval, err = time.ParseDuration(text); err != nil || options.Interval < api.MinChangeInterval || options.Interval > api.MaxChangeInterval {
			return options, newInvalidRequestError("parameter interval is %.100q, expected a duration from %s to %s", text, api.MinChangeInterval, api.MaxChangeInterval)
		}
	}
	return options, nil
}

// parseChangeFilter sets the views, the partition, and the normalized domain or URL prefix.
func (s *streamService) parseChangeFilter(
	ctx context.Context, incoming *request, options *api.ChangeOptions,
) (err error) {
	parameters := incoming.parameters
	options.Views = []string{api.FeedInlinks, api.FeedInlinkCounts, api.FeedClusters, api.FeedDomains}
	filter, filterErr := s.getFilter(ctx, incoming)
	options.Domain, options.URLPrefix = filter.Domain, filter.URLPrefix
	options.Partition, err = incoming.getPartition()
	switch err := cmp.Or(filterErr, err); {
	case err != nil:
		return err
	case filter.URLPrefix != "":
		options.Views = []string{api.FeedInlinks, api.FeedInlinkCounts}
	case filter.Domain != "":
		options.Views = []string{api.FeedInlinks, api.FeedInlinkCounts, api.FeedDomains}
	}
	if parameters.Has("views") {
		options.Views = strings.Split(parameters.Get("views"), ",")
	}
	for _, view := range options.Views {
		if !slices.Contains(api.ListFeedViews(), view) {
			return newInvalidRequestError("parameter views has %.100q, expected any of: %s", view, strings.Join(api.ListFeedViews(), ", "))
		}
	}
	return nil
}

var changeViewByName = map[string]linkindex.ChangeViews{
	api.FeedInlinks:      linkindex.LinkChanges,
	api.FeedInlinkCounts: linkindex.CountChanges,
	api.FeedClusters:     linkindex.ClusterChanges,
	api.FeedDomains:      linkindex.DomainChanges,
	api.FeedPages:        linkindex.PageChanges,

	api.FeedLinkFeatures:     linkindex.FeatureChanges,
	api.FeedDomainLinks:      linkindex.DomainLinkChanges,
	api.FeedReferringDomains: linkindex.ReferrerCountChanges,
}

func buildChangeQuery(options api.ChangeOptions) linkindex.ChangeQuery {
	query := linkindex.ChangeQuery{Domain: options.Domain, URLPrefix: options.URLPrefix, Partition: options.Partition, ReadsTotals: options.HasTotals}
	for _, name := range options.Views {
		query.Views |= changeViewByName[name]
	}
	return query
}

// listExportRanges returns the rows of the feeds that can continue an export of fileNames.
func listExportRanges(fileNames []string, filter linkindex.Filter) []client.Range {
	query := linkindex.ChangeQuery{Domain: filter.Domain, URLPrefix: filter.URLPrefix}
	for _, fileName := range fileNames {
		view, _, _ := strings.Cut(fileName, ".")
		if query.Views |= changeViewByName[view]; view == api.FeedDomains {
			query.Views |= linkindex.ReferrerCountChanges
		}
	}
	return query.ListRanges()
}
