package htmlextract

import "strings"

// ForbidsFollowing reports whether a meta element with the given name and
// content makes every link of its page nofollow.
func ForbidsFollowing(name, content string) bool {
	return strings.EqualFold(strings.TrimSpace(name), "robots") && HasNofollowDirective(content)
}

// HasNofollowDirective reports whether directives, the value of one
// X-Robots-Tag header or robots meta element, has "nofollow" or "none" for all
// crawlers. Directives after a crawler's name, as in "googlebot: nofollow",
// address that crawler alone.
func HasNofollowDirective(directives string) bool {
	for directive := range strings.FieldsFuncSeq(strings.ToLower(directives), isDirectiveSeparator) {
		if name, value, hasColon := strings.Cut(directive, ":"); hasColon {
			switch name = strings.TrimSpace(name); {
			case name == "*" || name == "robots":
				directive = value
			case strings.HasPrefix(name, "max-") || name == "unavailable_after" || strings.Contains(name, " "):
				continue // A directive with a value, or the rest of a date.
			default:
				return false
			}
		}
		for word := range strings.FieldsSeq(directive) {
			if word == "nofollow" || word == "none" {
				return true
			}
		}
	}
	return false
}

func isDirectiveSeparator(character rune) bool { return character == ',' || character == ';' }
