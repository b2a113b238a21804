package warc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCanonicalURLAndNoindex(t *testing.T) {
	const link = `<link rel=canonical href=http://c.com/element>`
	for _, test := range []struct {
		header, body, expectedURL string
		isNoindex                 bool
	}{
		{"", `<link rel=stylesheet href=/s><LINK REL="x Canonical" href="HTTP://C.com/a#f">` + link, "http://c.com/a", false},
		{"", `<link rel=canonical href=a><base href=http://c.com/d/>`, "http://c.com/d/a", false},
		{"", `<link rel=canonical><link rel=canonical href=ftp://c.com/>` + link, "http://c.com/element", false},
		{"", `<template>` + link + `</template><body>` + link, "", false},
		{`Link: </s>; title="a, <b>; rel=canonical", <http://c.com/a,b>; REL="canonical"` + "\r\n", link, "http://c.com/a,b", false},
		{`Link: </a>; rel=canonical; anchor="/other", </b>; rel=next; rel=canonical` + "\r\n", link, "http://c.com/element", false},
		{"", `<meta name=ROBOTS content="follow, NoIndex">`, "", true},
		{"X-Robots-Tag: none\r\n", "text", "", true},
		{"X-Robots-Tag: googlebot: noindex\r\n", `<meta name=robots content="max-image-preview: none, nofollow">`, "", false},
	} {
		change := convertToChange(t, formatRecord(pageFields, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"+test.header+"\r\n"+test.body))
		require.Equal(t, test.expectedURL, change.DeclaredCanonicalURL, test)
		require.Equal(t, test.isNoindex, change.Noindex, test)
	}
}

func TestCanonicalURLAndNoindexInWAT(t *testing.T) {
	change := convertToChange(t, formatWAT("response", `"Response-Message":{"Status":"200"},"HTML-Metadata":{"Head":{
		"Metas":[{"name":"robots","content":"noindex"}],"Link":[{"rel":"canonical","url":"http://c.com/?a&amp;b"}]}}`))
	require.Equal(t, "http://c.com/?a&b", change.DeclaredCanonicalURL)
	require.True(t, change.Noindex)
}
