package domain

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

var (
	// schemePattern accepts any number of slashes after http and https, as browsers do.
	schemePattern = regexp.MustCompile(`^(?i:https?:|[a-z][a-z\d+.-]*://)`)
	// plainHostPattern matches a normalized host without punctuation. URLs allow quotes,
	// commas and the like in a host, but around a name they are a mistake.
	plainHostPattern = regexp.MustCompile(`^(?:(?:\*\.)?[\w.-]+|\[.*\])$`)

	errNoHost = errors.New("expected a host such as example.com, or a URL that starts with http:// or https://")
)

// NormalizeName returns the host that a user means by name, in the form that
// hosts have in normalized URLs: lower case, Punycode, no port and no trailing
// dot. name may be a host, an IPv6 address with or without brackets, or an http
// or https URL. Pass the result to Resolver.GetDomain for its registrable domain.
// Unlike NormalizeHost, it rejects punctuation in a name that is not a URL.
func NormalizeName(name string) (string, error) {
	host, err := NormalizeHost(name)
	if err == nil && !schemePattern.MatchString(strings.TrimSpace(name)) && !plainHostPattern.MatchString(host) {
		return "", fmt.Errorf("domain name %.120q has punctuation; remove it, or pass %.120q if it is part of the host", name, "http://"+host+"/")
	}
	return host, err
}

// NormalizeHost is NormalizeName for a name that a program may have read from the
// views. It accepts every host of a normalized URL, such as "www.example,org".
func NormalizeHost(name string) (string, error) {
	host, err := parseHost(strings.TrimSpace(name))
	if err != nil {
		return "", fmt.Errorf("domain name %.120q: %w", name, err)
	}
	return host, nil
}

func parseHost(name string) (string, error) {
	if schemePattern.MatchString(name) {
		normalizedURL, err := urlnorm.Normalize(name)
		return urlnorm.GetHost(normalizedURL), err
	}
	if address, err := netip.ParseAddr(name); err == nil && address.Is6() {
		name = "[" + name + "]"
	}
	authority := name
	if end := strings.IndexAny(name, `/\?#`); end >= 0 {
		authority = name[:end]
	}
	// Before a path, a single label is as likely a directory, or a mistyped scheme.
	isRelativePath := authority != name && !strings.ContainsAny(strings.TrimSuffix(authority, ":"), ".:")
	if isRelativePath || strings.Contains(authority, "@") {
		return "", errNoHost
	}
	return parseHost("http://" + authority)
}
