package htmlextract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected anchor is the text of the first copy of the link that has any, in an HTML5 parser's tree.
func TestAnchorOfBrokenMarkup(t *testing.T) {
	for body, expected := range map[string]string{
		`<a href=/t></p><h3>Travel guide</h3><p></a>after`:         "/t|Travel guide",
		`<p><a href=/t></p><h3>Travel guide</h3><p></a></p>after`:  "/t|Travel guide",
		`<a href=/t>one </div>two</a>after`:                        "/t|one two",
		`<p>x<div><a href=/t>one </p>two</a></div>`:                "/t|one two",
		`<div><a href=/t><p>one</div>after`:                        "/t|one",
		`<h2><a href=/t>one</h3>after`:                             "/t|one",
		`<table><tr><td><a href=/t></td><td>after</td></table>end`: "/t",
		`<a href=/t><image alt=picture></a>`:                       "/t|picture",
	} {
		require.Equal(t, expected, describeLinks(extractBody(body, "")), body)
	}
}

func TestCommaSeparatesRelValues(t *testing.T) {
	require.Equal(t, "/a||nofollow,ugc /b||nofollow /c||sponsored",
		describeLinks(extractBody(`<a href=/a rel="ugc,nofollow"></a><a href=/b rel="nofollow, noopener"></a><a href=/c rel="noreferrer,SPONSORED"></a>`, "")))
}

func TestRowWithoutEndTagEndsAtNextRow(t *testing.T) {
	longTable := "<table>" + strings.Repeat("<tr><td>cell</td>", maxBlockSearchDepth+1)
	for suffix, expected := range map[string]string{
		`<tr><td><svg></td><td><script>"<a href=/t>"</script>`:          "",
		`<tr><td><a href=/t>one</table>after`:                           "/t|one",
		`<tr><td><a href=/t><div>one<tr><td>after`:                      "/t|one",
		`<tr><td><a href=/t>one<table><tr><td>two</table></a>after`:     "/t|one two",
		`<tr><td><a href=/t><div>one<template><tr></tr></template> two`: "/t|one two",
	} {
		require.Equal(t, expected, describeLinks(extractBody(longTable+suffix, "")), suffix)
	}
}
