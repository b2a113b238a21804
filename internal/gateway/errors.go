package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/observer"
)

var errShuttingDown = errors.New("gateway is shutting down")

// timeoutError is the cause of a request context whose timeout expired.
type timeoutError time.Duration

func (e timeoutError) Error() string {
	return fmt.Sprintf("request exceeded its timeout of %s", time.Duration(e))
}

func newError(code, format string, arguments ...any) *api.Error {
	return &api.Error{StatusCode: api.GetStatusCode(code), Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newInvalidRequestError(format string, arguments ...any) error {
	return newError(api.CodeInvalidRequest, format, arguments...)
}

// classifyError returns the response for err, the error of a request with ctx.
func classifyError(ctx context.Context, err error) *api.Error {
	if failure, ok := errors.AsType[*api.Error](err); ok {
		return failure
	}
	if blocked, ok := errors.AsType[*observer.BlockedError](err); ok {
		failure := newError(api.CodeBlocked, "blocked pages hold the watermark back")
		failure.BlockedRows = convertBlockedRows(blocked.Rows)
		for _, row := range failure.BlockedRows[:min(len(failure.BlockedRows), maxNamedBlockedRows)] {
			failure.Message += fmt.Sprintf("; %s: %s", row.URL, row.Cause)
		}
		return failure
	}
	if cause := context.Cause(ctx); cause != nil {
		code := api.CodeUnavailable
		if _, ok := errors.AsType[timeoutError](cause); ok {
			code = api.CodeTimeout
		}
		// err names the step that was interrupted, and usually ends with the cause.
		step := strings.TrimSuffix(strings.TrimSuffix(err.Error(), cause.Error()), ctx.Err().Error())
		return newError(code, "%s", strings.TrimRight(fmt.Sprintf("%v: %s", cause, step), ": "))
	}
	code := api.CodeInternal
	switch {
	case errors.Is(err, client.ErrOverloaded):
		code = api.CodeOverloaded
	case errors.Is(err, client.ErrSnapshotTooOld), errors.Is(err, admin.ErrFeedExpired):
		code = api.CodeSnapshotTooOld
	case errors.Is(err, admin.ErrFeedNotFound):
		code = api.CodeNotFound
	case errors.Is(err, linkindex.ErrBlockSuperseded), errors.Is(err, admin.ErrFeedCallSuperseded):
		code = api.CodeSuperseded
	case errors.Is(err, linkindex.ErrExpiryStepUnavailable):
		code = api.CodeStepUnavailable
	case errors.Is(err, admin.ErrRefused):
		code = api.CodeRefused
	case errors.Is(err, admin.ErrRestoreRefused):
		code = api.CodeRestoreRefused
	case errors.Is(err, client.ErrFutureTimestamp), errors.Is(err, admin.ErrMalformedBackup), errors.Is(err, client.ErrTooLarge), errors.Is(err, linkindex.ErrInvalidURL), errors.Is(err, linkindex.ErrInvalidBlock),
		errors.Is(err, linkindex.ErrInvalidCheckpoint), errors.Is(err, linkindex.ErrInvalidFilter), errors.Is(err, linkindex.ErrInvalidExpiry), errors.Is(err, linkindex.ErrInvalidCommitLimit), errors.Is(err, admin.ErrInvalidFeed):
		code = api.CodeInvalidRequest
	case isTransientError(err):
		code = api.CodeUnavailable
	}
	return newError(code, "%v", err)
}

// isTransientError reports whether err is due to the cluster's present state
// rather than to the data.
func isTransientError(err error) bool {
	return client.IsTransient(err) || errors.Is(err, context.DeadlineExceeded) ||
		errors.Is(err, context.Canceled) || errors.Is(err, errShuttingDown) || errors.Is(err, client.ErrClusterReplaced)
}

// maxNamedBlockedRows bounds the pages that an error message names.
const maxNamedBlockedRows = 5

func convertBlockedRows(rows []client.BlockedRow) []api.BlockedRow {
	converted := make([]api.BlockedRow, len(rows))
	for index, row := range rows {
		converted[index] = api.BlockedRow{URL: linkindex.GetRowURL(row.Row), Cause: row.Cause, Quarantined: row.Quarantined}
	}
	return converted
}

func writeError(writer http.ResponseWriter, failure *api.Error) {
	if failure.Code == api.CodeOverloaded || failure.Code == api.CodeUnavailable {
		seconds := max(failure.RetryAfter.Round(time.Second)/time.Second, 1)
		writer.Header().Set("Retry-After", strconv.Itoa(int(seconds)))
	}
	writeJSON(writer, failure.StatusCode, api.ErrorResponse{Error: failure})
}
