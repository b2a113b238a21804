package schema

import (
	"cmp"
	"encoding/binary"
	"fmt"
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
	change.Revision = rapid.OneOf(rapid.Int64Range(0, 1), rapid.Int64()).Draw(t, "revision")
	for _, fetchedAt := range rapid.SliceOfN(rapid.OneOf(rapid.Int64Range(-1, 0), rapid.Int64()), 0, 2).Draw(t, "revokedFetchTimes") {
		change.Revoke(&crawl.Change{FetchedAt: time.Unix(0, fetchedAt).UTC(), Revision: 1, Revocation: change.Revocation})
	}
	switch change.Kind {
	case crawl.KindDeleted:
		change.DeletionReason = crawl.DeletionReason(rapid.IntRange(int(crawl.DeletionReverted), int(crawl.DeletionBlocked)).Draw(t, "deletionReason"))
		if change.DeletionReason == crawl.DeletionBlocked {
			change.ErasedDigest = strings.Repeat(crawl.VersionDigestAlphabet, rapid.IntRange(0, 2).Draw(t, "digestCount"))
		}
	case crawl.KindRedirect:
		change.RedirectTo = anyURL.Draw(t, "redirectTo")
	case crawl.KindLive:
		change.ContentHash, change.Truncated = anyContentHash.Draw(t, "contentHash"), rapid.Bool().Draw(t, "truncated")
		if change.OmitsLinks = rapid.Bool().Draw(t, "omitsLinks"); change.OmitsLinks && rapid.Bool().Draw(t, "hasDigest") {
			change.ErasedDigest = crawl.VersionDigestAlphabet
		}
		targets := rapid.SliceOfDistinct(anyURL, rapid.ID).Draw(t, "targets")
		slices.Sort(targets)
		for _, target := range targets {
			change.Links = append(change.Links, crawl.Link{
				URL:    target,
				Anchor: strings.Repeat("\x00é", rapid.IntRange(0, crawl.MaxAnchorBytes/3).Draw(t, "anchorLength")),
				Rel:    crawl.Rel(rapid.IntRange(0, RelMask).Draw(t, "rel")),
			})
		}
	}
	return change
})

func TestPageEncodingFormat(t *testing.T) {
	value := EncodePage(&crawl.Change{
		URL: pageURL, FetchedAt: time.Unix(0, 0x0102), Kind: crawl.KindLive, ContentHash: "hh", Truncated: true,
		Links: []crawl.Link{
			{URL: "https://example.com/a", Anchor: "A", Rel: crawl.RelUGC},
			{URL: "https://example.com/ab"},
		},
	})
	require.Equal(t, "\x01\x83\x00\x00\x00\x00\x00\x00\x01\x02"+"\x00"+"\x02hh"+"\x02"+"\x14\x01a\x0aA"+"\x15\x01b\x00", string(value))
}

func TestDeletionEncodingFormat(t *testing.T) {
	const fetchTime = "\x00\x00\x00\x00\x00\x00\x00\x07"
	for expected, change := range map[string]crawl.Change{
		// The first two are the tombstones of schema versions 1 and 2.
		"\x01\x01" + fetchTime:              {},
		"\x01\x09" + fetchTime:              {DeletionReason: crawl.DeletionBlocked},
		"\x01\x05" + fetchTime + "\x01":     {DeletionReason: crawl.DeletionNonHTML},
		"\x01\x05" + fetchTime + "\x06\x01": {DeletionReason: crawl.DeletionExpired, Revision: -1},
		"\x01\x0d" + fetchTime + "\x04\x06": {DeletionReason: crawl.DeletionBlocked, Revision: 3},
		"\x01\x05" + fetchTime[:7] + "\x09\x0b\x0e\x04\x02": {
			DeletionReason: crawl.DeletionReverted, Revocation: crawl.Revocation{FetchedAt: time.Unix(0, 9), Revision: 2, Generation: 1},
		},
	} {
		change.URL, change.FetchedAt, change.Kind = pageURL, time.Unix(0, 7), crawl.KindDeleted
		require.Equal(t, expected+"\x00\x00\x00", string(EncodePage(&change)))
	}
	for _, header := range []string{"\x01\x05" + fetchTime + "\x10", "\x01\x07" + fetchTime + "\x01"} {
		_, err := decodePage(pageURL, []byte(header+"\x00\x00\x00"))
		require.ErrorContains(t, err, "extension flags")
	}
}

func TestPageEncodingRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		change := anyChange.Draw(t, "change")
		value, _, err := EncodeValidatedPage(change)
		require.NoError(t, err)
		require.Equal(t, EncodePage(change), value)
		decoded, err := decodePage(pageURL, EncodePage(change))
		require.NoError(t, err)
		require.Equal(t, change, decoded)
	})
}

func TestDecodePageRefusesCutExtendedAndUnknownEncodings(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := EncodePage(anyChange.Draw(t, "change"))
		for _, invalid := range [][]byte{
			value[:rapid.IntRange(0, len(value)-1).Draw(t, "length")],
			slices.Concat(value, []byte{0}),
			slices.Concat([]byte{PageFormat + 1}, value[1:]),
			slices.Concat([]byte{PageFormat, 4}, value[2:]),
		} {
			_, err := decodePage(pageURL, invalid)
			require.ErrorIs(t, err, ErrInvalidPageEncoding)
		}
	})
}

func TestCompareEncodedPagesAgreesWithCompareVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := anyChange.Draw(t, "a"), anyChange.Draw(t, "b")
		if rapid.Bool().Draw(t, "hasSameFetchTime") {
			b.FetchedAt = a.FetchedAt
		}
		order, err := CompareEncodedPages(pageURL, EncodePage(a), EncodePage(b))
		require.NoError(t, err)
		require.Equal(t, cmp.Compare(crawl.CompareVersions(a, b), 0), cmp.Compare(order, 0))
	})
}

func FuzzDecodePage(f *testing.F) {
	for seed := range 8 {
		f.Add(EncodePage(anyChange.Example(seed)))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		change, err := decodePage(pageURL, value)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidPageEncoding)
			return
		}
		decoded, err := decodePage(pageURL, EncodePage(change))
		require.NoError(t, err)
		require.Equal(t, change, decoded)
	})
}

func TestPutLengthEqualsUvarint(t *testing.T) {
	var buffer [binary.MaxVarintLen64 + 1]byte
	for number := uint(0); number < 1<<40; number += 1 + number>>10 {
		require.Equal(t, binary.AppendUvarint(nil, uint64(number)), buffer[:putLength(buffer[:], number)])
	}
}

func TestEncodeValidatedPageChecksEachWholeTarget(t *testing.T) {
	anyTarget := rapid.OneOf(rapid.Just(pageURL), rapid.StringMatching(`(https?://|https:/|http)?[a/\x00]{0,2}`), rapid.StringMatching(`https?://[ab]{0,3}`))
	rapid.Check(t, func(t *rapid.T) {
		change, isValid, previous := &crawl.Change{URL: pageURL, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive}, true, ""
		for range 4 {
			target := anyTarget.Draw(t, "target")
			isValid, previous = isValid && IsValidURL(target) && target > previous && target != pageURL, target
			change.Links = append(change.Links, crawl.Link{URL: target})
			_, _, err := EncodeValidatedPage(change)
			require.Equal(t, isValid, err == nil, err)
		}
	})
}

// listUnequalLinks reads two versions in step, and returns the links that differ, or false after an error.
func listUnequalLinks(firstValue, secondValue []byte, skipsEqualLinks bool) (links []string, isValid bool) {
	var first, second PageDecoder
	if first.ReadValidatedHeader(pageURL, firstValue) != nil || second.ReadHeader(pageURL, secondValue) != nil {
		return nil, false
	}
	readLink := func(d *PageDecoder) string {
		if !d.ReadLink() {
			return ""
		}
		return fmt.Sprintf("%q %q %d", d.Target, d.Anchor, d.Rel)
	}
	for {
		switch firstLink, secondLink := readLink(&first), readLink(&second); {
		case second.Err != nil:
			return nil, false
		case firstLink != secondLink:
			links = append(links, firstLink, secondLink)
		case firstLink == "":
			return links, true
		case skipsEqualLinks:
			first.SkipEqualLinks(&second)
		}
	}
}

func FuzzSkipEqualLinks(f *testing.F) {
	for seed := range 200 {
		f.Add(EncodePage(anyChange.Example(seed/10)), uint(seed*37), byte(1<<(seed%8)))
	}
	f.Fuzz(func(t *testing.T, value []byte, index uint, flippedBits byte) {
		edited := append([]byte{0}, value...)
		edited[index%uint(len(edited))] ^= flippedBits
		expected, isExpectedValid := listUnequalLinks(value, edited[1:], false)
		actual, isValid := listUnequalLinks(value, edited[1:], true)
		require.Equal(t, isExpectedValid, isValid)
		require.Equal(t, expected, actual)
	})
}
