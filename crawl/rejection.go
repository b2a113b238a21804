package crawl

import (
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// The reason codes of rejected records. They are stable: scripts and metrics
// group by them.
const (
	ReasonInvalidJSON        = "invalid_json"
	ReasonInvalidUTF8        = "invalid_utf8"
	ReasonMissingField       = "missing_field"
	ReasonInvalidField       = "invalid_field"
	ReasonConflictingFields  = "conflicting_fields"
	ReasonInvalidURL         = "invalid_url"
	ReasonURLTooLong         = "url_too_long"
	ReasonInvalidTime        = "invalid_time"
	ReasonFutureTime         = "future_time"
	ReasonTimeOutOfRange     = "time_out_of_range"
	ReasonContentHashTooLong = "content_hash_too_long"
	ReasonMetadataTooLong    = "metadata_too_long"
	ReasonRecordTooLarge     = "record_too_large"
	ReasonInvalidWARC        = "invalid_warc"
	ReasonInvalidHTTP        = "invalid_http"
	ReasonInvalidBody        = "invalid_body"
	ReasonTruncatedInput     = "truncated_input"
	ReasonInvalidCompression = "invalid_compression"
	ReasonUnsupportedFormat  = "unsupported_format"
	ReasonMissingRequest     = "request_missing"
	ReasonAmbiguousRequest   = "request_ambiguous"
	ReasonUnknown            = "unknown"
)

// RejectionError says why one input record is invalid. Other records of the
// same input are not affected.
type RejectionError struct {
	// Reason is one of the Reason constants.
	Reason string
	// Cause names the field and the value at fault.
	Cause error
}

// NewRejection returns a *RejectionError whose Cause is formatted as by
// fmt.Errorf.
func NewRejection(reason, format string, arguments ...any) error {
	return &RejectionError{Reason: reason, Cause: fmt.Errorf(format, arguments...)}
}

// NewURLRejection returns the *RejectionError for a page whose field fieldName
// holds rawURL, which urlnorm refused with cause.
func NewURLRejection(fieldName, rawURL string, cause error) error {
	reason := ReasonInvalidURL
	if errors.Is(cause, urlnorm.ErrTooLong) {
		reason = ReasonURLTooLong
	}
	return NewRejection(reason, "%s %.120q: %w", fieldName, rawURL, cause)
}

// Error returns the text of the cause.
func (e *RejectionError) Error() string { return e.Cause.Error() }

// Unwrap returns the cause.
func (e *RejectionError) Unwrap() error { return e.Cause }

// GetReason returns the reason code of the *RejectionError in err's chain, or
// ReasonUnknown if there is none.
func GetReason(err error) string {
	if rejection, ok := errors.AsType[*RejectionError](err); ok {
		return rejection.Reason
	}
	return ReasonUnknown
}

// IsRejection reports whether err's chain has a *RejectionError.
func IsRejection(err error) bool {
	_, ok := errors.AsType[*RejectionError](err)
	return ok
}
