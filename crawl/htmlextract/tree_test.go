package htmlextract

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/cutwater/cutwater/crawl"
)

// foreignProbe has a link if and only if it is in foreign content.
const foreignProbe = "<noembed><a href=/probe></noembed>"

// elementNameSets has no th, since in the library that does not close a caption.
var elementNameSets = [][]string{
	{"span", "label", "x-y", "b", "i", "a", "div", "p", "button"},
	{"b", "i", "font", "nobr", "a", "div", "li", "ul", "object", "span"},
	{"table", "tr", "td", "tbody", "thead", "caption", "col", "b", "span", "p", "form"},
	{"h1", "h2", "dl", "dd", "dt", "li", "ol", "address", "section", "form", "label", "p", "hr", "img", "body", "legend"},
	{"foreignObject", "desc", "g", "span", "b", "div", "a", "table", "td", "li"},
	{"select", "option", "input", "hr", "label", "b", "div", "ruby", "rt", "dialog"},
}

// generateNestedMarkup returns tags that are opened and closed at random, among them svg.
func generateNestedMarkup(random *rand.Rand) string {
	names := elementNameSets[random.IntN(len(elementNameSets))]
	document := []string{"", "<!DOCTYPE html>"}[random.IntN(2)] + "<body>"
	for range random.IntN(14) {
		name := names[random.IntN(len(names))]
		if random.IntN(6) == 0 {
			name = "svg"
		}
		document += []string{"<" + name + ">", "<" + name + ">", "<" + name + ">", "</" + name + ">", "text"}[random.IntN(5)]
	}
	return document + "<svg></" + names[random.IntN(len(names))] + ">"
}

func hasLibraryLink(t *testing.T, document string) bool {
	root, err := html.ParseWithOptions(strings.NewReader(document), html.ParseOptionEnableScripting(false))
	require.NoError(t, err)
	for node := range root.Descendants() {
		if node.DataAtom == atom.A && len(node.Attr) > 0 {
			return true
		}
	}
	return false
}

// compareWithLibrary appends probe to documentCount generated documents. Over a tenth must have each outcome.
func compareWithLibrary(t *testing.T, generateMarkup func(*rand.Rand) string, probe string, documentCount int) {
	random := rand.New(rand.NewPCG(1, 2))
	countByHasLink := map[bool]int{}
	for range documentCount {
		document := generateMarkup(random) + probe
		expected := hasLibraryLink(t, document)
		countByHasLink[expected]++
		require.Equal(t, expected, len(extractBody(document, "").Links) > 0, document)
	}
	require.Greater(t, min(countByHasLink[false], countByHasLink[true]), documentCount/10)
}

// These comparisons check that the tokenizer asks for a tree wherever it would differ from one.
func TestSVGEndsWhereTreeBuilderOfLibraryEndsIt(t *testing.T) {
	compareWithLibrary(t, generateNestedMarkup, foreignProbe, 50_000)
}

// foreignTagSets has no table tag, since the library takes one in foreign content for an HTML element.
var foreignTagSets = [][]string{
	{"svg", "math", "mi", "mtext", "foreignObject", "desc", "g", "span", "div"},
	{"svg", "math", "mo", "mn", "ms", "mglyph", "malignmark", "label", "b", "p"},
	{"svg", "math", "mi", "annotation-xml", "annotation-xml encoding=TEXT/html", "annotation-xml encoding=application/xhtml+xml", "desc", "div", "b", "p"},
	{"svg", "math", "mi", "foreignObject", "annotation-xml", "font", "font size=1", "a", "li", "button"},
}

// cdataProbe has a link if and only if the current node is an HTML element.
const cdataProbe = "<![CDATA[><a href=/probe>]]>"

// generateForeignMarkup returns SVG, MathML and HTML tags that are opened and closed at random.
func generateForeignMarkup(random *rand.Rand) string {
	tags := foreignTagSets[random.IntN(len(foreignTagSets))]
	document := "<body><" + tags[random.IntN(len(tags))] + "><" + tags[random.IntN(2)] + ">"
	for range random.IntN(14) {
		tag := tags[random.IntN(len(tags))]
		name, _, _ := strings.Cut(tag, " ")
		startTag, endTag := "<"+tag+">", "</"+name+">"
		document += []string{startTag, startTag, startTag, startTag, startTag, endTag, endTag, "<" + tag + " />", "text", "<![CDATA[text]]>"}[random.IntN(10)]
	}
	return document
}

