package urlnorm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNormalizePrefixKeepsItsEnd(t *testing.T) {
	for rawPrefix, expected := range map[string]string{
		"https://Site.example":          "https://site.example/",
		"https://site.example:443":      "https://site.example/",
		"https://site.example/":         "https://site.example/",
		"https://site.example/.":        "https://site.example/.",
		"https://site.example/%2e":      "https://site.example/.",
		"https://site.example/a/..":     "https://site.example/a/..",
		`https://site.example\.`:        "https://site.example/.",
		"https://site.example/a/../b/.": "https://site.example/b/.",
		"https://site.example/ ":        "https://site.example/%20",
		"https://site.example?":         "https://site.example/?",
		"https://site.example/é?x":      "https://site.example/%C3%A9?x",
	} {
		actual, err := NormalizePrefix(rawPrefix)
		require.NoError(t, err, rawPrefix)
		require.Equal(t, expected, actual, rawPrefix)
	}
	for _, rawPrefix := range []string{"https://site.example/#/admin", "https://site.example#", "site.example/a", "https://"} {
		_, err := NormalizePrefix(rawPrefix)
		require.Error(t, err, rawPrefix)
	}
}
