package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api/transfer"
	"github.com/cutwater/cutwater/internal/network/security"
)

const (
	maxIdleConnections = 1024
	maxErrorBodyBytes  = 1 << 20
	// waitResponseMargin is the time left for the error of a Wait to arrive.
	waitResponseMargin = 100 * time.Millisecond
	// statusResponseMargin also lets the gateway ask the coordinators what they wait for.
	statusResponseMargin = time.Second
	// maxStatusTimeout is the gateway's default, which a later deadline does not extend.
	maxStatusTimeout = 30 * time.Second
)

// Client calls one gateway. It is safe for concurrent use and never retries:
// see IsRetryable. A call fails with *Error, *ConnectionError or ctx.Err().
type Client struct {
	endpoint   string
	token      string
	httpClient *http.Client
	transport  *http.Transport
}

// Credentials are what a Client needs for a gateway that has TLS.
type Credentials struct {
	// CAFile holds the authorities to trust. If it is empty they are the system's.
	CAFile string
	Token  string
}

// NewClient returns a Client for endpoint, such as "http://127.0.0.1:7400". It
// does not connect.
func NewClient(endpoint string) (*Client, error) {
	return NewClientWithCredentials(endpoint, Credentials{})
}

// NewClientWithCredentials is NewClient with credentials. It refuses to send a token
// in clear text to another machine.
func NewClientWithCredentials(endpoint string, credentials Credentials) (*Client, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, fmt.Errorf("endpoint %q is not an http or https URL", endpoint)
	}
	if credentials.Token != "" && parsed.Scheme != "https" && !security.IsLoopback(parsed.Host) {
		return nil, fmt.Errorf("endpoint %q would get the token in clear text; use https, or no token", endpoint)
	}
	tlsConfig := &tls.Config{}
	if credentials.CAFile != "" {
		if tlsConfig.RootCAs, err = security.LoadCAFile(credentials.CAFile); err != nil {
			return nil, fmt.Errorf("CA file: %w", err)
		}
	}
	transport := &http.Transport{
		TLSClientConfig:     tlsConfig,
		Proxy:               http.ProxyFromEnvironment,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	// A redirect could take the token to a URL in clear text.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	httpClient := &http.Client{Transport: transfer.NewTransport(transport), CheckRedirect: refuseRedirect}
	return &Client{endpoint: strings.TrimRight(endpoint, "/"), token: credentials.Token, httpClient: httpClient, transport: transport}, nil
}

// SetDialer replaces TCP, and any proxy, by dial. Call it before the first request.
func (c *Client) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.transport.Proxy, c.transport.DialContext = nil, dial
}

// Close closes the idle connections.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// CheckReady returns nil once the gateway has opened the index.
func (c *Client) CheckReady(ctx context.Context) error {
	_, err := c.GetReadiness(ctx)
	return err
}

// GetReadiness is CheckReady with the gateway's response.
func (c *Client) GetReadiness(ctx context.Context) (*ReadyResponse, error) {
	return call[ReadyResponse](ctx, c, http.MethodGet, "/v1/ready", nil, nil)
}

// Ingest submits body, which holds JSON Lines, and returns once every valid
// record is committed. Invalid records are reported in the response, not as an
// error. After an error any subset of the records may be committed.
func (c *Client) Ingest(ctx context.Context, body io.Reader) (*IngestResponse, error) {
	return call[IngestResponse](ctx, c, http.MethodPost, "/v1/ingest", nil, body)
}

// IngestWithPriority is Ingest with a priority.
func (c *Client) IngestWithPriority(ctx context.Context, body []byte, priority Priority) (*IngestResponse, error) {
	return call[IngestResponse](ctx, c, http.MethodPost, "/v1/ingest", buildIngestQuery(ctx, priority), bytes.NewReader(body))
}

// Wait returns once default queries on this gateway show every change committed
// at or below through; zero means before the call. It fails with CodeBlocked if a
// quarantined page holds the watermark back. Only ctx bounds the wait: just before
// its deadline the call fails with CodeTimeout, or with CodeBlocked if pages wait
// for an unavailable shard.
func (c *Client) Wait(ctx context.Context, through client.Token) (*WaitResponse, error) {
	return c.sendWait(ctx, through, url.Values{})
}

