package htmlextract

import (
	"regexp"
	"strings"
)

var (
	// wordPattern matches a word, and the colon after it if there is one.
	wordPattern = regexp.MustCompile(`([^\s:]+)\s*(:?)`)
	// timePattern matches what precedes a colon in the date of unavailable_after.
	timePattern = regexp.MustCompile(`^(?:[\d-]+t)?\d\d?$|[+-]\d\d?$`)
)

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
		isValue := false
		// Unlike \s, strings.Fields knows the spaces outside ASCII.
		for _, match := range wordPattern.FindAllStringSubmatch(strings.Join(strings.Fields(directive), " "), -1) {
			word, hasColon := match[1], match[2] != ""
			switch {
			case isValue:
				isValue = false
			case !hasColon:
				r.Nofollow = r.Nofollow || word == "nofollow" || word == "none"
				r.Noindex = r.Noindex || word == "noindex" || word == "none"
			case strings.HasPrefix(word, "max-"):
				isValue = true
			case word != "*" && word != "robots" && word != "unavailable_after" && !timePattern.MatchString(word):
				return
			}
		}
	}
}

func isDirectiveSeparator(character rune) bool { return character == ',' || character == ';' }
