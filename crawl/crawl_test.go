package crawl

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

const sourceURL = "https://example.com/a/b"

func TestRelNames(t *testing.T) {
	require.Equal(t, RelNofollow|RelUGC, ParseRel("ugc  NoFollow"))
	require.Zero(t, ParseRel("nofollowing ſponsored"))
	require.Equal(t, []string{"nofollow", "ugc", "sponsored"}, ParseRel("sponsored\tugc nofollow").ListNames())
	require.Equal(t, []string{}, Rel(0).ListNames())
}

func TestLinkBuilderAppliesLinkRules(t *testing.T) {
	var builder LinkBuilder
	builder.Reset(sourceURL)
	base := urlnorm.NewBase(sourceURL, nil)
	for _, link := range []Link{
		{"/z", "first", RelNofollow},
		{"/z#2", "second", RelUGC},
		{"/z", "third", RelNofollow | RelSponsored},
		{"/y", "", RelNofollow},
		{"/y", "later", RelNofollow},
		{"/x", "a" + strings.Repeat("é", 200), 0},
		{"/w", "bad\xFF", 0},
		{"#top", "", 0},
		{"mailto:user@example.com", "", 0},
		{"http://a..example.com/", "", 0},
		{strings.Repeat("a", MaxURLBytes), "", 0},
	} {
		builder.AddReference(base, link.URL, link.Anchor, link.Rel)
	}
	var change Change
	stats := builder.Build(&change)
	require.Equal(t, Change{Links: []Link{
		{"https://example.com/w", "bad\uFFFD", 0},
		{"https://example.com/x", "a" + strings.Repeat("é", 127), 0},
		{"https://example.com/y", "", RelNofollow},
		{"https://example.com/z", "first", RelUGC | RelSponsored},
	}}, change)
	require.Equal(t, LinkStats{Invalid: 1, UnsupportedScheme: 1, TooLong: 1, Self: 1, Duplicate: 3}, stats)
	require.Equal(t, 3, stats.CountDropped())
	stats.Add(LinkStats{1, 2, 3, 4, 5, 6})
	require.Equal(t, LinkStats{2, 3, 4, 4, 6, 9}, stats)
}

func TestLinkBuilderKeepsFirstLinksUpToLimits(t *testing.T) {
	var builder LinkBuilder
	for _, testCase := range []struct{ targetLength, keptCount int }{
		{30, MaxLinksPerPage},
		{4096 - len(sourceURL), MaxLinkBytesPerPage / 4096},
	} {
		formatTarget := func(index int) string {
			return fmt.Sprintf("http://a.test/%0*d", testCase.targetLength-len("http://a.test/"), 99999-index)
		}
		builder.Reset(sourceURL)
		for index := range testCase.keptCount {
			builder.Add(formatTarget(index), "", RelNofollow)
		}
		var change Change
		builder.Build(&change)
		require.False(t, change.Truncated)

		builder.Add(formatTarget(testCase.keptCount), "", 0)
		builder.Add(formatTarget(0), "", 0)
		require.Equal(t, LinkStats{OverLimit: 1, Duplicate: 1}, builder.Build(&change))
		require.True(t, change.Truncated)
		require.Len(t, change.Links, testCase.keptCount)
		require.Equal(t, formatTarget(testCase.keptCount-1), change.Links[0].URL)
		require.Equal(t, Link{URL: formatTarget(0)}, change.Links[testCase.keptCount-1])
	}
}

func TestLinkBuilderKeepsFirstCopyInAnyOrder(t *testing.T) {
	var builder LinkBuilder
	rapid.Check(t, func(t *rapid.T) {
		targets := rapid.SliceOf(rapid.StringMatching("[a-h]")).Draw(t, "targets")
		slices.Sort(targets[:rapid.IntRange(0, len(targets)).Draw(t, "sortedCount")])
		builder.Reset(sourceURL)
		for index, target := range targets {
			builder.Add(target, strconv.Itoa(index), 0)
		}
		var expected []Link
		for _, target := range slices.Compact(slices.Sorted(slices.Values(targets))) {
			expected = append(expected, Link{URL: target, Anchor: strconv.Itoa(slices.Index(targets, target))})
		}
		var change Change
		builder.Build(&change)
		require.Equal(t, expected, change.Links)
	})
}

