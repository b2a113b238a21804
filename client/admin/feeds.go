package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

var (
	// ErrInvalidFeed reports a name, a lag, a first checkpoint or a number of feeds that is out of range.
	ErrInvalidFeed = errors.New("invalid feed")
	// ErrFeedNotFound reports a feed that was never created, or was deleted.
	ErrFeedNotFound = errors.New("feed not found")
	// ErrFeedExpired reports a feed that no longer keeps its checkpoint readable.
	ErrFeedExpired = errors.New("feed has expired")
	// ErrFeedCallSuperseded reports a creation whose call timestamp precedes the deletion of a feed.
	ErrFeedCallSuperseded = errors.New("a feed was deleted after the call timestamp")
)

var feedNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Feed is a named checkpoint, which garbage collection does not pass until the feed expires.
type Feed struct {
	Name       string       `json:"name"`
	Checkpoint client.Token `json:"checkpoint"`
	// LagMilliseconds is the age of Checkpoint, without the time during which the coordinators had no leader.
	LagMilliseconds    int64 `json:"lag_ms"`
	MaxLagMilliseconds int64 `json:"max_lag_ms"`
	// RetainedBytes estimates what all stores have flushed since Checkpoint.
	RetainedBytes int64 `json:"retained_bytes"`
	// ExpiryCause is empty, or max_lag, disk_space or new_history.
	ExpiryCause string `json:"expiry_cause,omitempty"`
}

// WithFeedCallTimestamp returns a client for a server whose request may be a delayed copy. timestamp,
// unless zero, was allocated before the first copy was sent. The client changes no feed that was created
// later, and fails with ErrFeedCallSuperseded instead of creating a feed after a later deletion.
func (c *Client) WithFeedCallTimestamp(timestamp client.Timestamp) *Client {
	ordered := *c
	ordered.feedCallTimestamp = timestamp
	return &ordered
}

// CreateFeed creates a feed at a new checkpoint, with a default maxLag of 24 hours. An existing
// feed keeps its checkpoint, and takes maxLag unless that is zero.
func (c *Client) CreateFeed(ctx context.Context, name string, maxLag time.Duration) (Feed, error) {
	snapshot, err := c.cluster.NewSnapshot(ctx)
	if err != nil {
		return Feed{}, err
	}
	return c.CreateFeedAt(ctx, name, maxLag, snapshot)
}

// CreateFeedAt is CreateFeed at an earlier snapshot, which garbage collection has not passed.
func (c *Client) CreateFeedAt(ctx context.Context, name string, maxLag time.Duration, snapshot *client.Snapshot) (Feed, error) {
	if maxLag < 0 {
		return Feed{}, fmt.Errorf("%w: maxLag is %s, expected a positive duration", ErrInvalidFeed, maxLag)
	}
	return c.positionFeed(ctx, &pb.FeedRequest{Operation: pb.FeedRequest_CREATE, Name: name, MaxLagNs: maxLag.Nanoseconds()}, snapshot)
}

// AcknowledgeFeed advances a feed to checkpoint. An earlier checkpoint has no effect. It needs no shard,
// so during an outage checkpoint must already be committed for the rows that its consumer reads.
func (c *Client) AcknowledgeFeed(ctx context.Context, name string, checkpoint client.Token) (Feed, error) {
	snapshot, err := c.cluster.OpenSnapshot(ctx, checkpoint.LimitToRanges())
	if err != nil {
		return Feed{}, err
	}
	return c.positionFeed(ctx, &pb.FeedRequest{Operation: pb.FeedRequest_ACKNOWLEDGE, Name: name}, snapshot)
}

// positionFeed commits the checkpoint first, so that a reboot of all coordinators leaves no feed
// with a token that the next timeline rejects.
func (c *Client) positionFeed(ctx context.Context, request *pb.FeedRequest, snapshot *client.Snapshot) (Feed, error) {
	if request.Operation == pb.FeedRequest_CREATE {
		// The checkpoint can take longer than a short GC retention. The request reports a snapshot that is too old.
		if release, err := snapshot.Pin(ctx); err == nil {
			defer release()
		}
	}
	if err := c.cluster.CommitCheckpoint(ctx, snapshot); err != nil {
		return Feed{}, err
	}
	request.Timestamp, request.Token = uint64(snapshot.Timestamp()), snapshot.Token().String()
	feed, err := c.requestActiveFeed(ctx, request)
	if err != nil {
		return Feed{}, err
	}
	if err = c.cluster.CheckToken(ctx, feed.Checkpoint.LimitToRanges()); errors.Is(err, client.ErrTimelineMismatch) {
		return Feed{}, fmt.Errorf("%w: the checkpoint of %q precedes a reboot of most coordinators that may have lost its commits; delete it, create it again, and start from a new export", ErrFeedExpired, request.Name)
	}
	return feed, err
}