// WaitForFirstStage is Wait without regard to the ranking views.
func (c *Client) WaitForFirstStage(ctx context.Context, through client.Token) (*WaitResponse, error) {
	return c.sendWait(ctx, through, url.Values{"skip_ranking_views": {"true"}})
}

func (c *Client) sendWait(ctx context.Context, through client.Token, query url.Values) (*WaitResponse, error) {
	setToken(query, "through", through)
	if deadline, ok := ctx.Deadline(); ok && time.Until(deadline) > 2*waitResponseMargin {
		query.Set("timeout", (time.Until(deadline) - waitResponseMargin).Round(time.Millisecond).String())
	}
	return call[WaitResponse](ctx, c, http.MethodPost, "/v1/wait", query, nil)
}

// CountInlinks returns the number of links to target.
func (c *Client) CountInlinks(ctx context.Context, target string, options ReadOptions) (*CountResponse, error) {
	return call[CountResponse](ctx, c, http.MethodGet, "/v1/count", options.encodeQuery(url.Values{"url": {target}}), nil)
}

// ListInlinks returns one page of the links to target.
func (c *Client) ListInlinks(ctx context.Context, target string, options ListOptions) (*InlinksResponse, error) {
	return call[InlinksResponse](ctx, c, http.MethodGet, "/v1/inlinks", options.encodeQuery(url.Values{"url": {target}}), nil)
}

// ListDuplicates returns the cluster of pageURL with one page of its members.
func (c *Client) ListDuplicates(ctx context.Context, pageURL string, options ListOptions) (*DuplicatesResponse, error) {
	return call[DuplicatesResponse](ctx, c, http.MethodGet, "/v1/duplicates", options.encodeQuery(url.Values{"url": {pageURL}}), nil)
}

// GetDomain returns the summary of the registrable domain of name, a host or URL.
func (c *Client) GetDomain(ctx context.Context, name string, options ReadOptions) (*DomainResponse, error) {
	return call[DomainResponse](ctx, c, http.MethodGet, "/v1/domain", options.encodeQuery(url.Values{"name": {name}}), nil)
}

// GetPage returns the indexed version of pageURL.
func (c *Client) GetPage(ctx context.Context, pageURL string, options ReadOptions) (*PageResponse, error) {
	return call[PageResponse](ctx, c, http.MethodGet, "/v1/page", options.encodeQuery(url.Values{"url": {pageURL}}), nil)
}

// Lookup returns several views of several URLs at one snapshot.
func (c *Client) Lookup(ctx context.Context, request LookupRequest, options ReadOptions) (*LookupResponse, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode lookup request: %w", err)
	}
	return call[LookupResponse](ctx, c, http.MethodPost, "/v1/lookup", options.encodeQuery(url.Values{}), bytes.NewReader(body))
}

// Verify recomputes the views at one snapshot. Differing rows are reported in
// the response, not as an error.
func (c *Client) Verify(ctx context.Context, options VerifyOptions) (*VerifyResponse, error) {
	query := url.Values{"replicas": {strconv.FormatBool(options.CompareReplicas)}}
	path := "/v1/verify"
	if options.Repair {
		path = "/v1/repair"
	}
	return call[VerifyResponse](ctx, c, http.MethodPost, path, query, nil)
}

// GetStatus describes the cluster, the index and the gateway.
func (c *Client) GetStatus(ctx context.Context) (*StatusResponse, error) {
	// The gateway must give up before ctx ends, since its error names the cause.
	query := url.Values{}
	if deadline, ok := ctx.Deadline(); ok {
		remaining := time.Until(deadline)
		if timeout := max(remaining-statusResponseMargin, remaining/2).Round(time.Millisecond); timeout > 0 && timeout < maxStatusTimeout {
			query.Set("timeout", timeout.String())
		}
	}
	return call[StatusResponse](ctx, c, http.MethodGet, "/v1/status", query, nil)
}

