package htmlextract

import (
	"bytes"

	"golang.org/x/net/html"
)

// attribute aliases the document.
type attribute struct{ name, value []byte }

// decodeFirst reads the attribute that starts text, and returns what follows it and its spaces.
// A lone slash is an attribute without a name.
func (a *attribute) decodeFirst(text []byte) (rest []byte) {
	if text[0] == '/' {
		*a = attribute{}
		return skipSpaces(text[1:])
	}
	nameLength := findClass(text, 1, classSpace|classSlash|classEquals|classTagEnd)
	a.name, a.value = text[:nameLength], nil
	if rest = skipSpaces(text[nameLength:]); len(rest) == 0 || rest[0] != '=' {
		return rest
	}
	if rest = skipSpaces(rest[1:]); len(rest) == 0 || (rest[0] != '"' && rest[0] != '\'') {
		a.value = rest[:findClass(rest, 0, classSpace|classTagEnd)]
		return skipSpaces(rest[len(a.value):])
	}
	valueLength := bytes.IndexByte(rest[1:], rest[0])
	if valueLength < 0 {
		return nil
	}
	a.value = rest[1 : 1+valueLength]
	return skipSpaces(rest[2+valueLength:])
}

// readAttributes returns the values of up to three attributes of the current tag, which may alias
// the document, and whether the first of them is present. Of duplicate attributes the first counts.
func (t *tokenizer) readAttributes(names ...string) (values [3][]byte, hasFirst bool) {
	if t.node != nil {
		return readNodeAttributes(t.node, names)
	}
	var isPresent [3]bool
	var current attribute
	for rest := skipSpaces(t.attributes); len(rest) > 0; {
		rest = current.decodeFirst(rest)
		for index, name := range names {
			if !isPresent[index] && equalsLowerCase(current.name, name) {
				values[index], isPresent[index] = decodeAttributeValue(current.value), true
			}
		}
	}
	return values, isPresent[0]
}

func decodeAttributeValue(value []byte) []byte {
	if value = replaceNUL(value); bytes.IndexByte(value, '\r') >= 0 {
		value = bytes.ReplaceAll(bytes.ReplaceAll(value, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	start := bytes.IndexByte(value, '&')
	if start < 0 {
		return value
	}
	decoded := make([]byte, 0, len(value))
	for ; start >= 0; start = bytes.IndexByte(value, '&') {
		decoded, value = appendReference(append(decoded, value[:start]...), value[start:])
	}
	return append(decoded, value...)
}

// appendReference decodes the character reference that starts text, by the rules for attributes:
// a name counts only as a whole, and without its semicolon not before "=".
func appendReference(decoded, text []byte) (extended, rest []byte) {
	if rest, isAmpersand := bytes.CutPrefix(text, []byte("&amp;")); isAmpersand {
		return append(decoded, '&'), rest
	}
	end, isNumeric := 1, bytes.HasPrefix(text, []byte("&#"))
	if isNumeric {
		end++
	}
	for end < len(text) && (isLetter(text[end]) || isDigit(text[end])) {
		end++
	}
	if bytes.HasPrefix(text[end:], []byte(";")) {
		end++
	} else if !isNumeric && bytes.HasPrefix(text[end:], []byte("=")) {
		return append(decoded, text[:end]...), text[end:]
	}
	replacement := html.UnescapeString(string(text[:end]))
	if !isNumeric && len(replacement) > 1 && replacement[len(replacement)-1] == text[end-1] {
		return append(decoded, text[:end]...), text[end:] // At most a prefix of the name is known.
	}
	return append(decoded, replacement...), text[end:]
}
