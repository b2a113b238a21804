package domain

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/weppos/publicsuffix-go/publicsuffix"

	"github.com/cutwater/cutwater/crawl/internal/corpus"
)

func newDefaultResolver(tb testing.TB) *Resolver {
	tb.Helper()
	resolver, err := NewResolver(GetDefaultSuffixList())
	require.NoError(tb, err)
	return resolver
}

func TestGetDomain(t *testing.T) {
	resolver := newDefaultResolver(t)
	for host, expected := range map[string]string{
		"a.b.example.co.uk": "example.co.uk",
		"one.github.io":     "one.github.io",
		"github.io":         "github.io",
		"co.uk":             "co.uk",
		"www.example.com":   "example.com",
		"example-two.com":   "example-two.com",
		"a.b.unlisted":      "b.unlisted",
		"localhost":         "localhost",
		"192.0.2.7":         "192.0.2.7",
		"[2001:db8::1]":     "[2001:db8::1]",
		"":                  "",
	} {
		require.Equal(t, expected, resolver.GetDomain(host), host)
	}
	require.Zero(t, testing.AllocsPerRun(10, func() { resolver.GetDomain("a.b.example.co.uk") }))
}

func TestResolverUsesOnlyTheGivenList(t *testing.T) {
	resolver, err := NewResolver([]byte("// comment\r\n\r\n*.wild.test\r\n!free.wild.test\r\nbücher.test\r\n"))
	require.NoError(t, err)
	for host, expected := range map[string]string{
		"a.example.co.uk":        "co.uk",
		"a.b.c.wild.test":        "b.c.wild.test",
		"a.free.wild.test":       "free.wild.test",
		"a.b.xn--bcher-kva.test": "b.xn--bcher-kva.test",
	} {
		require.Equal(t, expected, resolver.GetDomain(host), host)
	}
	_, err = NewResolver([]byte("// comment\n"))
	require.ErrorContains(t, err, "no rules")
}

func TestGetDomainMatchesLibraryForEveryRule(t *testing.T) {
	resolver := newDefaultResolver(t)
	rules := publicsuffix.DefaultRules()
	for _, rule := range rules[:] {
		host := "a.b.c." + rule.Value
		expected, err := publicsuffix.Domain(host)
		require.NoError(t, err, host)
		require.Equal(t, expected, resolver.GetDomain(host), host)
	}
}

func TestPublicSuffixVectors(t *testing.T) {
	resolver := newDefaultResolver(t)
	vectorCount := 0
	for line := range strings.Lines(string(corpus.ReadFile(t, "vectors/psl-tests.txt"))) {
		fields := strings.Fields(line)
		if len(fields) != 2 || strings.HasPrefix(line, "//") {
			continue
		}
		vectorCount++
		host, err := NormalizeName(fields[0])
		if strings.HasPrefix(line, ".") {
			require.Error(t, err, line)
			continue
		}
		require.NoError(t, err, line)
		expected := host // A host with no registrable domain is its own.
		if fields[1] != "null" {
			expected, err = NormalizeName(fields[1])
			require.NoError(t, err, line)
		}
		require.Equal(t, expected, resolver.GetDomain(host), line)
	}
	require.Equal(t, 78, vectorCount)
}

func TestNormalizeName(t *testing.T) {
	for name, expected := range map[string]string{
		" Example.COM. ":               "example.com",
		"BÜCHER.example":               "xn--bcher-kva.example",
		"example.com:8080":             "example.com",
		"https://www.example.com/a":    "www.example.com",
		"HTTPS:/apex.example/":         "apex.example",
		"example.com/?to=http://b.org": "example.com",
		"intranet":                     "intranet",
		"intranet:8080/a":              "intranet",
		"3221225991":                   "192.0.2.7",
		"2001:DB8:0:0::1":              "[2001:db8::1]",
		"[2001:db8::1]":                "[2001:db8::1]",
	} {
		actual, err := NormalizeName(name)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for _, name := range []string{
		"", "a..com", "a b.com", "ftp://example.com", "ftp:/example.com", "https//example.com", "https:", "mailto:a@example.com",
		"/about", "about/team", "./a", `\about`, "?q", `"https://example.com/"`, `"example.com"`, "'example.com'", "(example.com)", "example.com,",
	} {
		_, err := NormalizeName(name)
		require.ErrorContains(t, err, "domain name", name)
	}
}

func BenchmarkGetDomain(b *testing.B) {
	resolver := newDefaultResolver(b)
	for b.Loop() {
		resolver.GetDomain("www.example.com")
	}
}
