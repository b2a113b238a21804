package api

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"

	"github.com/cutwater/cutwater/client"
)

const (
	// ParameterIndexID makes a request fail with CodeSnapshotTooOld on any other index.
	ParameterIndexID = "index_id"
	// HeaderQueryMethod marks a POST whose body is the query string of a request with this method.
	HeaderQueryMethod = "Cutwater-Query-Method"
	// maxInlineQueryBytes is half of nginx's default limit on a request line.
	maxInlineQueryBytes = 4 << 10
)

type indexIDKey struct{}

// WithIndexID adds ParameterIndexID to the requests of the returned context, unless indexID is zero.
func WithIndexID(ctx context.Context, indexID client.Timestamp) context.Context {
	return context.WithValue(ctx, indexIDKey{}, indexID)
}

// buildRequest moves a query string that a proxy might refuse into the body, if there is no other.
func buildRequest(ctx context.Context, method, address string, query url.Values, body io.Reader) (*http.Request, error) {
	parameters := url.Values{}
	maps.Copy(parameters, query)
	indexID, _ := ctx.Value(indexIDKey{}).(client.Timestamp)
	setTimestamp(parameters, ParameterIndexID, indexID)
	encoded := parameters.Encode()
	if len(encoded) <= maxInlineQueryBytes || body != nil {
		return http.NewRequestWithContext(ctx, method, strings.TrimSuffix(address+"?"+encoded, "?"), body)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, strings.NewReader(encoded))
	if err == nil {
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		request.Header.Set(HeaderQueryMethod, method)
	}
	return request, err
}
