package domain

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// NormalizeName returns the host that a user means by name, in the form that
// hosts have in normalized URLs: lower case, Punycode, no port and no trailing
// dot. name may be a host, an IPv6 address with or without brackets, or an http
// or https URL. Pass the result to Resolver.GetDomain for its registrable domain.
func NormalizeName(name string) (string, error) {
	rawURL := strings.TrimSpace(name)
	if address, err := netip.ParseAddr(rawURL); err == nil && address.Is6() {
		rawURL = "[" + rawURL + "]"
	}
	if !strings.Contains(rawURL, "://") {
		rawURL = "http://" + rawURL
	}
	normalizedURL, err := urlnorm.Normalize(rawURL)
	if err != nil {
		return "", fmt.Errorf("domain name %.120q: %w", name, err)
	}
	return urlnorm.GetHost(normalizedURL), nil
}
