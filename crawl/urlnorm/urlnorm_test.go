package urlnorm

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/crawl/charset"
)

const pageURL = "https://example.com/a/b"

func describeResult(normalizedURL string, err error) string {
	switch {
	case errors.Is(err, ErrUnsupportedScheme):
		return "unsupported"
	case errors.Is(err, ErrTooLong):
		return "too_long"
	case errors.Is(err, ErrInvalid):
		return "invalid"
	}
	return normalizedURL
}

// A failure means that stored keys would change. Fix the code, not the file.
func TestGoldenOutput(t *testing.T) {
	golden, err := os.ReadFile("testdata/golden.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(golden)) {
		if line[0] != '"' {
			continue
		}
		quoted, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		reference, err := strconv.Unquote(quoted)
		require.NoError(t, err, line)
		require.Equal(t, expected, describeResult(NewBase(pageURL, nil).Resolve(reference)), quoted)
		requireConsistentResult(t, pageURL, reference)
	}
}

func TestLengthLimits(t *testing.T) {
	const prefix = "https://example.com/"
	longestURL := prefix + strings.Repeat("a", MaxURLBytes-len(prefix))
	longestHost := strings.Repeat(strings.Repeat("a", 62)+".", 4) + "b"
	for rawURL, expected := range map[string]string{
		longestURL:       longestURL,
		longestURL + "a": "too_long",
		longestURL + "#" + strings.Repeat("f", 1<<20):           longestURL,
		prefix + strings.Repeat("%61", MaxURLBytes-len(prefix)): longestURL,
		prefix + strings.Repeat("é", 1000):                      "too_long",
		"data:" + strings.Repeat("a", 1<<20):                    "unsupported",
		"http://" + strings.Repeat("a", 63) + ".com/":           "http://" + strings.Repeat("a", 63) + ".com/",
		"http://" + strings.Repeat("a", 64) + ".com/":           "invalid",
		"http://" + strings.Repeat("a", 70) + ".com/":           "invalid",
		"http://" + longestHost + "./":                          "http://" + longestHost + "/",
		"http://" + longestHost + "b/":                          "invalid",
	} {
		require.Equal(t, expected, describeResult(Normalize(rawURL)), "%.60s", rawURL)
	}
}

func TestNormalizeRefusesRelativeURL(t *testing.T) {
	for _, rawURL := range []string{"", "/a", "//example.com/", "example.com", "#top"} {
		_, err := Normalize(rawURL)
		require.ErrorIs(t, err, ErrInvalid, rawURL)
	}
}

func TestGetHost(t *testing.T) {
	for normalizedURL, expected := range map[string]string{
		"https://example.com/a:b":    "example.com",
		"http://example.com:8080/":   "example.com",
		"http://192.0.2.7/":          "192.0.2.7",
		"http://[2001:db8::1]:81/[]": "[2001:db8::1]",
	} {
		require.Equal(t, expected, GetHost(normalizedURL))
	}
}

func TestQueryCharset(t *testing.T) {
	for _, testCase := range []struct {
		label, reference, expected string
	}{
		{"gbk", "/中?q=中#中", "/%E4%B8%AD?q=%D6%D0"},
		{"windows-1252", "/?a=é中é&b", "/?a=%E9%26%2320013%3B%E9&b"},
		{"windows-1252", "/?\u0090'\" #top", "/?%90%27%22%20"},
		{"shift_jis", "/?¥表", "/?\\%95\\"},
		{"iso-2022-jp", "/?１\nあ", "/?%1B$B%231$%22%1B(B"},
		{"iso-2022-jp", "/?¥aé~", "/?%1B(J\\a%26%23233%3B%1B(B~"},
		{"utf-16le", "/?é", "/?%C3%A9"},
	} {
		queryCharset, _ := charset.Find(testCase.label)
		actual, err := NewBase(pageURL, queryCharset).Resolve(testCase.reference)
		require.NoError(t, err)
		require.Equal(t, "https://example.com"+testCase.expected, actual)
	}
}

func TestRebase(t *testing.T) {
	for href, expected := range map[string]string{
		"//cdn.example.net/d/":   "https://cdn.example.net/d/p",
		"":                       "https://example.com/a/p",
		"http://[":               "https://example.com/a/p",
		"javascript:void(0)":     "https://example.com/a/p",
		"ftp://example.org/d/":   "unsupported",
		"http://a..example.org/": "invalid",
	} {
		require.Equal(t, expected, describeResult(NewBase(pageURL, nil).Rebase(href).Resolve("p")), href)
	}
}

