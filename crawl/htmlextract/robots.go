package htmlextract

import "strings"

// Robots holds the directives of a page that address all crawlers.
type Robots struct{ Nofollow, Noindex bool }

// AddMeta adds a meta element with the given name and content.
func (r *Robots) AddMeta(name, content string) {
	if strings.EqualFold(strings.TrimSpace(name), "robots") {
		r.AddDirectives(content)
	}
}

// AddDirectives adds the value of one X-Robots-Tag header or robots meta element.
// Directives after a crawler's name, as in "googlebot: nofollow", address that
// crawler alone.
func (r *Robots) AddDirectives(directives string) {
	for directive := range strings.FieldsFuncSeq(strings.ToLower(directives), isDirectiveSeparator) {
		if name, value, hasColon := strings.Cut(directive, ":"); hasColon {
			switch name = strings.TrimSpace(name); {
			case name == "*" || name == "robots":
				directive = value
			case strings.HasPrefix(name, "max-") || name == "unavailable_after" || strings.Contains(name, " "):
				continue // A directive with a value, or the rest of a date.
			default:
				return
			}
		}
		for word := range strings.FieldsSeq(directive) {
			r.Nofollow = r.Nofollow || word == "nofollow" || word == "none"
			r.Noindex = r.Noindex || word == "noindex" || word == "none"
		}
	}
}

func isDirectiveSeparator(character rune) bool { return character == ',' || character == ';' }
