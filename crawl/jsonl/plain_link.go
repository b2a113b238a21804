package jsonl

import (
	"unsafe"

	"github.com/cutwater/cutwater/crawl"
)

// cutPlainLink decodes the link object that starts text, if it has the usual form: the fields url,
// anchor and rel, of which the last two are optional, with no escape, at most one name in rel, and at
// most one space after each separator. It keeps its position in a register, where the scanner needs
// a store and a write barrier for each token.
func cutPlainLink(text []byte) (link crawl.Link, rest []byte, ok bool) {
	if rest, ok = cutToken(text, `{"url":`); !ok {
		return link, nil, false
	}
	link.URL, rest = cutPlainString(rest)
	field, _ := cutToken(rest, ",")
	if value, hasAnchor := cutToken(field, `"anchor":`); hasAnchor {
		link.Anchor, rest = cutPlainString(value)
		field, _ = cutToken(rest, ",")
	}
	if value, hasRel := cutToken(field, `"rel":`); hasRel {
		if rest, ok = cutToken(value, "[]"); !ok {
			link.Rel, rest = cutPlainRel(value)
		}
	}
	rest, ok = cutToken(rest, "}")
	return link, rest, ok
}

// cutPlainRel returns an empty rest unless text starts with a list of one plain string.
func cutPlainRel(text []byte) (_ crawl.Rel, rest []byte) {
	rest, _ = cutToken(text, "[")
	name, rest := cutPlainString(rest)
	rest, _ = cutToken(rest, "]")
	return crawl.ParseRel(name), rest
}

// cutToken removes token, and a space after it.
func cutToken(text []byte, token string) (rest []byte, ok bool) {
	if len(text) <= len(token) || string(text[:len(token)]) != token {
		return nil, false
	} else if text[len(token)] == ' ' {
		return text[len(token)+1:], true
	}
	return text[len(token):], true
}

// cutPlainString returns an empty rest unless text starts with a string without escapes.
func cutPlainString(text []byte) (content string, rest []byte) {
	if len(text) > 0 && text[0] == '"' {
		if end := 1 + countPlainBytes(text[1:]); end < len(text) && text[end] == '"' {
			return unsafe.String(&text[1], end-1), text[end+1:]
		}
	}
	return "", nil
}
