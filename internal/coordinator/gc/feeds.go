package gc

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/proto/pb"
)

// A named feed is a pin in the replicated state, so it needs no running holder.

const (
	// maxFeedCount bounds the collector's state, which each tick appends to the log.
	maxFeedCount  = 64
	defaultMaxLag = 24 * time.Hour
	// feedWarningPeriod is how long the disk condition of the alert CutwaterFeedLagging holds before a feed
	// yields. It covers the alert's minute, a scrape and an evaluation, and leaves time to react.
	feedWarningPeriod = 3 * time.Minute
	// lowDiskTimeout is how long the low disk of a store without heartbeats still counts.
	lowDiskTimeout = 15 * time.Second
)

// UpdateFeeds returns once the change is durable. Each operation is idempotent, and only DELETE
// changes a feed that has expired.
func (c *Collector) UpdateFeeds(request *pb.FeedRequest) (*pb.FeedResponse, error) {
	var err error
	if request.Operation == pb.FeedRequest_LIST {
		err = c.term.ConfirmLeadership()
	} else {
		err = c.updateState(func(now *sample) error { return c.changeFeed(request, now) })
	}
	if err != nil {
		return nil, err
	}
	return &pb.FeedResponse{Feeds: listFeedStatuses(c.term.State.GetCollectorState())}, nil
}

func (c *Collector) changeFeed(request *pb.FeedRequest, now *sample) error {
	state := c.state
	index, exists := slices.BinarySearchFunc(state.Feeds, request.Name, func(feed *pb.CollectorState_Feed, name string) int {
		return strings.Compare(feed.Name, name)
	})
	callTimestamp := cmp.Or(request.CallTimestamp, now.Timestamp)
	if request.Operation == pb.FeedRequest_DELETE {
		state.LastDeleteTimestamp = max(state.LastDeleteTimestamp, callTimestamp)
	}
	switch {
	case exists && callTimestamp < state.Feeds[index].CreationTimestamp:
		// The request precedes the feed.
	case !exists && request.Operation == pb.FeedRequest_CREATE:
		if callTimestamp < state.LastDeleteTimestamp {
			return status.Error(codes.FailedPrecondition, pb.FeedRequestOvertaken)
		}
		if len(state.Feeds) >= maxFeedCount {
			return status.Errorf(codes.FailedPrecondition, "the cluster has %d feeds, which is the limit", len(state.Feeds))
		}
		if err := c.checkReadable(request.Timestamp); err != nil {
			return err
		}
		state.Feeds = slices.Insert(state.Feeds, index, &pb.CollectorState_Feed{
			Name: request.Name, Token: request.Token, MaxLagNs: cmp.Or(request.MaxLagNs, defaultMaxLag.Nanoseconds()),
			Position: interpolateSample(append(slices.Clone(state.Samples), now), request.Timestamp),

			CreationTimestamp: callTimestamp, LastCreateTimestamp: callTimestamp,
		})
	case !exists:
	case request.Operation == pb.FeedRequest_DELETE:
		state.Feeds = slices.Delete(state.Feeds, index, index+1)
	case state.Feeds[index].ExpiryCause != "":
	case request.Operation == pb.FeedRequest_CREATE:
		if feed := state.Feeds[index]; callTimestamp >= feed.LastCreateTimestamp {
			feed.MaxLagNs, feed.LastCreateTimestamp = cmp.Or(request.MaxLagNs, feed.MaxLagNs), callTimestamp
		}
	case request.Timestamp > state.Feeds[index].Position.Timestamp:
		feed := state.Feeds[index]
		feed.Token, feed.Position = request.Token, interpolateSample(append(slices.Clone(state.Samples), feed.Position, now), request.Timestamp)
	}
	return nil
}

// updateFeedWarnings notes since when each feed has lagged past the retention while a disk was low.
// Once no disk is low, it forgets the loss of space, to which no feed may yield in a later shortage.
func (c *Collector) updateFeedWarnings() {
	warningTimes, lowDiskTime := map[string]time.Time{}, c.lowDiskTime.Load()
	hasLowDisk := lowDiskTime != nil && time.Since(*lowDiskTime) < lowDiskTimeout
	for _, feed := range c.state.Feeds {
		if hasLowDisk && c.getAge(feed.Position) > c.retention {
			warningTimes[feed.Name] = cmp.Or(c.feedWarningTimes[feed.Name], time.Now())
		}
	}
	c.feedWarningTimes = warningTimes
	// A new leader first needs the heartbeats of the stores.
	if !hasLowDisk && time.Since(c.term.StartTime) >= lowDiskTimeout && c.pins.resetYield() {
		c.state.YieldedBelow = 0
	}
}

// listFeedTimestamps returns the positions of the feeds that have neither expired nor yielded to a disk.
func (c *Collector) listFeedTimestamps() (timestamps []uint64) {
	for _, feed := range c.state.Feeds {
		warningTime, hasWarning := c.feedWarningTimes[feed.Name]
		hasYielded := hasWarning && time.Since(warningTime) >= feedWarningPeriod && feed.Position.Timestamp < c.state.YieldedBelow
		if feed.ExpiryCause == "" && !hasYielded {
			timestamps = append(timestamps, feed.Position.Timestamp)
		}
	}
	return timestamps
}

// expireFeeds runs at each tick, and follows each raise of the fence, which passes a feed only if that has yielded to a disk.
func (c *Collector) expireFeeds() {
	c.updateFeedWarnings()
	for _, feed := range c.state.Feeds {
		switch {
		case feed.ExpiryCause != "":
			continue
		case feed.Position.Timestamp < c.term.State.GetHistory().StartTimestamp:
			feed.ExpiryCause = "new_history"
		case feed.Position.Timestamp < c.state.Fence:
			feed.ExpiryCause = "disk_space"
		case c.getAge(feed.Position) > time.Duration(feed.MaxLagNs):
			feed.ExpiryCause = "max_lag"
		default:
			continue
		}
		c.term.Logger.Warn("a feed has expired", "feed", feed.Name, "cause", feed.ExpiryCause, "checkpoint", feed.Token)
	}
}

func listFeedStatuses(state *pb.CollectorState) (statuses []*pb.FeedStatus) {
	for _, feed := range state.GetFeeds() {
		feedStatus := &pb.FeedStatus{
			Name: feed.Name, Token: feed.Token, MaxLagNs: feed.MaxLagNs, ExpiryCause: feed.ExpiryCause, LagNs: state.ElapsedNs - feed.Position.ElapsedNs,
		}
		if feed.ExpiryCause == "" {
			feedStatus.RetainedBytes = state.FlushedBytes - feed.Position.FlushedBytes
		}
		statuses = append(statuses, feedStatus)
	}
	return statuses
}
