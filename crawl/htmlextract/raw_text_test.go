package htmlextract

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// scriptTransitions has the script data states of the HTML Standard: plain, escaped and double escaped.
var scriptTransitions = [3]*regexp.Regexp{
	regexp.MustCompile(`(?i)</script[\t\n\f\r />]|<!--`),
	regexp.MustCompile(`(?i)</?script[\t\n\f\r />]|-->`),
	regexp.MustCompile(`(?i)</script[\t\n\f\r />]|-->`),
}

// findExpectedScriptEnd returns the length of the script that starts text.
func findExpectedScriptEnd(text string) int {
	for state, index := 0, 0; ; {
		match := scriptTransitions[state].FindStringIndex(text[index:])
		if match == nil {
			return len(text)
		}
		start, transition := index+match[0], text[index+match[0]:index+match[1]]
		index += match[1]
		switch {
		case strings.Contains(transition, "ſ"): // Case folding matches this letter, and HTML does not.
			index = start + 1
		case transition == "<!--":
			state, index = 1, start+len("<!") // Its dashes can be those of "-->".
		case transition == "-->":
			state = 0
		case transition[1] != '/':
			state = 2
		case state == 2:
			state = 1
		default:
			return start
		}
	}
}

func TestComparisonInCommentedScriptDoesNotEndIt(t *testing.T) {
	const prefix = `<script><!-- if (width < 640) document.write('<script src=a.js></script>'); `
	for _, statement := range []string{`write('<a href=/script>')`, `write('<iframe>')`} {
		require.Equal(t, "/1", describeLinks(extractBody(prefix+statement+` //--></script><a href=/1>`, "")), statement)
	}
}

func TestScriptOfXHTMLEndsOutsideCDATAAndComments(t *testing.T) {
	for _, script := range []string{
		`//<![CDATA[ if (text.indexOf("<!--") < 0) write('<script src="a.js"><\/script>') //]]>`,
		`//<![CDATA[ write('</script><a href="/script">') //]]>`,
		`<!-- write('</script><a href="/script">') -->`,
		`<!-- unterminated`,
		`<![CDATA[ unterminated`,
	} {
		require.Equal(t, "/1", describeLinks(extractBody(`<script>`+script+`</script><a href="/1"/><!-- --><![CDATA[ ]]>`, "application/xhtml+xml")), script)
	}
}

func TestCDATAOfXHTMLMayContainItsStart(t *testing.T) {
	extractLinks := func(text string) string {
		document := `<script><![CDATA[ list("<!--", "` + text + `") ]]></script><a href="/1"/><script><![CDATA[ count-->0 ]]></script>`
		return describeLinks(extractBody(document, "application/xhtml+xml"))
	}
	require.Equal(t, "/1", extractLinks("text"))
	require.Equal(t, "/1", extractLinks("<![CDATA["))
	require.Equal(t, "/1", extractLinks("</script><a href='/script'/><![CDATA["))
}

func TestUnterminatedCommentInScriptOfXHTMLHidesNoLink(t *testing.T) {
	const document = `<script><!-- hide </script><a href="/1"/><script>while (a-- && count-->0);</script>`
	require.Equal(t, "/1", describeLinks(extractBody(document, "application/xhtml+xml")))
}
