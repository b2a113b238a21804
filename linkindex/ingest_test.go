package linkindex

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestNewVersionRefusesNonCanonicalChanges(t *testing.T) {
	const target = "https://example.org/"
	for name, modify := range map[string]func(*crawl.Change){
		"other scheme":          func(c *crawl.Change) { c.URL = "ftp://example.com/" },
		"zero byte in URL":      func(c *crawl.Change) { c.URL += "\x00" },
		"long URL":              func(c *crawl.Change) { c.URL += strings.Repeat("a", crawl.MaxURLBytes) },
		"no kind":               func(c *crawl.Change) { c.Kind = 0 },
		"zero fetch time":       func(c *crawl.Change) { c.FetchedAt = time.Time{} },
		"deletion with links":   func(c *crawl.Change) { c.Kind = crawl.KindDeleted },
		"redirect to nothing":   func(c *crawl.Change) { c.Kind, c.Links = crawl.KindRedirect, nil },
		"live page redirecting": func(c *crawl.Change) { c.RedirectTo = target },
		"long content hash":     func(c *crawl.Change) { c.ContentHash = strings.Repeat("a", crawl.MaxContentHashBytes+1) },
		"relative link":         func(c *crawl.Change) { c.Links[0].URL = "/a" },
		"self-link":             func(c *crawl.Change) { c.Links[0].URL = c.URL },
		"duplicate link":        func(c *crawl.Change) { c.Links = append(c.Links, c.Links[0]) },
		"unsorted links":        func(c *crawl.Change) { c.Links = append(c.Links, crawl.Link{URL: "http://a.com/"}) },
		"long anchor":           func(c *crawl.Change) { c.Links[0].Anchor = strings.Repeat("a", crawl.MaxAnchorBytes+1) },
		"unknown flag":          func(c *crawl.Change) { c.Links[0].Rel = schema.RelMask + 1 },
		"too many links":        func(c *crawl.Change) { c.Links = buildLinks(crawl.MaxLinksPerPage+1, "a", 40, 0) },
		"too many link bytes":   func(c *crawl.Change) { c.Links = buildLinks(4096, "a", crawl.MaxURLBytes, 0) },
	} {
		change := &crawl.Change{URL: pageURL, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: []crawl.Link{{URL: target}}}
		_, err := NewVersion(change)
		require.NoError(t, err)
		modify(change)
		_, err = NewVersion(change)
		require.ErrorIs(t, err, ErrInvalidChange, name)
	}
}
