package api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
)

// HeaderCallTimestamp holds a FeedsResponse.CallTimestamp, which orders all copies of a request
// before later calls. It is no parameter, which a gateway of an earlier release would refuse.
const HeaderCallTimestamp = "Cutwater-Call-Timestamp"

// FeedsResponse has all named feeds, by name.
type FeedsResponse struct {
	Feeds []admin.Feed `json:"feeds"`
	// CallTimestamp is a new timestamp. Only ListFeeds returns one.
	CallTimestamp client.Timestamp `json:"call_timestamp,omitzero"`
}

type callTimestampKey struct{}

func setCallTimestamp(request *http.Request) {
	if timestamp, _ := request.Context().Value(callTimestampKey{}).(client.Timestamp); timestamp != 0 {
		request.Header.Set(HeaderCallTimestamp, timestamp.String())
	}
}

// changeFeed sends a request with HeaderCallTimestamp, and again if a concurrent deletion supersedes it.
func changeFeed[Response any](ctx context.Context, c *Client, path string, query url.Values) (*Response, error) {
	for {
		listed, err := c.ListFeeds(ctx)
		if err != nil {
			return nil, err
		}
		response, err := call[Response](context.WithValue(ctx, callTimestampKey{}, listed.CallTimestamp), c, http.MethodPost, path, query, nil)
		if failure, ok := errors.AsType[*Error](err); !ok || failure.Code != CodeSuperseded {
			return response, err
		}
	}
}

// CreateFeed is admin.Client.CreateFeed.
func (c *Client) CreateFeed(ctx context.Context, name string, maxLag time.Duration) (*admin.Feed, error) {
	return c.CreateFeedAt(ctx, name, maxLag, client.Token{})
}

// CreateFeedAt is admin.Client.CreateFeedAt, or CreateFeed if checkpoint is zero.
func (c *Client) CreateFeedAt(ctx context.Context, name string, maxLag time.Duration, checkpoint client.Token) (*admin.Feed, error) {
	query := url.Values{"name": {name}}
	setToken(query, ParameterCheckpoint, checkpoint)
	if maxLag != 0 {
		query.Set("max_lag", maxLag.String())
	}
	return changeFeed[admin.Feed](ctx, c, "/v1/feeds/create", query)
}

// AcknowledgeFeed is admin.Client.AcknowledgeFeed.
func (c *Client) AcknowledgeFeed(ctx context.Context, name string, checkpoint client.Token) (*admin.Feed, error) {
	return changeFeed[admin.Feed](ctx, c, "/v1/feeds/ack", url.Values{"name": {name}, ParameterCheckpoint: {checkpoint.String()}})
}

// DeleteFeed is admin.Client.DeleteFeed.
func (c *Client) DeleteFeed(ctx context.Context, name string) (*FeedsResponse, error) {
	return changeFeed[FeedsResponse](ctx, c, "/v1/feeds/delete", url.Values{"name": {name}})
}

// ListFeeds is admin.Client.ListFeeds.
func (c *Client) ListFeeds(ctx context.Context) (*FeedsResponse, error) {
	return call[FeedsResponse](ctx, c, http.MethodGet, "/v1/feeds", nil, nil)
}
