package jsonl

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/crawl"
)

var now = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

const linePrefix = `{"url":"https://example.com/a/b","fetched_at":"2027-01-01T00:00:00Z",`

func TestParseLineAccepts(t *testing.T) {
	const plainLink = `"links":[{"url":"https://example.com/a/c","anchor":"","rel":[]}]}`
	for _, testCase := range []struct{ line, expectedSuffix string }{
		{linePrefix + `"links":[]}`, `"links":[]}`},
		{linePrefix + `"links":["c","c#x","b","mailto:a@example.com"]}` + "\r\n", plainLink},
		{linePrefix + `"links":[{"url":"\u0063","anchor":null,"rel":null,"x":[{}]}],"html":null,"deleted":false}`, plainLink},
		{`{ "links" : [ "c" ], "x":{"url":1}, "fetched_at":"2027-01-01T01:30:00+01:30", "url":"HTTPS://example.com:443/a/b#x" }`, plainLink},
		{`{"url":"https:\/\/example.com\/a\/b","fetched_at":"2027-01-01 00:00:00.000z","deleted":true,"content_hash":"h"}`, `"deleted":true}`},
		{`{"url":"https://example.com/a/b","fetched_at":"2026-12-31T19:00:00.000-0500","deleted":true}`, `"deleted":true}`},
		{linePrefix + `"redirect_to":"../x"}`, `"redirect_to":"https://example.com/x"}`},
		{
			linePrefix + `"truncated":true,"content_hash":"9f2c","links":[{"rel":["UGC","me"],"anchor":" a\n\ud800","url":"/2"},{"url":"/1","rel":"nofollow sponsored"}]}`,
			`"content_hash":"9f2c","links":[{"url":"https://example.com/1","anchor":"","rel":["nofollow","sponsored"]},` +
				`{"url":"https://example.com/2","anchor":" a\n` + "\uFFFD" + `","rel":["ugc"]}],"truncated":true}`,
		},
		{linePrefix + `"html":"<a href=\"c\"></a>"}`, plainLink},
		{linePrefix + `"html":"<p>abc"}`, `"content_hash":"ba7816bf8f01cfea414140de5dae2223","links":[]}`},
		{linePrefix + `"html":"<p>abc","content_hash":"given"}`, `"content_hash":"given","links":[]}`},
	} {
		line := []byte(testCase.line)
		change, _, err := ParseLine(line, now)
		require.NoError(t, err, testCase.line)
		clear(line) // The change must not alias the line.
		require.Equal(t, linePrefix+testCase.expectedSuffix+"\n", string(AppendLine(nil, &change)))
	}
}