func TestNamespacesAndCDATAMatchTreeBuilderOfLibrary(t *testing.T) {
	compareWithLibrary(t, generateForeignMarkup, foreignProbe, 25_000)
	compareWithLibrary(t, generateForeignMarkup, cdataProbe, 25_000)
}

func TestIntegrationPointsDependOnNamespace(t *testing.T) {
	const reopensBold = "<math><mi><p><b></p></mi><annotation-xml><svg>"
	for body, expected := range map[string]string{
		`<svg><mi><mi></mi><style/><a href=/1>`:                                   "/1",
		`<ul><svg><math><mi><svg></ul><script>"<a href=/1>"</script>`:             "",
		`<math><svg><foreignObject><style/><a href=/1>`:                           "/1",
		`<math><title><style/></title></math><a href=/1>`:                         "/1",
		`<math><mi><mglyph><style/><a href=/1>`:                                   "/1",
		`<math><mi><b><mglyph><style/><a href=/1>`:                                "",
		`<math><annotation-xml encoding=text/html><script>"<a href=/1>"</script>`: "",
		`<math><annotation-xml><svg><desc><script>"<a href=/1>"</script>`:         "",
		`<div><math><annotation-xml></div><style/><a href=/1>`:                    "/1",
		`<div><math><annotation-xml></br><svg></div><style/><a href=/1>`:          "",
		reopensBold + `</svg><style/><a href=/1>`:                                 "",
		reopensBold + `</b><style/><a href=/1>`:                                   "/1",
	} {
		t.Run(body, func(t *testing.T) { require.Equal(t, expected, describeLinks(extractBody(body, ""))) })
	}
}

func TestCDATAIsTextDirectlyInsideIntegrationPoint(t *testing.T) {
	for body, expected := range map[string]string{
		`<svg><foreignObject><font size=1><svg></font>` + cdataProbe:  "",
		`<svg><title>` + cdataProbe:                                   "",
		`<a href=/1><math><mi><![CDATA[x>y]]>`:                        "/1|x>y",
		`<svg><foreignObject><div>` + cdataProbe:                      "/probe|]]>",
		`<svg><foreignObject><p><b></p><![CDATA[]]>` + cdataProbe:     "",
		`<svg><foreignObject><p><b></p><![CDATA[text]]>` + cdataProbe: "/probe|]]>",
	} {
		t.Run(body, func(t *testing.T) { require.Equal(t, expected, describeLinks(extractBody(body, ""))) })
	}
}

func TestTreeKeepsBaseAndAnchors(t *testing.T) {
	longTable := "<table><tr><td>" + strings.Repeat("<span>", 500)
	for body, expected := range map[string]string{
		`<a href=1>one</a><svg></span></svg><base href=/d/><a href=2>two`:                           "/d/1|one /d/2|two",
		`<a href=1>one</a><base href=/d/><svg></span></svg><base href=/e/><a href=2>two`:            "/d/1|one /d/2|two",
		`<svg><title><title>icon</title></title></svg><a href=/1>one`:                               "/1|one",
		`<svg><foreignObject><a href=/1>one</a></foreignObject><style/></svg><a href=/2>`:           "/1|one /2",
		`<template><label><svg></template><script>"<a href=/1>"</script>`:                           "",
		`<template><p><td><svg></td><style/></svg><a href=/1>`:                                      "/1",
		`<template><td><svg></tr><style/></svg><a href=/1><svg></td><script>"<a href=/2>"</script>`: "/1",
		longTable + `<svg></td><script>"<a href=/1>"</script>`:                                      "",
	} {
		require.Equal(t, expected, describeLinks(extractBody(body, "")), body)
	}
}

// treeTrigger makes a page need a tree, and has no other effect.
const treeTrigger = "<svg></span></svg>"

func TestTreeGivesResultOfTokenizerForWellNestedPage(t *testing.T) {
	const head = `<title>Title</title><link rel=canonical href=c><base href=/d/><meta name=robots content=noindex><body>`
	for _, body := range []string{
		`<p>one<p>two &amp; <a href=1 rel=ugc>three<br>four</a><table><tr><td>a<td><a href=2><img alt=Image></a></table>`,
		strings.Repeat("text ", 40) + `<script>"<a href=s>"</script><template><a href=t>t</a></template><textarea>a<b`,
		`short<script src=a.js>code</script><img src=a.png><map><area href=m alt=Map></map><link rel=canonical href=x>`,
		`a<noscript><a href=n>n</a><noscript>m</noscript>b<noscript><meta http-equiv=refresh content=0;/r></noscript>`,
		`<svg><title>t</title><a xlink:href=x><text>x</text></a><a xlink:href=y href=z /><use href=u /></svg>`,
		`<template></template><meta http-equiv=refresh content="0; url=r"><a href="unfinished`,
	} {
		require.Equal(t, extractBody(head+body, ""), extractBody(head+treeTrigger+body, ""), body)
	}
}