// Drain returns once the store storeName holds no replica.
func (c *Client) Drain(ctx context.Context, storeName string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/drain", url.Values{"store": {storeName}}, nil)
	return err
}

// ResolveStoreName returns the value for Drain that keeps naming the same store.
func (c *Client) ResolveStoreName(ctx context.Context, storeName string) (string, error) {
	response, err := call[DrainResponse](ctx, c, http.MethodPost, "/v1/drain", url.Values{"store": {storeName}, "dry_run": {"true"}}, nil)
	if err != nil {
		return "", err
	}
	return response.Store, nil
}

// DeclareLost tells the cluster that the disk of storeName is permanently lost.
func (c *Client) DeclareLost(ctx context.Context, storeName string) error {
	_, err := call[struct{}](ctx, c, http.MethodPost, "/v1/declare-lost", url.Values{"store": {storeName}}, nil)
	return err
}

func (o ReadOptions) encodeQuery(query url.Values) url.Values {
	if o.Fresh {
		query.Set("fresh", "true")
	}
	setToken(query, "min_snapshot", o.Minimum)
	setToken(query, "snapshot", o.Exact)
	setToken(query, "indexed_through", o.IndexedThrough)
	setTimestamp(query, ParameterIndexID, o.IndexID)
	return query
}

func (o ListOptions) encodeQuery(query url.Values) url.Values {
	if o.Limit != 0 {
		query.Set("limit", strconv.Itoa(o.Limit))
	}
	if o.Cursor != "" {
		query.Set("cursor", o.Cursor)
		return query
	}
	return o.ReadOptions.encodeQuery(query)
}

func setToken(query url.Values, name string, token client.Token) {
	if !token.IsZero() {
		query.Set(name, token.String())
	}
}

func setTimestamp(query url.Values, name string, timestamp client.Timestamp) {
	if timestamp != 0 {
		query.Set(name, timestamp.String())
	}
}

func call[Response any](ctx context.Context, c *Client, method, path string, query url.Values, body io.Reader) (*Response, error) {
	response, err := c.sendRequest(ctx, method, path, query, body)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, c.wrapConnectionError(ctx, err)
	}
	result := new(Response)
	if err := json.Unmarshal(content, result); err != nil {
		if isTruncatedJSON(content) {
			return nil, c.wrapConnectionError(ctx, fmt.Errorf("response of %s ends after %d bytes: %w", path, len(content), io.ErrUnexpectedEOF))
		}
		return nil, &Error{StatusCode: response.StatusCode, Code: CodeInternal,
			Message: fmt.Sprintf("response of %s%s is not the expected JSON: %v", c.endpoint, path, err)}
	}
	return result, nil
}

// isTruncatedJSON reports whether content is a proper prefix of a JSON value.
func isTruncatedJSON(content []byte) bool {
	err := json.NewDecoder(bytes.NewReader(content)).Decode(new(json.RawMessage))
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// sendRequest returns a response only if its status is 200.
func (c *Client) sendRequest(ctx context.Context, method, path string, query url.Values, body io.Reader) (*http.Response, error) {
	request, err := buildRequest(ctx, method, c.endpoint+path, query, body)
	if err != nil {
		return nil, fmt.Errorf("build request for %s: %w", path, err)
	}
	setImportAttempt(request)
	setCallTimestamp(request)
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, c.wrapConnectionError(ctx, err)
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer func() { _ = response.Body.Close() }()
	return nil, decodeError(response)
}

func decodeError(response *http.Response) *Error {
	// The status alone classifies a response whose body is incomplete.
	content, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	var body ErrorResponse
	if json.Unmarshal(content, &body) != nil || body.Error == nil {
		body.Error = &Error{Message: fmt.Sprintf("unexpected response %.200q", bytes.TrimSpace(content))}
	}
	body.Error.StatusCode = response.StatusCode
	if seconds, err := strconv.Atoi(response.Header.Get("Retry-After")); err == nil {
		body.Error.RetryAfter = time.Duration(seconds) * time.Second
	}
	return body.Error
}

func (c *Client) wrapConnectionError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err
	}
	return &ConnectionError{Endpoint: c.endpoint, Cause: err}
}
