package htmlextract

import (
	"bytes"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/atom"

	"github.com/cutwater/cutwater/crawl/charset"
)

// maxMetaScanBytes bounds the search for a charset declaration. Browsers honour
// one that comes after the 1,024 bytes that the HTML Standard allows.
const maxMetaScanBytes = 64 << 10

var (
	charsetParameterPattern = regexp.MustCompile(`(?i)charset\s*=\s*["']?\s*([^\s;,"']+)`)
	xmlDeclarationPattern   = regexp.MustCompile(`\A<\?xml[^>]{0,64}encoding\s*=\s*["']([^"']{1,40})`)
)

// DecodeDocument converts body, served with the Content-Type contentType, to
// UTF-8. It also returns the value for Options.QueryCharset. document may alias
// body, and keeps any invalid bytes of a UTF-8 body.
//
// The charset is the first of: a byte order mark, contentType, a meta element,
// an XML declaration, UTF-8 if the whole body is valid UTF-8, windows-1252.
func DecodeDocument(body []byte, contentType string) (document []byte, queryCharset *charset.Charset) {
	switch detected := detectCharset(body, contentType); {
	case detected == nil:
		return body, nil
	case detected.GetName() == "replacement":
		return nil, nil // Browsers show nothing of such a page, and all would share the hash of one U+FFFD.
	default:
		return detected.Decode(body), detected
	}
}

// FindQueryCharset returns the value for Options.QueryCharset of a page whose body is
// not available. The first of contentTypes that names a known charset decides.
func FindQueryCharset(contentTypes []string) *charset.Charset {
	for _, contentType := range contentTypes {
		if found, isKnown := matchCharset(charsetParameterPattern, []byte(contentType)); isKnown {
			return found
		}
	}
	return nil
}

// FindDeclaredCharset returns the value for Options.QueryCharset of a page that another program has
// decoded, and whose HTTP header is not available.
func FindDeclaredCharset(document []byte) *charset.Charset {
	// Most documents have a declaration near their start, or none, and this search costs less than tokenizing.
	head := document[:min(len(document), maxMetaScanBytes)]
	if !bytes.HasPrefix(head, []byte("<?xml")) && !hasAssignment(head, "charset") {
		return nil
	}
	declared, _ := findDeclaredCharset(head)
	return declared
}

// hasAssignment reports whether text has name, in any case, before an equals sign. name is in lower case.
func hasAssignment(text []byte, name string) bool {
	for part := range bytes.SplitSeq(text, []byte("=")) {
		if part = bytes.TrimRight(part, " \t\n\f\r"); equalsLowerCase(part[max(0, len(part)-len(name)):], name) {
			return true
		}
	}
	return false
}

// detectCharset returns nil for UTF-8.
func detectCharset(body []byte, contentType string) *charset.Charset {
	switch {
	case bytes.HasPrefix(body, []byte("\xEF\xBB\xBF")):
		return nil
	case bytes.HasPrefix(body, []byte("\xFF\xFE")):
		return getCharset("utf-16le")
	case bytes.HasPrefix(body, []byte("\xFE\xFF")):
		return getCharset("utf-16be")
	}
	if found, isKnown := matchCharset(charsetParameterPattern, []byte(contentType)); isKnown {
		return found
	} else if found, isKnown := findDeclaredCharset(body[:min(len(body), maxMetaScanBytes)]); isKnown {
		return found
	} else if utf8.Valid(trimPartialRune(body)) {
		return nil
	}
	return getCharset("windows-1252")
}

// findDeclaredCharset is charset.Find for the meta element or else the XML declaration in head.
func findDeclaredCharset(head []byte) (declared *charset.Charset, isKnown bool) {
	if declared, isKnown = findMetaCharset(head); !isKnown {
		declared, isKnown = matchCharset(xmlDeclarationPattern, head)
	}
	switch {
	case declared == nil:
	case strings.HasPrefix(declared.GetName(), "utf-16"):
		return nil, true // The declaration was readable as ASCII, so it is false.
	case declared.GetName() == "x-user-defined":
		return getCharset("windows-1252"), true // The HTML Standard says so.
	}
	return declared, isKnown
}

func findMetaCharset(head []byte) (found *charset.Charset, isKnown bool) {
	tokens := tokenizer{unread: head}
	for token := tokens.readToken(); token != tokenEnd; token = tokens.readToken() {
		if (token != tokenStartTag && token != tokenSelfClosingTag) || tokens.element != atom.Meta {
			continue
		}
		values, _ := tokens.readAttributes("charset", "http-equiv", "content")
		found, isKnown = charset.Find(string(values[0]))
		if !isKnown && bytes.EqualFold(values[1], []byte("content-type")) {
			found, isKnown = matchCharset(charsetParameterPattern, values[2])
		}
		if isKnown {
			break
		}
	}
	return found, isKnown
}

// matchCharset is charset.Find for the first group of pattern.
func matchCharset(pattern *regexp.Regexp, text []byte) (found *charset.Charset, isKnown bool) {
	if match := pattern.FindSubmatch(text); match != nil {
		return charset.Find(string(match[1]))
	}
	return nil, false
}

// getCharset takes a known label.
func getCharset(label string) *charset.Charset {
	found, _ := charset.Find(label)
	return found
}

// trimPartialRune removes the incomplete character that a truncated body can end in.
func trimPartialRune(body []byte) []byte {
	for start := len(body) - 1; start >= max(0, len(body)-utf8.UTFMax); start-- {
		if utf8.RuneStart(body[start]) && !utf8.FullRune(body[start:]) {
			return body[:start]
		}
	}
	return body
}
