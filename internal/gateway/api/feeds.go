package api

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
)

// FeedsResponse has all named feeds, by name.
type FeedsResponse struct {
	Feeds []admin.Feed `json:"feeds"`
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
	return call[admin.Feed](ctx, c, http.MethodPost, "/v1/feeds/create", query, nil)
}

// AcknowledgeFeed is admin.Client.AcknowledgeFeed.
func (c *Client) AcknowledgeFeed(ctx context.Context, name string, checkpoint client.Token) (*admin.Feed, error) {
	return call[admin.Feed](ctx, c, http.MethodPost, "/v1/feeds/ack", url.Values{"name": {name}, ParameterCheckpoint: {checkpoint.String()}}, nil)
}

// DeleteFeed is admin.Client.DeleteFeed.
func (c *Client) DeleteFeed(ctx context.Context, name string) (*FeedsResponse, error) {
	return call[FeedsResponse](ctx, c, http.MethodPost, "/v1/feeds/delete", url.Values{"name": {name}}, nil)
}

// ListFeeds is admin.Client.ListFeeds.
func (c *Client) ListFeeds(ctx context.Context) (*FeedsResponse, error) {
	return call[FeedsResponse](ctx, c, http.MethodGet, "/v1/feeds", nil, nil)
}