func TestParseLineRejects(t *testing.T) {
	formatTimeLine := func(fetchedAt string) string {
		return `{"url":"https://example.com/","fetched_at":` + fetchedAt + `,"links":[]}`
	}
	for _, testCase := range []struct{ line, reason, message string }{
		{``, crawl.ReasonInvalidJSON, "one JSON object"},
		{`[{}]`, crawl.ReasonInvalidJSON, "found a JSON array; jq"},
		{linePrefix + `"links":[`, crawl.ReasonInvalidJSON, "unexpected end"},
		{linePrefix + `"links":[],}`, crawl.ReasonInvalidJSON, "at byte 81"},
		{linePrefix + `"links":[]}{}`, crawl.ReasonInvalidJSON, "end of the line"},
		{linePrefix + `"links":[]},`, crawl.ReasonInvalidJSON, "end of the line"},
		{linePrefix + `"links":[]} "`, crawl.ReasonInvalidJSON, "end of the line"},
		{linePrefix + "\"links\":[\"caf\xE9\"]}", crawl.ReasonInvalidUTF8, "UTF-8"},
		{`{"fetched_at":"2027-01-01T00:00:00Z","links":["a"]}`, crawl.ReasonMissingField, `"url"`},
		{`{"url":"https://example.com/","links":[]}`, crawl.ReasonMissingField, `"fetched_at"`},
		{linePrefix + `"Links":[]}`, crawl.ReasonMissingField, "found none"},
		{linePrefix + `"links":null,"deleted":false}`, crawl.ReasonMissingField, "found none"},
		{linePrefix + `"links":[{"href":"/a"}]}`, crawl.ReasonMissingField, "links[].url"},
		{linePrefix + `"links":["mailto:a"],"deleted":true}`, crawl.ReasonConflictingFields, "found 2"},
		{linePrefix + `"html":"","redirect_to":"/a"}`, crawl.ReasonConflictingFields, "found 2"},
		{linePrefix + `"links":["a"],"links":[]}`, crawl.ReasonConflictingFields, "twice"},
		{linePrefix + `"links":"a"}`, crawl.ReasonInvalidField, `"links" has type string, expected array`},
		{linePrefix + `"links":[1]}`, crawl.ReasonInvalidField, "links[]"},
		{linePrefix + `"links":[{"url":"a","rel":[true]}]}`, crawl.ReasonInvalidField, "links[].rel[]"},
		{linePrefix + `"deleted":"true"}`, crawl.ReasonInvalidField, `"deleted"`},
		{linePrefix + `"redirect_to":""}`, crawl.ReasonInvalidField, "empty"},
		{linePrefix + `"redirect_to":"ftp://example.com/"}`, crawl.ReasonInvalidURL, "redirect_to"},
		{linePrefix + `"links":[],"content_hash":"` + strings.Repeat("a", 257) + `"}`, crawl.ReasonContentHashTooLong, "257"},
		{`{"url":"example.com/a"}`, crawl.ReasonInvalidURL, "absolute URL"},
		{`{"url":"https://example.com/` + strings.Repeat("a", 4096) + `"}`, crawl.ReasonURLTooLong, "4096"},
		{linePrefix + `"deleted":2}`, crawl.ReasonInvalidField, `"deleted" has type number`},
		{linePrefix + `"links":[],"content_hash":123.0}`, crawl.ReasonInvalidField, "dtype=False"},
		{linePrefix + `"links":[{"url":"a","nofollow":"yes"}]}`, crawl.ReasonInvalidField, "links[].nofollow"},
		{formatTimeLine(`true`), crawl.ReasonInvalidField, "fetched_at"},
		{formatTimeLine(`20260304`), crawl.ReasonInvalidTime, "20260304 is not a Unix time"},
		{formatTimeLine(`20260304100000`), crawl.ReasonInvalidTime, "Unix time"},
		{formatTimeLine(`1e999999999`), crawl.ReasonInvalidTime, "Unix time"},
		{formatTimeLine(`"2016-12-31T12:00:60Z"`), crawl.ReasonInvalidTime, "RFC 3339"},
		{formatTimeLine(`"2027-01-01T00:00:00"`), crawl.ReasonInvalidTime, "time zone"},
		{formatTimeLine(`"2027-01-02T00:00:01Z"`), crawl.ReasonFutureTime, "24 hours"},
		{formatTimeLine(`"0001-01-01T00:00:00Z"`), crawl.ReasonTimeOutOfRange, "1677"},
	} {
		_, _, err := ParseLine([]byte(testCase.line), now)
		require.ErrorContains(t, err, testCase.message, testCase.line)
		require.Equal(t, testCase.reason, crawl.GetReason(err), testCase.line)
	}
}

func requireRoundTrip(t require.TestingT, change crawl.Change) {
	line := AppendLine(nil, &change)
	require.True(t, json.Valid(line))
	require.Equal(t, len(line)-1, bytes.IndexByte(line, '\n'))
	parsed, stats, err := ParseLine(line, now)
	require.NoError(t, err)
	require.Equal(t, change, parsed)
	require.Zero(t, stats)
}

