package htmlextract

import (
	"bytes"
	"regexp"
	"strings"
	"unicode/utf8"

	"golang.org/x/net/html/atom"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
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
func DecodeDocument(body []byte, contentType string) (document []byte, queryCharset encoding.Encoding) {
	charset := detectCharset(body, contentType)
	if charset == unicode.UTF8 {
		return body, nil
	}
	// The decoders replace invalid input and do not fail.
	document, _ = charset.NewDecoder().Bytes(body)
	if isUTF16(charset) {
		return document, nil
	}
	return document, charset
}

// FindQueryCharset returns the value for Options.QueryCharset of a page whose body is
// not available. The first of contentTypes that names a known charset decides.
func FindQueryCharset(contentTypes []string) encoding.Encoding {
	for _, contentType := range contentTypes {
		switch charset := matchCharset(charsetParameterPattern, []byte(contentType)); {
		case charset == nil:
		case charset == unicode.UTF8 || isUTF16(charset):
			return nil
		default:
			return charset
		}
	}
	return nil
}

func detectCharset(body []byte, contentType string) encoding.Encoding {
	switch {
	case bytes.HasPrefix(body, []byte("\xEF\xBB\xBF")):
		return unicode.UTF8
	case bytes.HasPrefix(body, []byte("\xFF\xFE")):
		return findCharset("utf-16le")
	case bytes.HasPrefix(body, []byte("\xFE\xFF")):
		return findCharset("utf-16be")
	}
	if charset := matchCharset(charsetParameterPattern, []byte(contentType)); charset != nil {
		return charset
	}
	head := body[:min(len(body), maxMetaScanBytes)]
	charset := findMetaCharset(head)
	if charset == nil {
		charset = matchCharset(xmlDeclarationPattern, head)
	}
	switch {
	case charset != nil && isUTF16(charset):
		return unicode.UTF8 // The declaration was readable as ASCII, so it is false.
	case charset != nil:
		return charset
	case utf8.Valid(trimPartialRune(body)):
		return unicode.UTF8
	}
	return charmap.Windows1252
}

func findMetaCharset(head []byte) encoding.Encoding {
	tokens := tokenizer{unread: head}
	for token := tokens.readToken(); token != tokenEnd; token = tokens.readToken() {
		if (token != tokenStartTag && token != tokenSelfClosingTag) || tokens.element != atom.Meta {
			continue
		}
		values, _ := tokens.readAttributes("charset", "http-equiv", "content")
		charset := findCharset(string(values[0]))
		if charset == nil && bytes.EqualFold(values[1], []byte("content-type")) {
			charset = matchCharset(charsetParameterPattern, values[2])
		}
		if charset != nil {
			return charset
		}
	}
	return nil
}

// matchCharset returns the charset that the first group of pattern names, or nil.
func matchCharset(pattern *regexp.Regexp, text []byte) encoding.Encoding {
	if match := pattern.FindSubmatch(text); match != nil {
		return findCharset(string(match[1]))
	}
	return nil
}

// findCharset returns nil for an unknown label, and for the labels that the
// Encoding Standard maps to a decoder that discards the whole document.
func findCharset(label string) encoding.Encoding {
	charset, err := htmlindex.Get(label)
	if err != nil || charset == encoding.Replacement {
		return nil
	}
	return charset
}

func isUTF16(charset encoding.Encoding) bool {
	name, _ := htmlindex.Name(charset)
	return strings.HasPrefix(name, "utf-16")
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
