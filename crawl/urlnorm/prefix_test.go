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
		"https://site.example/%c3":      "https://site.example/%C3",
		"https://site.example/100%25":   "https://site.example/100%25",
		"https://site.example/100%x":    "https://site.example/100%25x",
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

func TestNormalizePrefixRejectsIncompleteEscape(t *testing.T) {
	for _, suffix := range []string{"%", "%C", "%c", "%C3%A", "?q=%", "?q=%2", "%%", "%\tC", "%C\r\n"} {
		_, err := NormalizePrefix("https://site.example/caf" + suffix)
		require.ErrorIs(t, err, errPrefixEndsInEscape, suffix)
	}
}
