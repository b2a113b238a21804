package htmlextract

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

const pageURL = "https://example.com/a/b"

// extractBody returns a rejection as the only link, so that it fails any comparison.
func extractBody(body, contentType string) crawl.Change {
	change, err := extractOrReject(body, contentType)
	if err != nil {
		change.Links = []crawl.Link{{URL: err.Error()}}
	}
	return change
}

func extractOrReject(body, contentType string) (crawl.Change, error) {
	change := crawl.Change{URL: pageURL}
	document, queryCharset := DecodeDocument([]byte(body), contentType)
	options := Options{QueryCharset: queryCharset, XHTML: contentType == "application/xhtml+xml"}
	_, err := ExtractPage(&change, document, options)
	return change, err
}

// describeLinks returns "target|anchor|flags" for each link, joined by spaces.
func describeLinks(change crawl.Change) string {
	var links []string
	for _, link := range change.Links {
		target := strings.TrimPrefix(link.URL, "https://example.com")
		links = append(links, strings.TrimRight(target+"|"+link.Anchor+"|"+strings.Join(link.Rel.ListNames(), ","), "|"))
	}
	return strings.Join(links, " ")
}

func TestInlineEndTagEndsSVGOnlyIfItsElementIsOpen(t *testing.T) {
	linksAfterAncestor := describeLinks(extractBody(`<label><svg></label><script>"<a href=/1>"</script>`, "text/html"))
	linksAfterStrayTag := describeLinks(extractBody(`<svg></span><style/></svg><a href=/1>`, "text/html"))
	require.Equal(t, []string{"", "/1"}, []string{linksAfterAncestor, linksAfterStrayTag})
}

func TestAreaInsideLinkKeepsItsAnchor(t *testing.T) {
	for document, expected := range map[string]string{
		`<a href=/1>Travel <map><area href=/2 alt=Map></map>guide</a>`:      "/1|Travel guide /2|Map",
		`<a href=/1><img alt=Image><map><area href=/1 alt=Map></map></a>`:   "/1|Image",
		`<a href=/1><area href=2 rel=ugc>Guide<a href=/3><base href="/d/">`: "/1|Guide /3 /d/2||ugc",
	} {
		require.Equal(t, expected, describeLinks(extractBody(document, "")), document)
	}
}

func TestExtractLinks(t *testing.T) {
	for _, testCase := range [][2]string{
		// Base.
		{`<!-- <base href="/no/"> --><a href="p"><base href="//cdn.example.net/d/"><base href="/second/">`, "https://cdn.example.net/d/p"},
		{`<a href=p></a><a href=q></a><base target=x><base href="/d/"><a href=r>`, "/d/p /d/q /d/r"},
		{`<base href="http://["><a href=p>`, "/a/p"},
		{`<template><base href=/t/></template><svg><base href=/s/></svg><script><base href=/j/></script><a href=p>`, "/a/p"},
		{`<base href=/d/><a href="#top">`, "/d/"},
		// Flags.
		{`<a href=/1 rel="ugc  NoFollow"><a href=/2 rel=nofollowing><a href=/3 rel=sponsored>`, "/1||nofollow,ugc /2 /3||sponsored"},
		{`<a href=/1 rel=ugc></a><meta name="ROBOTS" content="none"><a href=/2>`, "/1||nofollow,ugc /2||nofollow"},
		{`<meta name=googlebot content=nofollow><meta name=robots content="max-image-preview:none"><a href=/1>`, "/1"},
		{`<a href="/t#1" rel=nofollow>one</a><a href="/u/../t">two</a><a href="#top">`, "/t|one"},
		// Attributes and elements.
		{`<a href="/q?a=1&amp;b=2&copy=3">`, "/q?a=1&b=2&copy=3"},
		{`<A HREF=' /1 ' href=/2><a name=x><a href><link href=/3><img src=/4><area href=/5 alt=" A  map">`, "/1 /5|A map"},
		{`<a href="http://a..example.com/"><a href="http://my_site.example.com">`, "http://my_site.example.com/"},
		// Raw text and foreign content.
		{`<noscript><a href=/1>x</a></noscript>`, "/1|x"},
		{`<svg><title/></svg><a href=/1>`, "/1"},
		{`<svg><title/><a href=/1>`, "/1"},
		{`<svg><style/><script/><a href=/1><text>x</text></a></svg><math><style/></math><a href=/2>`, "/1|x /2"},
		{`<svg><![CDATA[ > <a href=/1> ]]></svg><a href=/2>`, "/2"},
		{`<svg><foreignObject><style><a href=/1></style></foreignObject><p><script>"<a href=/2>"</script>`, ""},
		{`<nav><svg><path></nav><script>"<a href=/1>"</script><area href=/2>`, "/2"},
		{`<table><tr><td><math></td><td><textarea><a href=/1></textarea>`, ""},
		{`<form><svg></form><style/></svg><a href=/1>`, "/1"},
		{`<td><svg></td><style/></svg><a href=/1><tr><th><svg></th></tr><style/></svg><area href=/2>`, "/1 /2"},
		{`<caption><table><tr><td><svg></caption><style/></svg><a href=/1>`, "/1"},
		{`<svg></div><style/></svg><a href=/1>`, "/1"},
		{`<svg></p><style><a href=/1></style><svg></br><style><a href=/2></style>`, ""},
		{`<svg><font size=2><script>"<a href=/1>"</script><svg><font><style/><a href=/2>`, "/2"},
		{`<title><a href=/1></title><textarea><a href=/2></textarea><iframe><a href=/3></iframe><script/><a href=/4>`, ""},
		// Anchors.
		{`<a href=/1><img alt=image></a><a href=/1></a><a href=/1>one</a><a href=/1>two</a>`, "/1|one"},
		{`<a href=/2></a><a href=/1><img alt=x>text</a><a href=/2><img alt=" "><img alt=" a  b"><img alt=c></a><a href=/2><img alt=d>`, "/1|text /2|a b"},
		{`<area href=/1 alt=map><a href=/1>text</a><a href=/2></a><img alt=outside>`, "/1|text /2"},
		{"<a href=/1>\n <b>He</b>llo&nbsp;&amp;<br>bye<script>x</script><svg><title>icon</title></svg> </a>after", "/1|Hello & bye"},
		{`<a href=/1><div>a</div><div>b</div></a>c`, "/1|a b"},
		{`<p><a href=/1>a</p>b<table><tr><td><a href=/2>c<td>d</table><a href=/3>e<a href=/4>f`, "/1|a /2|c /3|e /4|f"},
		{`<a href=/1>` + strings.Repeat("中", 200), "/1|" + strings.Repeat("中", 85)},
	} {
		require.Equal(t, testCase[1], describeLinks(extractBody(testCase[0], "text/html")), testCase[0])
	}
	require.Equal(t, "/1 /2|y", describeLinks(extractBody(`<script/><title/><a href="/1"/>x<a href="/2">y</a>`, "application/xhtml+xml")))
}

