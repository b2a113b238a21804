package api

import (
	"context"
	"net/http"
	"net/url"
)

// FollowedRedirects describes the redirects whose links an answer includes.
type FollowedRedirects struct {
	// SourceCount counts the included URLs from which redirects lead to the target.
	SourceCount int `json:"source_count"`
	// Truncated reports that there are more, so that the count is a lower bound.
	Truncated bool `json:"truncated"`
}

// RedirectSource is a URL from which HopCount redirects lead to the queried URL.
type RedirectSource struct {
	URL        string `json:"url"`
	RedirectTo string `json:"redirect_to"`
	HopCount   int    `json:"hops"`
	// InlinkCount is the number of links to URL itself.
	InlinkCount int64 `json:"count"`
}

// RedirectsResponse has the redirects from and to URL.
type RedirectsResponse struct {
	URL string `json:"url"`
	// Chain has the target of each hop from URL. It is empty if URL is not a redirect.
	Chain []string `json:"chain"`
	// Loop reports that the last item of Chain is URL or an earlier item.
	Loop           bool `json:"loop"`
	ChainTruncated bool `json:"chain_truncated"`
	// Sources is ordered by HopCount. Truncated reports that there are more.
	Sources   []RedirectSource `json:"sources"`
	Truncated bool             `json:"truncated"`
	Snapshot
}

// GetRedirects returns the redirects from and to pageURL.
func (c *Client) GetRedirects(ctx context.Context, pageURL string, options ReadOptions) (*RedirectsResponse, error) {
	return call[RedirectsResponse](ctx, c, http.MethodGet, "/v1/redirects", options.encodeQuery(url.Values{"url": {pageURL}}), nil)
}

// CountRedirectedInlinks is CountInlinks with the links to the URLs that redirect to target.
func (c *Client) CountRedirectedInlinks(ctx context.Context, target string, options ReadOptions) (*CountResponse, error) {
	return call[CountResponse](ctx, c, http.MethodGet, "/v1/count", options.encodeQuery(url.Values{"url": {target}, "follow_redirects": {"true"}}), nil)
}

// ListRedirectedInlinks is ListInlinks with the links to the URLs that redirect to target.
func (c *Client) ListRedirectedInlinks(ctx context.Context, target string, options ListOptions) (*InlinksResponse, error) {
	return c.ListSelectedInlinks(ctx, target, InlinkSelection{FollowsRedirects: true}, options)
}