func TestAppendLineRoundTrips(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		change := crawl.Change{
			URL:       "https://example.com/",
			FetchedAt: time.Unix(0, rapid.Int64Max(now.UnixNano()).Draw(t, "time")).UTC(),
			Kind:      crawl.Kind(rapid.Uint8Range(1, 3).Draw(t, "kind")),
		}
		if change.Kind == crawl.KindRedirect {
			change.RedirectTo = `https://example.org/?\`
		}
		if change.Kind == crawl.KindLive {
			var builder crawl.LinkBuilder
			builder.Reset(change.URL)
			for _, index := range rapid.SliceOf(rapid.IntRange(0, 20)).Draw(t, "targets") {
				anchor := rapid.StringN(0, 200, -1).Draw(t, "anchor")
				builder.Add(fmt.Sprint("https://example.org/", index), anchor, crawl.Rel(rapid.Uint8Max(7).Draw(t, "rel")))
			}
			builder.Build(&change)
			change.ContentHash = rapid.StringN(0, -1, crawl.MaxContentHashBytes).Draw(t, "hash")
			change.Truncated = rapid.Bool().Draw(t, "truncated")
			change.OmitsLinks = rapid.Bool().Draw(t, "omitsLinks")
		}
		requireRoundTrip(t, change)
	})
}

func FuzzParseLine(f *testing.F) {
	f.Add([]byte(linePrefix + `"content_hash":"\u00e9","links":["c",{"url":"/x","anchor":"\ud83d\ude00","rel":["ugc"]}],"x":[1.5,null]}`))
	f.Add([]byte(linePrefix + `"html":"<a href=x>y</a>","truncated":true}`))
	f.Add([]byte(linePrefix + `"redirect_to":"/x"}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		change, _, err := ParseLine(line, now)
		if err != nil {
			require.NotEqual(t, crawl.ReasonUnknown, crawl.GetReason(err))
			return
		}
		require.True(t, json.Valid(bytes.ReplaceAll(line, []byte("NaN"), []byte("null"))))
		requireRoundTrip(t, change)
	})
}

func listLines(t *testing.T, reader io.Reader) (lines []string) {
	t.Helper()
	lineReader := NewLineReader(reader)
	for {
		line, err := lineReader.ReadLine()
		if errors.Is(err, io.EOF) {
			return lines
		}
		text := fmt.Sprintf("%.4s/%d", line, len(line))
		if err != nil {
			text = crawl.GetReason(err)
		}
		lines = append(lines, fmt.Sprint(lineReader.GetLineNumber(), ":", text))
	}
}

func TestLineReaderIgnoresSavingConventions(t *testing.T) {
	text := "\uFEFFa\r\n\r\n \t\n b \n\uFEFFc"
	require.Equal(t, []string{"1:a/1", "4:b/1", "5:c/1"}, listLines(t, iotest.OneByteReader(strings.NewReader(text))))
}

func TestLineReaderBoundsLineLength(t *testing.T) {
	longest := strings.Repeat("a", crawl.MaxLineBytes)
	var readers []io.Reader
	for _, text := range []string{longest, "\r\n", longest, "a\nb\n", longest, longest} {
		readers = append(readers, strings.NewReader(text))
	}
	require.Equal(t, []string{"1:aaaa/58720256", "2:record_too_large", "3:b/1", "4:record_too_large"},
		listLines(t, io.MultiReader(readers...)))
}

// buildBenchmarkLines returns lines of 45 links with URLs of about 75 bytes, most
// of them on the page's host.
func buildBenchmarkLines(isSorted bool) (lines [][]byte, meanLength int64) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 256 {
		change := crawl.Change{URL: "https://www.example.com/a/b", FetchedAt: now, Kind: crawl.KindLive, ContentHash: strings.Repeat("f", 32)}
		for index := range 45 {
			host := "www.example.com"
			if index%8 == 0 {
				host = fmt.Sprintf("site%d.example.org", random.IntN(1000))
			}
			change.Links = append(change.Links, crawl.Link{
				URL:    fmt.Sprintf("https://%s/section%d/%x/some-article-title-%d", host, random.IntN(5), random.Uint64(), random.IntN(99999)),
				Anchor: "a few anchor words",
			})
		}
		if isSorted {
			slices.SortFunc(change.Links, func(a, b crawl.Link) int { return strings.Compare(a.URL, b.URL) })
		}
		lines = append(lines, AppendLine(nil, &change))
		meanLength += int64(len(lines[len(lines)-1]))
	}
	return lines, meanLength / int64(len(lines))
}

func BenchmarkParseLine(b *testing.B) {
	b.Run("sorted", func(b *testing.B) { runParseBenchmark(b, true) })
	b.Run("unsorted", func(b *testing.B) { runParseBenchmark(b, false) })
}

