package crawl

import "strings"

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

// ParseRel returns the flags named in value, a whitespace-separated list such
// as an HTML rel attribute. Case and unknown names are ignored.
func ParseRel(value string) Rel {
	if value == relNames[0] {
		return RelNofollow
	}
	var rel Rel
	for token := range strings.FieldsSeq(value) {
		for index, name := range relNames {
			// Equal lengths exclude non-ASCII runes that fold to ASCII letters.
			if len(token) == len(name) && strings.EqualFold(token, name) {
				rel |= 1 << index
			}
		}
	}
	return rel
}
