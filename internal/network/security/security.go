package security

import (
	"net/netip"
	"net/url"
)

// IsLoopback reports whether address, a host with or without a port, names this
// machine without the help of DNS.
func IsLoopback(address string) bool {
	host := (&url.URL{Host: address}).Hostname()
	parsed, err := netip.ParseAddr(host)
	return host == "localhost" || (err == nil && parsed.IsLoopback())
}
