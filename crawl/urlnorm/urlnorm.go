// Package urlnorm turns URLs into the keys of the link index.
//
// Normalization is WHATWG parsing, and then: only http and https; no fragment,
// user information or trailing host dot; host labels of 1 to 63 bytes; escapes
// of unreserved characters decoded, other escapes upper-cased, and a lone "%"
// escaped. It is idempotent. Its output is part of the stored format, which
// testdata/golden.txt pins.
package urlnorm

import (
	"errors"
	"strings"
)

// MaxURLBytes bounds a normalized URL.
const MaxURLBytes = 4096

// Every error of this package wraps one of these.
var (
	// ErrInvalid reports a URL that does not parse or whose host is invalid.
	ErrInvalid = errors.New("invalid URL")
	// ErrUnsupportedScheme reports a URL that is neither http nor https.
	ErrUnsupportedScheme = errors.New("URL scheme is not http or https")
	// ErrTooLong reports a URL longer than MaxURLBytes.
	ErrTooLong = errors.New("URL is longer than 4096 bytes")
	// ErrCostLimit reports a Base whose earlier references have used up its limit of work.
	ErrCostLimit = errors.New("earlier references of the page took too long to resolve")
)

// Normalize returns the normal form of the absolute URL rawURL. It does not
// allocate for a URL that is already normal and whose host is not an IP address.
func Normalize(rawURL string) (string, error) {
	if isNormal(rawURL) {
		return rawURL, nil
	}
	var noBase Base
	return noBase.resolveNonNormal(rawURL)
}

// GetHost returns the host of normalizedURL, without the port, as a substring.
// An IPv6 address keeps its brackets.
func GetHost(normalizedURL string) string {
	_, authority, _ := strings.Cut(normalizedURL, "//")
	if end := strings.IndexByte(authority, '/'); end >= 0 {
		authority = authority[:end]
	}
	if strings.HasPrefix(authority, "[") {
		return authority[:strings.IndexByte(authority, ']')+1]
	}
	if end := strings.IndexByte(authority, ':'); end >= 0 {
		return authority[:end]
	}
	return authority
}
