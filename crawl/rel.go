package crawl

import (
	"strings"
	"unicode"
)

// relNames[i] is the name of the flag 1<<i.
var relNames = [...]string{"nofollow", "ugc", "sponsored"}

// ListNames returns the names of the flags in r, in the order nofollow, ugc,
// sponsored. The result is never nil, so it encodes as a JSON list.
func (r Rel) ListNames() []string {
	names := []string{}
	for index, name := range relNames {
		if r&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// ParseRel returns the flags named in value, a list with whitespace or commas such
// as an HTML rel attribute. Case and unknown names are ignored.
func ParseRel(value string) Rel {
	if value == relNames[0] {
		return RelNofollow
	}
	var rel Rel
	for token := range strings.FieldsFuncSeq(value, func(character rune) bool { return character == ',' || unicode.IsSpace(character) }) {
		for index, name := range relNames {
			// Equal lengths exclude non-ASCII runes that fold to ASCII letters.
			if len(token) == len(name) && strings.EqualFold(token, name) {
				rel |= 1 << index
			}
		}
	}
	return rel
}
