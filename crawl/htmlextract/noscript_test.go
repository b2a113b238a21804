package htmlextract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnclosedMarkupEndsWithItsNoscript(t *testing.T) {
	menu, article := strings.Repeat("menu ", 40), `<p>article <a href=/1>next</a><script>"<a href=/script>"</script>`
	expected := extractBody(menu+`<a href=/fallback></a>`+article, "")
	require.Equal(t, "/1|next /fallback", describeLinks(expected))
	for _, markup := range []string{
		`<iframe src="frame.html" />`, `<style>`, `<script>`, `<textarea>`, `<plaintext>`, `<!-- `, `<template>`,
		`<img src="pixel.gif>`, `<img src=pixel.gif `, `<svg><desc>`, `<svg><desc><p>`, `<svg><foreignObject><div><svg>`,
	} {
		document := menu + `<noscript><a href=/fallback></a>` + markup + `</NOSCRIPT >` + article
		require.Equal(t, expected, extractBody(document, ""), markup)
	}
}

func TestElementOpenedInNoscriptDoesNotKeepLaterSVGOpen(t *testing.T) {
	document := `<span><noscript><p>Enable scripts</noscript><svg></span><script>"<a href=/script>"</script><a href=/1>`
	require.Equal(t, "/1", describeLinks(extractBody(document, "")))
}

func TestBlockInNoscriptClosesNoEnclosingElement(t *testing.T) {
	const suffix = `</noscript><svg></span><script>"<a href=/script>"</script><a href=/1>`
	require.Equal(t, "/1", describeLinks(extractBody(`<p><span><noscript>Enable scripts`+suffix, "")))
	links := describeLinks(extractBody(`<p><span><noscript><p>Enable scripts</p>`+suffix, ""))
	require.Equal(t, "/1", links)
}

func TestNoscriptWithoutEndTagKeepsItsLinks(t *testing.T) {
	require.Equal(t, "/1|a /2|b", describeLinks(extractBody(`<noscript><a href=/1>a</a><noscript><a href=/2>b`, "")))
}

func TestCommentInNoscriptOfXHTMLContainsEndTag(t *testing.T) {
	document := `<noscript><!-- </noscript><a href="/comment"/> --></noscript><a href="/1"/>`
	require.Equal(t, "/1", describeLinks(extractBody(document, "application/xhtml+xml")))
}
