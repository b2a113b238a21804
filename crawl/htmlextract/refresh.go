package htmlextract

import (
	"regexp"
	"strings"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// refreshPattern follows the "shared declarative refresh steps" of the HTML Standard.
// Its groups are the whole seconds of the delay and the reference with its quotes.
var refreshPattern = regexp.MustCompile(`(?is)\A\s*(?:(\d+)|\.)[\d.]*(?:\z|(?:\s*[;,]|\s)\s*(?:url\s*=\s*)?(.*))`)

// Refresh finds the redirect among the refresh directives of a page. As in a browser,
// the first valid directive decides. The zero value has seen none.
type Refresh struct {
	// Target is the normalized URL that the page loads with no delay, or "".
	Target string
	// HasFragment reports that the directive names a part of Target. If Target is the page's own URL,
	// a browser then scrolls the page, and loads nothing.
	HasFragment bool
	isDecided   bool
}

// AddDirective adds the value of a Refresh header or the content of a meta refresh.
func (r *Refresh) AddDirective(directive string, base *urlnorm.Base) {
	if r.isDecided {
		return
	}
	match := refreshPattern.FindStringSubmatch(directive)
	if match == nil {
		return
	}
	r.isDecided = true
	delay, reference := match[1], match[2]
	if strings.HasPrefix(reference, `"`) || strings.HasPrefix(reference, "'") {
		reference, _, _ = strings.Cut(reference[1:], reference[:1])
	}
	if strings.Trim(delay, "0") != "" || reference == "" {
		return
	}
	if target, err := base.Resolve(strings.Clone(urlnorm.EscapeInvalidUTF8(reference))); err == nil {
		r.Target, r.HasFragment = target, strings.Contains(reference, "#")
	}
}
