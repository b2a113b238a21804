package htmlextract

import (
	"regexp"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// These patterns follow RFC 8288, section 3. A quoted string may have any delimiter.
var (
	linkValuePattern     = regexp.MustCompile(`<([^>]*)>((?:[^",]|"(?:[^"\\]|\\.)*")*)`)
	linkParameterPattern = regexp.MustCompile(`;\s*([^\s;=]+)\s*=\s*(?:"((?:[^"\\]|\\.)*)"|([^\s;]*))`)
)

// Canonical finds the canonical URL that a page declares. The first valid declaration
// decides. The zero value has seen none.
type Canonical struct {
	// URL is normalized, or "".
	URL string
}

// AddLink adds the rel and href attributes of a link element.
func (c *Canonical) AddLink(rel, reference string, base *urlnorm.Base) {
	if c.URL != "" || strings.TrimSpace(reference) == "" || !slices.Contains(strings.Fields(strings.ToLower(rel)), "canonical") {
		return
	}
	if url, err := base.Resolve(strings.Clone(urlnorm.EscapeInvalidUTF8(reference))); err == nil {
		c.URL = url
	}
}

// AddHeader adds the value of a Link header. A link with an anchor parameter describes
// another resource, and is ignored.
func (c *Canonical) AddHeader(value string, base *urlnorm.Base) {
	for _, link := range linkValuePattern.FindAllStringSubmatch(value, -1) {
		parameters := map[string]string{}
		// Of a repeated parameter the first counts.
		for _, parameter := range slices.Backward(linkParameterPattern.FindAllStringSubmatch(link[2], -1)) {
			parameters[strings.ToLower(parameter[1])] = parameter[2] + parameter[3]
		}
		if parameters["anchor"] == "" {
			c.AddLink(parameters["rel"], link[1], base)
		}
	}
}
