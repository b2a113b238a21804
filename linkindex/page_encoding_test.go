package linkindex

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/crawl"
)

const pageURL = "https://example.com/page"

var anyChange = rapid.Custom(func(t *rapid.T) *crawl.Change {
	change := &crawl.Change{
		URL:       pageURL,
		FetchedAt: time.Unix(0, rapid.OneOf(rapid.Int64Range(-1, 0), rapid.Int64()).Draw(t, "fetchedAt")).UTC(),
		Kind:      rapid.SampledFrom([]crawl.Kind{crawl.KindLive, crawl.KindLive, crawl.KindRedirect, crawl.KindDeleted}).Draw(t, "kind"),
	}
	switch change.Kind {
	case crawl.KindRedirect:
		change.RedirectTo = anyURL.Draw(t, "redirectTo")
	case crawl.KindLive:
		change.ContentHash, change.Truncated = anyContentHash.Draw(t, "contentHash"), rapid.Bool().Draw(t, "truncated")
		change.OmitsLinks = rapid.Bool().Draw(t, "omitsLinks")
		targets := rapid.SliceOfDistinct(anyURL, rapid.ID).Draw(t, "targets")
		slices.Sort(targets)
		for _, target := range targets {
			change.Links = append(change.Links, crawl.Link{
				URL:    target,
				Anchor: strings.Repeat("\x00é", rapid.IntRange(0, crawl.MaxAnchorBytes/3).Draw(t, "anchorLength")),
				Rel:    crawl.Rel(rapid.IntRange(0, relMask).Draw(t, "rel")),
			})
		}
	}
	return change
})

func TestPageEncodingFormat(t *testing.T) {
	value := encodePage(&crawl.Change{
		URL: pageURL, FetchedAt: time.Unix(0, 0x0102), Kind: crawl.KindLive, ContentHash: "hh", Truncated: true,
		Links: []crawl.Link{
			{URL: "https://example.com/a", Anchor: "A", Rel: crawl.RelUGC},
			{URL: "https://example.com/ab"},
		},
	})
	require.Equal(t, "\x01\x83\x00\x00\x00\x00\x00\x00\x01\x02"+"\x00"+"\x02hh"+"\x02"+"\x14\x01a\x0aA"+"\x15\x01b\x00", string(value))
}

func TestPageEncodingRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		change := anyChange.Draw(t, "change")
		require.NoError(t, validateChange(change))
		decoded, err := decodePage(pageURL, encodePage(change))
		require.NoError(t, err)
		require.Equal(t, change, decoded)
	})
}

func TestDecodePageRefusesCutExtendedAndUnknownEncodings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := encodePage(anyChange.Draw(t, "change"))
		for _, invalid := range [][]byte{
			value[:rapid.IntRange(0, len(value)-1).Draw(t, "length")],
			slices.Concat(value, []byte{0}),
			slices.Concat([]byte{pageFormat + 1}, value[1:]),
			slices.Concat([]byte{pageFormat, 4}, value[2:]),
		} {
			_, err := decodePage(pageURL, invalid)
			require.ErrorIs(t, err, errInvalidPageEncoding)
		}
	})
}

func TestCompareEncodedPagesAgreesWithCompareVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := anyChange.Draw(t, "a"), anyChange.Draw(t, "b")
		if rapid.Bool().Draw(t, "hasSameFetchTime") {
			b.FetchedAt = a.FetchedAt
		}
		order, err := compareEncodedPages(pageURL, encodePage(a), encodePage(b))
		require.NoError(t, err)
		require.Equal(t, cmp.Compare(crawl.CompareVersions(a, b), 0), cmp.Compare(order, 0))
	})
}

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
		"unknown flag":          func(c *crawl.Change) { c.Links[0].Rel = relMask + 1 },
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

func FuzzDecodePage(f *testing.F) {
	for seed := range 8 {
		f.Add(encodePage(anyChange.Example(seed)))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		change, err := decodePage(pageURL, value)
		if err != nil {
			require.ErrorIs(t, err, errInvalidPageEncoding)
			return
		}
		decoded, err := decodePage(pageURL, encodePage(change))
		require.NoError(t, err)
		require.Equal(t, change, decoded)
	})
}