func TestCompareVersionsOrder(t *testing.T) {
	second := time.Unix(100, 0)
	ascending := []Change{
		{FetchedAt: second.Add(-1), Kind: KindLive, ContentHash: "z"},
		{FetchedAt: second, Revision: -1, Kind: KindLive},
		{FetchedAt: second, Kind: KindDeleted, DeletionReason: DeletionExpired},
		{FetchedAt: second, Kind: KindDeleted},
		{FetchedAt: second, Kind: KindDeleted, DeletionReason: DeletionNonHTML},
		{FetchedAt: second, Kind: KindDeleted, DeletionReason: DeletionBlocked},
		{FetchedAt: second, Kind: KindRedirect, RedirectTo: "a"},
		{FetchedAt: second, Kind: KindRedirect, RedirectTo: "b"},
		{FetchedAt: second, Kind: KindLive, OmitsLinks: true, Links: []Link{{"b", "", 0}}},
		{FetchedAt: second, Kind: KindLive, OmitsLinks: true, Links: []Link{{"c", "", 0}}},
		{FetchedAt: second, Kind: KindLive, OmitsLinks: true, Links: []Link{{"a", "", 0}, {"b", "", 0}}},
		{FetchedAt: second, Kind: KindLive},
		{FetchedAt: second, Kind: KindLive, Metadata: "z"},
		{FetchedAt: second, Kind: KindLive, DeclaredCanonicalURL: "z"},
		{FetchedAt: second, Kind: KindLive, Noindex: true},
		{FetchedAt: second, Kind: KindLive, Truncated: true},
		{FetchedAt: second, Kind: KindLive, Links: []Link{{"a", "", 0}}},
		{FetchedAt: second, Kind: KindLive, Links: []Link{{"a", "", 0}, {"b", "", 0}}},
		{FetchedAt: second, Kind: KindLive, Links: []Link{{"a", "", RelUGC}}},
		{FetchedAt: second, Kind: KindLive, Links: []Link{{"a", "x", 0}}},
		{FetchedAt: second, Kind: KindLive, Links: []Link{{"b", "", 0}}},
		{FetchedAt: second, Kind: KindLive, ContentHash: "a"},
		{FetchedAt: second.Add(-1), Revocation: Revocation{FetchedAt: second}, Kind: KindLive},
		{FetchedAt: second.Add(-2), Revocation: Revocation{FetchedAt: second, Generation: 1}, Kind: KindDeleted},
		{FetchedAt: second, Revision: 1, Kind: KindDeleted},
		{FetchedAt: second.Add(1), Kind: KindDeleted},
	}
	for lowIndex := range ascending {
		for highIndex := lowIndex + 1; highIndex < len(ascending); highIndex++ {
			require.Negative(t, CompareVersions(&ascending[lowIndex], &ascending[highIndex]), "%d %d", lowIndex, highIndex)
			require.Positive(t, CompareVersions(&ascending[highIndex], &ascending[lowIndex]), "%d %d", lowIndex, highIndex)
		}
	}
	require.Zero(t, CompareVersions(&Change{FetchedAt: second.UTC()}, &Change{FetchedAt: second.In(time.FixedZone("", 3600))}))
}

// A field added to Change must be added to CompareVersions.
func TestCompareVersionsCoversEveryField(t *testing.T) {
	require.Equal(t, 17, reflect.TypeFor[Change]().NumField())
	links := rapid.SliceOfN(rapid.Make[Link](), 1, 2)
	rapid.Check(t, func(t *rapid.T) {
		a, b := Change{Links: links.Draw(t, "a")}, Change{Links: links.Draw(t, "b")}
		require.Equal(t, reflect.DeepEqual(a, b), CompareVersions(&a, &b) == 0)
		require.Equal(t, CompareVersions(&a, &b), -CompareVersions(&b, &a))
	})
}

func TestValidateFetchTime(t *testing.T) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	earliest, latest := time.Unix(0, math.MinInt64), time.Unix(0, math.MaxInt64)
	require.NoError(t, ValidateFetchTime(now.Add(MaxFutureSkew), now))
	require.NoError(t, ValidateFetchTime(earliest, now))
	require.Equal(t, ReasonFutureTime, GetReason(ValidateFetchTime(now.Add(MaxFutureSkew+1), now)))
	require.Equal(t, ReasonTimeOutOfRange, GetReason(ValidateFetchTime(earliest.Add(-1), now)))
	require.Equal(t, ReasonTimeOutOfRange, GetReason(ValidateFetchTime(latest.Add(1), latest)))
}
