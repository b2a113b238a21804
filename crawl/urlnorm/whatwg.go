package urlnorm

import (
	"strings"

	whatwgerrors "github.com/nlnwa/whatwg-url/errors"
	whatwg "github.com/nlnwa/whatwg-url/url"
)

// parser follows the URL Standard in escaping "^" in paths, which the library's
// default set predates.
var parser = whatwg.NewParser(
	whatwg.WithPathPercentEncodeSet(whatwg.PathPercentEncodeSet.Set('^')),
	whatwg.WithPreParseHostFunc(encodeHost),
	whatwg.WithPostParseHostFunc(decodeHost),
)

// formatNormalURL applies the rules that follow WHATWG parsing.
func formatNormalURL(parsed *whatwg.Url) (string, error) {
	if parsed.Scheme() != "http" && parsed.Scheme() != "https" {
		return "", ErrUnsupportedScheme
	}
	host := strings.TrimSuffix(parsed.Hostname(), ".")
	if err := validateHost(host); err != nil {
		return "", err
	}
	buffer := make([]byte, 0, 256)
	buffer = append(append(append(buffer, parsed.Scheme()...), "://"...), host...)
	if port := parsed.Port(); port != "" {
		buffer = append(append(buffer, ':'), port...)
	}
	// Only the serialized URL distinguishes an empty query from an absent one.
	_, afterScheme, _ := strings.Cut(parsed.Href(true), "//")
	buffer = appendNormalEscapes(buffer, afterScheme[strings.IndexByte(afterScheme, '/'):])
	if len(buffer) > MaxURLBytes {
		return "", ErrTooLong
	}
	return string(buffer), nil
}

// describeParseError omits the copy of the input in the library's error text.
func describeParseError(err error) string {
	if whatwgerrors.Type(err) == whatwgerrors.MissingSchemeNonRelativeURL {
		return "expected an absolute URL that starts with http:// or https://"
	}
	if whatwgerrors.Type(err) == whatwgerrors.DomainInvalidCodePoint {
		return "host is not a valid domain name or IP address"
	}
	return string(whatwgerrors.Type(err))
}