func runParseBenchmark(b *testing.B, isSorted bool) {
	b.Helper()
	lines, meanLength := buildBenchmarkLines(isSorted)
	b.SetBytes(meanLength)
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if _, _, err := ParseLine(lines[index%len(lines)], now); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkAppendLine(b *testing.B) {
	lines, meanLength := buildBenchmarkLines(true)
	change, _, err := ParseLine(lines[0], now)
	require.NoError(b, err)
	b.SetBytes(meanLength)
	b.ReportAllocs()
	var buffer []byte
	for b.Loop() {
		buffer = AppendLine(buffer[:0], &change)
	}
}

// Ruby writes an empty list in this way.
func TestIndentedObjectMayHaveEmptyLines(t *testing.T) {
	for _, lineBreak := range []string{"\n", "\r\n"} {
		text := strings.ReplaceAll("{\n\n  \"links\": [\n\n  ]\n}\n{}", "\n", lineBreak)
		require.Equal(t, []string{"1:{\t\"l/16", "7:{}/2"}, listLines(t, strings.NewReader(text)))
	}
}

func TestLoneSurrogatesInHTMLStandForBytes(t *testing.T) {
	parseHTML := func(html string) crawl.Change {
		change, _, err := ParseLine([]byte(`{"url":"https://a.com/","fetched_at":"2020-01-01T00:00:00Z","html":"`+html+`"}`), time.Now())
		require.NoError(t, err)
		return change
	}
	page := parseHTML(`<base href=/d\udce0/><link rel=canonical href=c\udce1><a href=caf\udce9>\"\udce9\ud83d</a><area href=?\udce8><a href=\ufffd\ud83d\udce9></a>`)
	require.Equal(t, "https://a.com/d%E0/c%E1", page.DeclaredCanonicalURL)
	require.ElementsMatch(t, []crawl.Link{
		{URL: "https://a.com/d%E0/caf%E9", Anchor: "\"\uFFFD\uFFFD"}, {URL: "https://a.com/d%E0/?%E8"}, {URL: "https://a.com/d%E0/%EF%BF%BD%F0%9F%93%A9"},
	}, page.Links)
	require.Equal(t, "https://a.com/r%E9", parseHTML(`<meta http-equiv=refresh content='0;url=r\udce9'>`).RedirectTo)
	for _, html := range []string{"TEXT", "<title>TEXT</title>short", strings.Repeat("long ", 100) + "TEXT"} {
		require.NotEqual(t, parseHTML(strings.Replace(html, "TEXT", `\udce8`, 1)).ContentHash, parseHTML(strings.Replace(html, "TEXT", `\udce9`, 1)).ContentHash)
	}
}

func TestQueryInHTMLFieldHasDeclaredCharset(t *testing.T) {
	for declaration, expectedQuery := range map[string]string{
		"<meta CHARSET = windows-1251>":                                     "%EC",
		"<meta http-equiv=content-type content='text/html;charset=koi8-r'>": "%CD",
		"<?xml version='1.0' encoding='cp1251'?>":                           "%EC",
		"<!-- <meta charset=windows-1251> -->":                              "%D0%BC",
		"<meta charset=utf-16>":                                             "%D0%BC",
		"":                                                                  "%D0%BC",
	} {
		change, _, err := ParseLine([]byte(linePrefix+`"html":"`+declaration+`<a href=//b.com/м?м>"}`), now)
		require.NoError(t, err)
		require.Equal(t, "https://b.com/%D0%BC?"+expectedQuery, change.Links[0].URL, declaration)
	}
}

// Python holds a byte that is not UTF-8 as a lone surrogate.
func TestLoneSurrogatesKeepURLsDistinct(t *testing.T) {
	for escaped, expected := range map[string]string{
		`caf\udce9`: "caf%E9", `caf\uDCE8`: "caf%E8", `\ud83d`: "%ED%A0%BD", `\ud83d\udce9`: "%F0%9F%93%A9", `\ud83d\ud83d\udce9`: "%ED%A0%BD%F0%9F%93%A9", `?\\udce9`: `?\udce9`,
	} {
		line := `{"url":"https://a.com/TEXT","fetched_at":"2020-01-01T00:00:00Z","declared_canonical_url":"https://b.com/TEXT","links":["https://c.com/TEXT",{"url":"https://d.com/TEXT"}]}`
		change, _, err := new(Parser).ParseLine([]byte(strings.ReplaceAll(line, "TEXT", escaped)), time.Now())
		require.NoError(t, err)
		require.Equal(t, []string{"https://a.com/" + expected, "https://b.com/" + expected, "https://c.com/" + expected, "https://d.com/" + expected},
			[]string{change.URL, change.DeclaredCanonicalURL, change.Links[0].URL, change.Links[1].URL})
	}
}
