package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"
)

// The values of Error.Code.
const (
	CodeInvalidRequest   = "invalid_request"
	CodeUnauthorized     = "unauthorized"
	CodeForbidden        = "forbidden"
	CodeNotFound         = "not_found"
	CodeMethodNotAllowed = "method_not_allowed"
	CodeBlocked          = "blocked"
	CodeSuperseded       = "superseded"
	CodeRefused          = "refused"
	CodeRestoreRefused   = "restore_refused"
	CodeSnapshotTooOld   = "snapshot_too_old"
	CodeStepUnavailable  = "step_unavailable"
	CodeOverloaded       = "overloaded"
	CodeInternal         = "internal"
	CodeUnavailable      = "unavailable"
	CodeTimeout          = "timeout"
)

var statusByCode = map[string]int{
	CodeInvalidRequest:   http.StatusBadRequest,
	CodeUnauthorized:     http.StatusUnauthorized,
	CodeForbidden:        http.StatusForbidden,
	CodeNotFound:         http.StatusNotFound,
	CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	CodeBlocked:          http.StatusConflict,
	CodeSuperseded:       http.StatusConflict,
	CodeRefused:          http.StatusConflict,
	CodeRestoreRefused:   http.StatusConflict,
	CodeSnapshotTooOld:   http.StatusGone,
	CodeStepUnavailable:  http.StatusGone,
	CodeOverloaded:       http.StatusTooManyRequests,
	CodeInternal:         http.StatusInternalServerError,
	CodeUnavailable:      http.StatusServiceUnavailable,
	CodeTimeout:          http.StatusGatewayTimeout,
}

// ListErrorCodes returns every value of Error.Code, sorted.
func ListErrorCodes() []string { return slices.Sorted(maps.Keys(statusByCode)) }

// GetStatusCode returns the HTTP status that accompanies the error code.
func GetStatusCode(code string) int {
	return cmp.Or(statusByCode[code], http.StatusInternalServerError)
}

// Error is a failure that the gateway reported.
type Error struct {
	// StatusCode is the HTTP status.
	StatusCode int `json:"-"`
	// RetryAfter is the Retry-After header, or zero.
	RetryAfter time.Duration `json:"-"`
	Code       string        `json:"code"`
	Message    string        `json:"message"`
	// BlockedRows is set for CodeBlocked.
	BlockedRows []BlockedRow `json:"blocked_rows,omitempty"`
}

// Error returns the message and the HTTP status on one line, so that crawled text
// in the message cannot pass for another line of a terminal or log.
func (e *Error) Error() string {
	return fmt.Sprintf("%s (HTTP %d)", strings.ReplaceAll(e.Message, "\n", `\n`), e.StatusCode)
}

// ErrorResponse is the body of every response whose status is not 200.
type ErrorResponse struct {
	Error *Error `json:"error"`
}

// ConnectionError reports that no complete response arrived. The request may
// have taken effect.
type ConnectionError struct {
	Endpoint string
	Cause    error
}

// Error names the endpoint and the cause.
func (e *ConnectionError) Error() string {
	return fmt.Sprintf("connection to gateway %s failed: %v", e.Endpoint, e.Cause)
}

// Unwrap returns the cause.
func (e *ConnectionError) Unwrap() error { return e.Cause }

// IsRetryable reports whether repeating the request that failed with err may
// succeed: err is a *ConnectionError, or an *Error with status 429, 502 or 503, or the
// 408 or 504 of a proxy's timeout. Every request of the API is safe to repeat.
func IsRetryable(err error) bool {
	if failure, ok := errors.AsType[*Error](err); ok {
		switch failure.StatusCode {
		case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable:
			return true
		case http.StatusRequestTimeout, http.StatusGatewayTimeout:
			return failure.Code == ""
		default:
			return false
		}
	}
	_, ok := errors.AsType[*ConnectionError](err)
	return ok
}

// GetRetryAfter returns the delay that the gateway asked for in err, or zero.
func GetRetryAfter(err error) time.Duration {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.RetryAfter
	}
	return 0
}