// GetFeed returns a feed that has not expired.
func (c *Client) GetFeed(ctx context.Context, name string) (Feed, error) {
	return c.requestActiveFeed(ctx, &pb.FeedRequest{Name: name})
}

// ListFeeds returns all feeds by name, expired ones included.
func (c *Client) ListFeeds(ctx context.Context) ([]Feed, error) {
	return c.updateFeeds(ctx, &pb.FeedRequest{})
}

// DeleteFeed returns the remaining feeds. It also succeeds if no feed has the name.
func (c *Client) DeleteFeed(ctx context.Context, name string) ([]Feed, error) {
	if err := validateFeedName(name); err != nil {
		return nil, err
	}
	return c.updateFeeds(ctx, &pb.FeedRequest{Operation: pb.FeedRequest_DELETE, Name: name})
}

func validateFeedName(name string) error {
	if !feedNamePattern.MatchString(name) {
		return fmt.Errorf("%w: name is %.100q, expected 1 to 64 ASCII letters and digits, or '.', '_' and '-' after the first", ErrInvalidFeed, name)
	}
	return nil
}

func (c *Client) requestActiveFeed(ctx context.Context, request *pb.FeedRequest) (Feed, error) {
	if err := validateFeedName(request.Name); err != nil {
		return Feed{}, err
	}
	feeds, err := c.updateFeeds(ctx, request)
	switch index := slices.IndexFunc(feeds, func(feed Feed) bool { return feed.Name == request.Name }); {
	case err != nil:
		return Feed{}, err
	case index < 0:
		return Feed{}, fmt.Errorf("%w: %q", ErrFeedNotFound, request.Name)
	case feeds[index].ExpiryCause != "":
		return Feed{}, fmt.Errorf("%w: %q, with the cause %s; delete it, create it again, and start from a new export", ErrFeedExpired, request.Name, feeds[index].ExpiryCause)
	default:
		return feeds[index], nil
	}
}

func (c *Client) updateFeeds(ctx context.Context, request *pb.FeedRequest) ([]Feed, error) {
	if request.Operation != pb.FeedRequest_LIST {
		timestamp, err := c.cluster.AllocateTimestamp(ctx)
		if err != nil {
			return nil, err
		}
		if c.feedCallTimestamp > timestamp {
			return nil, fmt.Errorf("%w: the call timestamp %s is above the current timestamp %s", client.ErrFutureTimestamp, c.feedCallTimestamp, timestamp)
		}
		request.CallTimestamp = uint64(cmp.Or(c.feedCallTimestamp, timestamp))
	}
	response, err := routing.CallCoordinator(ctx, c.router, pb.CoordinatorClient.UpdateFeeds, request)
	if status.Convert(err).Message() == pb.FeedRequestOvertaken {
		if c.feedCallTimestamp != 0 {
			return nil, fmt.Errorf("%w %s; repeat the call with a new one", ErrFeedCallSuperseded, c.feedCallTimestamp)
		}
		return c.updateFeeds(ctx, request.CloneVT())
	} else if status.Code(err) == codes.FailedPrecondition {
		return nil, fmt.Errorf("%w: %s", ErrInvalidFeed, status.Convert(err).Message())
	} else if err != nil {
		return nil, err
	}
	return convertFeeds(response.Feeds), nil
}

func convertFeeds(statuses []*pb.FeedStatus) []Feed {
	feeds := make([]Feed, len(statuses))
	for index, feed := range statuses {
		checkpoint, _ := client.ParseToken(feed.Token) // positionFeed has formatted it.
		feeds[index] = Feed{
			Name: feed.Name, Checkpoint: checkpoint, RetainedBytes: feed.RetainedBytes, ExpiryCause: feed.ExpiryCause,
			LagMilliseconds: time.Duration(feed.LagNs).Milliseconds(), MaxLagMilliseconds: time.Duration(feed.MaxLagNs).Milliseconds(),
		}
	}
	return feeds
}