func TestCharsets(t *testing.T) {
	const gbkLink, gbkResult = "<a href=\"/\xD6\xD0?q=\xD6\xD0\">\xD6\xD0", "/%E4%B8%AD?q=%D6%D0|中"
	padding := strings.Repeat(" ", 1100)
	for _, testCase := range []struct{ body, contentType, expected string }{
		{gbkLink, `text/html; Charset="GBK"`, gbkResult},
		{"<meta charset=utf-8>" + gbkLink, "text/html;charset=gb2312", gbkResult},
		{"<!-- <meta charset=utf-8> -->" + padding + "<meta charset=gbk>" + gbkLink, "text/html; charset=unknown", gbkResult},
		{`<meta content="text/html; charset=gbk" http-equiv=Content-Type>` + gbkLink, "text/html", gbkResult},
		{`<?xml version="1.0" encoding="GBK"?>` + gbkLink, "text/html", gbkResult},
		{padding + `<a href="/é">`, "text/html", "/%C3%A9"},
		{padding + "<a href=/é></a>\xE4\xB8", "text/html", "/%C3%A9"},
		{padding + "<a href=/\xE9?\xE9>", "text/html", "/%C3%A9?%E9"},
		{"\uFEFF<a href=?é>", "text/html; charset=iso-8859-1", "/a/b?%C3%A9"},
		{"<meta charset=utf-16><a href=?é>", "text/html", "/a/b?%C3%A9"},
		{"\xFF\xFE<\x00a\x00 \x00h\x00r\x00e\x00f\x00=\x00?\x00\xE9\x00>\x00", "text/html", "/a/b?%C3%A9"},
		{"<a href=?\x81\x30\x84\x38>\x81\x30\x84\x38", "text/html; charset=gb2312", "/a/b?%26%23169%3B|©"},
		{"<a href=?\xD0\x90>", "text/html; charset=iso-8859-1", "/a/b?%D0%90"},
		{"<meta charset=x-user-defined><a href=/\xE9>", "text/html", "/%C3%A9"},
		{"<a href=/1>", "text/html; charset=iso-2022-kr", ""},
		{"<a href=/\xE4\xB8x>", "text/html; charset=utf-8", "/%EF%BF%BDx"},
		{"<a href=/1>\xFFx", "text/html; charset=utf-8", "/1|\uFFFDx"},
	} {
		require.Equal(t, testCase.expected, describeLinks(extractBody(testCase.body, testCase.contentType)), "%q", testCase.body)
	}
}

