package domain

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/weppos/publicsuffix-go/publicsuffix"
)

func FuzzGetDomain(f *testing.F) {
	resolver := newDefaultResolver(f)
	for _, name := range []string{"a.b.example.co.uk", "a.city.kawasaki.jp", "a.b.compute.amazonaws.com", "https://BÜCHER.example./", "0x7.1"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		host, err := NormalizeName(name)
		if err != nil {
			return
		}
		// The library fails on a bare suffix, and knows nothing of addresses.
		expected, err := publicsuffix.Domain(host)
		if _, addressErr := netip.ParseAddr(strings.Trim(host, "[]")); err != nil || addressErr == nil {
			expected = host
		}
		require.Equal(t, expected, resolver.GetDomain(host))
	})
}