func TestDeepBaseReachesTheCostLimit(t *testing.T) {
	base := NewBase("https://example.com/"+strings.Repeat("a/", 2000), nil)
	base.parserCost = maxParserCost - 1<<23
	for _, expected := range []error{nil, nil, ErrCostLimit} {
		_, err := base.Resolve("x/..")
		require.ErrorIs(t, err, expected)
	}

	// The most links of a page stay below the limit for a long base of ordinary depth.
	base = NewBase("https://example.com/"+strings.Repeat(strings.Repeat("a", 60)+"/", 64), nil)
	_, err := base.Resolve("x/..")
	require.NoError(t, err)
	require.Less(t, 20_000*base.parserCost, int64(maxParserCost))
}

func TestEscapeInvalidUTF8(t *testing.T) {
	require.Equal(t, "/caf%E9/é\uFFFD", EscapeInvalidUTF8("/caf\xE9/é\uFFFD"))
}

func TestNormalURLDoesNotAllocate(t *testing.T) {
	require.Zero(t, testing.AllocsPerRun(10, func() {
		normalizedURL, _ := Normalize("https://www.xn--bcher-kva.example:8443/a/caf%C3%A9.html?x=1&y=%3D")
		_ = GetHost(normalizedURL)
	}))
}

// requireConsistentResult checks that the fast paths agree with the full parser
// and that the result is a fixed point of both.
func requireConsistentResult(t require.TestingT, baseURL, reference string) {
	resolveWithParser := func(reference string) string {
		parsed, err := parser.ParseRef(baseURL, reference)
		if err != nil {
			return ""
		}
		normalizedURL, _ := formatNormalURL(parsed)
		return normalizedURL
	}
	actual, err := NewBase(baseURL, nil).Resolve(reference)
	require.Equal(t, resolveWithParser(reference), actual, "reference %q", reference)
	for _, previous := range []string{"https://example.com/", "http://a.example/", "http://a.example:8/"} {
		base := NewBase(baseURL, nil)
		_, _ = base.Resolve(previous)
		afterPrevious, _ := base.Resolve(reference)
		require.Equal(t, actual, afterPrevious, "reference %q after %q", reference, previous)
	}
	if err == nil {
		require.Equal(t, actual, resolveWithParser(actual))
		again, err := Normalize(actual)
		require.NoError(t, err)
		require.Equal(t, actual, again)
	}
}

func TestFastPathsMatchParserForEveryByte(t *testing.T) {
	for _, template := range []string{
		"http://a_b.example/", "http://example._/", "http://example.com_/", "http://a.example:8_/", "http://a.example/_",
		"http://a.example/?_", "http://a.example/%2_", "http://a.example/?%_f", "http://a.example_", "_", "_/a", "/_a", "a_#b",
	} {
		for value := range 256 {
			requireConsistentResult(t, pageURL+"?q=/1", strings.Replace(template, "_", string([]byte{byte(value)}), 1))
		}
	}
}

func TestFastPathsMatchParser(t *testing.T) {
	prefixes := rapid.SampledFrom([]string{"http://", "https://", "https://example.com", "http://example.com/", "https:", "//", "/", "", "./", "../", "../.././../"})
	pieces := rapid.SampledFrom(strings.Split(
		"a|b|com|.|..|/|/|?|#|:|:80|:443|:0|65536|@|\\|%|%2e|%2E|%2F|%2f|%41|%C3%A9|xn--|xn--zca|0x|1|-|_|A|é|ẞ| |\t|'|^|[|]|[::1]", "|"))
	bases := rapid.SampledFrom([]string{pageURL, "http://example.com:81/", "http://192.0.2.7/a/?b/c", "https://example.com//a//?"})
	rapid.Check(t, func(t *rapid.T) {
		for range 50 {
			reference := prefixes.Draw(t, "prefix") + strings.Join(rapid.SliceOfN(pieces, 0, 7).Draw(t, "pieces"), "")
			requireConsistentResult(t, bases.Draw(t, "base"), reference)
		}
	})
}

func FuzzResolve(f *testing.F) {
	for _, reference := range []string{"https://example.org:81/a/%C3%A9?b#c", "../x", "//BÜCHER.example.", "http://0x7.1/", "http://[::1]"} {
		f.Add(reference)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		if len(reference) < 1000 {
			requireConsistentResult(t, pageURL+"?q", reference)
		}
	})
}

func BenchmarkResolve(b *testing.B) {
	for _, testCase := range [][2]string{
		{"normal", "https://www.example.com/products/garden/tools/long-handled-spade-1234?ref=nav"},
		{"relative", "/products/garden/tools/long-handled-spade-1234?ref=nav#top"},
		{"parser", "../products/garden/tools/long-handled-spade-1234?ref=nav"},
	} {
		b.Run(testCase[0], func(b *testing.B) {
			base := NewBase(pageURL, nil)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := base.Resolve(testCase[1]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