func TestContentHash(t *testing.T) {
	// The first half of the SHA-256 of "a b". Hashes are stored, so it may not change.
	const expected = "c8687a08aa5d6ed2044328fa6a697ab8"
	for _, body := range []string{
		"a b",
		"\uFEFF<!DOCTYPE html><style>s</style>\n a&nbsp;\t<!-- c --><i>&#98;</i> ",
		"<p>a</p><p>b</p><noscript>n</noscript><template>t</template><svg><desc>d</desc></svg>",
		"<a href=x>a</a><br>b<base href=/d/>",
	} {
		require.Equal(t, expected, extractBody(body, "").ContentHash, body)
	}
	for _, wordCount := range []int{1023, 1024, 1025, 5000} {
		digest := sha256.Sum256([]byte(strings.Repeat("中 ", wordCount) + "a"))
		require.Equal(t, hex.EncodeToString(digest[:16]), extractBody(strings.Repeat("中\n\n", wordCount)+"a ", "").ContentHash)
	}
	require.NotEqual(t, expected, extractBody("<b>a</b>b", "").ContentHash)
	require.Empty(t, extractBody("<title>t</title> <img alt=x> <script>s</script>", "").ContentHash)
}

func TestEndTagOfForeignElementEndsNoHTMLTemplateOrNoscript(t *testing.T) {
	visibleText := strings.Repeat("word ", 40)
	expected := extractBody(visibleText, "")
	for _, markup := range []string{
		`<_><svg><_><path/></_></svg>hidden</_>`,
		`<_><math><_></_></math>hidden<meta http-equiv=refresh content="0;url=/new"></_>`,
		`<_><svg><foreignObject><b></b></foreignObject><_></_></svg>hidden</_>`,
		`<_><svg><_></svg>hidden</_>`,
		`<_>hidden<svg></_>`,
	} {
		for _, name := range []string{"template", "noscript"} {
			document := strings.ReplaceAll(markup, "_", name)
			if name == "noscript" && strings.Index(document, "</noscript>") < strings.Index(document, "hidden") {
				// A browser with scripts shows that text. Only a refresh stays without effect.
				document = strings.Replace(document, "hidden", "", 1)
			}
			require.Equal(t, expected, extractBody(document+visibleText, ""), document)
		}
	}
}

func TestShortTextIsHashedWithTitleImagesAndScripts(t *testing.T) {
	ordinaryText := strings.Repeat("x", minIdentifyingTextBytes)
	ordinaryDigest := sha256.Sum256([]byte(ordinaryText))
	markupByHash := map[string]string{}
	for _, markup := range []string{
		"", "<title>a</title>", "<title>b</title>", "<img src=1.jpg>", "<a href=/><img src=2.jpg></a>", "<img src=1.jpg data-src=3.jpg>",
		"<script src=a.js></script>", "<script src=b.js></script>", "<script>load(1)</script>", "<script>load(2)</script>", "<iframe src=a.html></iframe>",
	} {
		hash := extractBody(markup+ordinaryText[1:], "").ContentHash
		require.NotContains(t, markupByHash, hash, markup)
		markupByHash[hash] = markup
		require.Equal(t, hash, extractBody("<style>s</style><div>"+markup+"</div> "+ordinaryText[1:], "").ContentHash, markup)
		require.Equal(t, hex.EncodeToString(ordinaryDigest[:16]), extractBody(markup+ordinaryText, "").ContentHash, markup)
	}
	// Hashes are stored, so the rule may not change.
	resourceDigest := sha256.Sum256([]byte("A & B\x00/app.js\x00"))
	digest := sha256.Sum256(append([]byte("Loading...\x00"), resourceDigest[:]...))
	require.Equal(t, hex.EncodeToString(digest[:16]), extractBody("<title> A &amp;\nB</title>Loading...<script src=/app.js></script>", "").ContentHash)
}

