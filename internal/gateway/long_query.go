package gateway

import (
	"io"
	"net/http"

	"github.com/cutwater/cutwater/internal/api"
)

// maxQueryBodyBytes holds the longest cursor and URL, with every byte escaped.
const maxQueryBodyBytes = 128 << 10

// readQueryFromBody turns a POST with api.HeaderQueryMethod into the request that it stands for.
func (r *request) readQueryFromBody() *api.Error {
	method := r.Header.Get(api.HeaderQueryMethod)
	if method == "" {
		return nil
	}
	if r.Method != http.MethodPost || r.URL.RawQuery != "" {
		return newError(api.CodeInvalidRequest, "header %s requires method POST, and all parameters in the body", api.HeaderQueryMethod)
	}
	body := newBodyReader(r)
	defer body.Close()
	query, err := io.ReadAll(io.LimitReader(body, maxQueryBodyBytes+1))
	if err != nil {
		return newError(api.CodeUnavailable, "read request body: %v", err)
	}
	if len(query) > maxQueryBodyBytes {
		return newError(api.CodeInvalidRequest, "the parameters in the body exceed %d bytes", maxQueryBodyBytes)
	}
	r.Request = r.Clone(r.Context())
	r.Method, r.URL.RawQuery, r.Body, r.ContentLength = method, string(query), http.NoBody, 0
	return nil
}