func TestLinkOfSVGMayUseXLink(t *testing.T) {
	const body = `<svg><a xlink:href=/1>one</a><a xlink:href=/x href=/2>two</a><use xlink:href=/use /></svg>` +
		`<a xlink:href=/html></a><math><a xlink:href=/math></a></math>`
	for _, prefix := range []string{"", treeTrigger} {
		require.Equal(t, "/1|one /2|two", describeLinks(extractBody(prefix+body, "")))
	}
}

func TestClosedFormattingElementsDoNotExceedLimitOfTree(t *testing.T) {
	var body strings.Builder
	for index := range 2000 {
		fmt.Fprintf(&body, `<p><b id=%d><a href=/%[1]d>text</a></b><code id=%[1]d><span>code</span></code>`, index)
		fmt.Fprintf(&body, `<i class=icon-%d><svg><path/></svg></i>`, index)
	}
	require.Len(t, extractBody(treeTrigger+body.String(), "").Links, 2000)
}

func TestEstimateCountsFormattingElementWhoseEndTagMayHaveNoEffect(t *testing.T) {
	for _, content := range []string{
		"<!--</b>-->", "<script></b></script>", "<table></b></table>", "<b></b>", "<br id='</b>'>",
	} {
		var body strings.Builder
		for index := range 200 {
			fmt.Fprintf(&body, "<b id=%d>%s", index, content)
		}
		document := "<p>" + body.String() + strings.Repeat("<p>x", 6000)
		require.Greater(t, estimateNodeCount([]byte(document)), maxTreeNodeCount, content)
	}
}

func TestPageWhoseTreeExceedsItsLimitsIsRejected(t *testing.T) {
	const script = `<script>html = '<a href=/script>'</script>`
	nestSpans := func(depth int) string {
		return strings.Repeat("<span>", depth) + strings.Repeat("</span>", depth-1) + "<svg></span>" + script
	}
	require.Empty(t, extractBody(nestSpans(500), "").Links)
	var unclosed strings.Builder
	for index := range 400 {
		fmt.Fprintf(&unclosed, "<b id=%d>", index)
	}
	for body, expectedCause := range map[string]string{
		nestSpans(1024): "exceeds 512 nodes",
		treeTrigger + strings.Repeat("<br>", maxTreeNodeCount):                 "its tree may exceed",
		treeTrigger + "<p>" + unclosed.String() + strings.Repeat("<p>x", 4000): "its tree may exceed",
		treeTrigger + strings.Repeat("<b a ", 20_000) + ">":                    "its tree may exceed",
		"<svg><foreignObject><template></template></foreignObject></svg>":      "follows an HTML template",
	} {
		_, err := extractOrReject(body+"<a href=/1>", "")
		require.Equal(t, crawl.ReasonRecordTooLarge, crawl.GetReason(err))
		require.ErrorContains(t, err, expectedCause)
		_, err = extractOrReject(strings.ReplaceAll(body, "svg", "div"), "")
		require.NoError(t, err, "a page that needs no tree has no such limit")
	}
}

// FuzzTree selects a tag with each byte, and repeats the document until it exceeds the limits of the tree.
func FuzzTree(f *testing.F) {
	tags := []string{"text", "<svg>", "</svg>", "<math>", "<mi>", "<template>", "</template>", "<svg/>", "<![CDATA[text]]>"}
	for _, name := range slices.Concat(slices.Concat(elementNameSets...), slices.Concat(foreignTagSets...)) {
		tags = append(tags, "<"+name+">", "</"+name+">")
	}
	f.Add([]byte("\x01\x09\x0e\x10\x14\x0f\x05\x03\x04"), uint8(200))
	f.Fuzz(func(t *testing.T, indexes []byte, repeatCount uint8) {
		var document strings.Builder
		for _, index := range indexes {
			document.WriteString(tags[int(index)%len(tags)])
		}
		body := strings.Repeat(document.String(), int(repeatCount))
		if change, err := extractOrReject(treeTrigger+body+"<a href=/1>", ""); err == nil {
			require.Equal(t, "/1", describeLinks(change))
		}
	})
}