func TestRefresh(t *testing.T) {
	formatMeta := func(content string) string { return `<meta http-equiv=Refresh content="` + content + `">` }
	for markup, expectedTarget := range map[string]string{
		formatMeta("0; url=/new"):                                                    "/new",
		formatMeta(" 00.5 , URL = '/new' rest"):                                      "/new",
		formatMeta("0;new?a=1&amp;b=2"):                                              "/a/new?a=1&b=2",
		"<base href=/d/>" + formatMeta("0 url=new"):                                  "/d/new",
		formatMeta("0;url=new") + "<a href=x><base href=/d/>":                        "/a/new",
		formatMeta("soon") + formatMeta("0;url=/new"):                                "/new",
		formatMeta("5;url=/later") + formatMeta("0;url=/new"):                        "",
		formatMeta("10;url=/new"):                                                    "",
		formatMeta("0"):                                                              "",
		formatMeta("0x;url=/new"):                                                    "",
		formatMeta("0;url=#top"):                                                     "",
		formatMeta("0;url=app://open"):                                               "",
		"<noscript>" + formatMeta("0;url=/new") + "</noscript>":                      "",
		"<noscript><noscript></noscript>" + formatMeta("0;url=/new") + "</noscript>": "",
		"<template>" + formatMeta("0;url=/new") + "</template>":                      "",
	} {
		change := extractBody(markup+"<a href=/1>text</a>", "")
		if expectedTarget == "" {
			require.Empty(t, change.RedirectTo, markup)
			require.Equal(t, "/1|text", describeLinks(change), markup)
		} else {
			require.Equal(t, crawl.Change{URL: pageURL, Kind: crawl.KindRedirect, RedirectTo: "https://example.com" + expectedTarget}, change, markup)
		}
	}
}

func TestLargeTagDoesNotChangeHowTheRestIsRead(t *testing.T) {
	for _, template := range []string{
		`<a href=/1 _>one</a><a _ href=/2>two`,
		`<script _><a href=/no></script><a href=/1>one`,
		`<textarea _><a href=/no></textarea><plaintext _><a href=/no>`,
		`<noscript _><a href=/1></noscript><svg><title _/><style _><a href=/2></svg>`,
		`<custom _><a href=p _>` + strings.Repeat("text ", 2000) + `<base _ href=/d/><a href=q>`,
	} {
		expected := extractBody(strings.ReplaceAll(template, "_", ""), "")
		require.Equal(t, expected, extractBody(strings.ReplaceAll(template, "_", strings.Repeat("x ", 2048)), ""), template)
	}
}

func TestNofollowDirectives(t *testing.T) {
	for directives, expected := range map[string]bool{
		"NOFOLLOW":                                                      true,
		"noindex,nofollow":                                              true,
		"noindex nofollow":                                              true,
		"noindex,\u00A0nofollow":                                        true,
		"noindex\u3000nofollow":                                         true,
		"max-image-preview\u00A0:\u00A0none":                            false,
		"noindex nofollow max-image-preview:large":                      true,
		"max-snippet:-1 noindex nofollow":                               true,
		"max-image-preview: none noindex":                               false,
		"unavailable_after: 25 Jun 2010 15:00:00 GMT+01:00 nofollow":    true,
		"unavailable_after: 2010-06-25T15:00:00Z, nofollow":             true,
		"nofollow googlebot: noindex":                                   true,
		"noindex 360spider: noarchive, nofollow":                        false,
		"max-snippet: -1, none":                                         true,
		"noindex, follow":                                               false,
		"max-image-preview: none":                                       false,
		"googlebot: noindex, none":                                      false,
		"unavailable_after: Friday, 25 Jun 2027 15:00:00 GMT, nofollow": true,
	} {
		var robots Robots
		robots.AddDirectives(directives)
		require.Equal(t, expected, robots.Nofollow, directives)
	}
}

func FuzzExtractPage(f *testing.F) {
	f.Add(`<meta charset=gbk><a href="?é" rel=ugc>x<svg><title/><a href=y></svg><base href=//example.org><area href=z alt=&amp;>`)
	f.Fuzz(func(t *testing.T, body string) {
		change := extractBody(body, "")
		require.True(t, slices.IsSortedFunc(change.Links, func(a, b crawl.Link) int { return strings.Compare(a.URL, b.URL) }))
		for _, link := range change.Links {
			normalizedURL, err := urlnorm.Normalize(link.URL)
			require.NoError(t, err)
			require.Equal(t, link.URL, normalizedURL)
			require.True(t, utf8.ValidString(link.Anchor))
			require.LessOrEqual(t, len(link.Anchor), crawl.MaxAnchorBytes)
		}
	})
}

func TestCollapsedTextHasTheWordsOfItsParts(t *testing.T) {
	pieces := []string{"a", "bc", " ", "\t\v", "\x00", "\x1f", "é", "\u0085", "\u3000", "中", "\xff"}
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var whole string
		var collapsed collapsedText
		for range random.IntN(6) {
			part := pieces[random.IntN(len(pieces))] + pieces[random.IntN(len(pieces))] + pieces[random.IntN(len(pieces))]
			whole += part
			for rest := []byte(part); len(rest) > 0; {
				rest = collapsed.addText(rest, len(collapsed.text)+1+random.IntN(5))
			}
		}
		require.Equal(t, strings.Join(strings.Fields(strings.ReplaceAll(string([]rune(whole)), "\x00", "")), " "), string(collapsed.text), "%q", whole)
	}
}
