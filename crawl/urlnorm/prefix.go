package urlnorm

import (
	"errors"
	"regexp"
	"strings"
)

// prefixContinuation is a character that Normalize keeps, and that completes no escape.
const prefixContinuation = "x"

var (
	// incompleteEscapePattern allows the tabs and newlines that WHATWG ignores.
	incompleteEscapePattern = regexp.MustCompile(`%[\t\r\n]*[[:xdigit:]]?[\t\r\n]*$`)

	errPrefixHasFragment  = errors.New("a prefix with a fragment matches no normalized URL")
	errPrefixEndsInEscape = errors.New("the prefix ends inside a percent escape; complete the escape, or write %25 for a literal %")
)

// NormalizePrefix returns the prefix of the normalized forms of the URLs that continue
// rawPrefix, which has a scheme and a whole host. Unlike Normalize it keeps a final "." or ".."
// segment and final spaces, and refuses a fragment, since a shorter prefix matches other URLs.
// It also refuses an incomplete final escape, whose continuations have no exact prefix in common.
func NormalizePrefix(rawPrefix string) (string, error) {
	if strings.Contains(rawPrefix, "#") {
		return "", errPrefixHasFragment
	}
	if incompleteEscapePattern.MatchString(rawPrefix) {
		return "", errPrefixEndsInEscape
	}
	complete, err := Normalize(rawPrefix)
	if err != nil {
		return "", err
	}
	// WHATWG allows any number of slashes and backslashes before the host, and ignores tabs and newlines.
	_, afterScheme, _ := strings.Cut(rawPrefix, ":")
	if !strings.ContainsAny(strings.TrimLeft(afterScheme, "/\\\t\r\n"), "/\\?") {
		return complete, nil
	}
	continued, err := Normalize(rawPrefix + prefixContinuation)
	return strings.TrimSuffix(continued, prefixContinuation), err
}
