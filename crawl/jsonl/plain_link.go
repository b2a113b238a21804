package jsonl

import (
	"bytes"
	"unsafe"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/internal/plainjson"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// addPlainLinks adds the consecutive items of a list that have the usual form, and returns what
// follows the last. It keeps its position in a register, where the scanner needs a store and a write
// barrier for each token.
func (p *Parser) addPlainLinks(base *urlnorm.Base, text []byte) (rest []byte) {
	for rest = text; ; text, _ = plainjson.CutToken(rest, ",") {
		value, isObject := plainjson.CutToken(text, `{"url":`)
		if !isObject {
			value = text
		}
		reference, tail := cutPlainURL(base, value)
		isNormal := tail != nil
		var anchor string
		var rel crawl.Rel
		if isObject {
			if !isNormal {
				reference, tail = plainjson.CutString(value)
			}
			anchor, rel, tail = cutPlainFields(tail)
		}
		switch {
		case tail == nil:
			return rest
		case isNormal:
			p.builder.AddNormalReference(reference, anchor, rel)
		default:
			p.builder.AddValidReference(base, reference, anchor, rel)
		}
		rest = tail
	}
}

// cutPlainURL returns a nil rest unless text starts with a string that base.IsPlainURL accepts. That
// also proves that the string has no escape, and so saves a pass over it.
func cutPlainURL(base *urlnorm.Base, text []byte) (url string, rest []byte) {
	if len(text) > 0 && text[0] == '"' {
		if length := bytes.IndexByte(text[1:], '"'); length > 0 {
			if url = unsafe.String(&text[1], length); base.IsPlainURL(url) {
				return url, text[length+2:]
			}
		}
	}
	return "", nil
}

// cutPlainFields decodes what follows the URL of a link object. It returns a nil rest unless that has the
// usual form: the optional fields anchor and rel, with no escape, and at most one space after each separator.
func cutPlainFields(text []byte) (anchor string, rel crawl.Rel, rest []byte) {
	rest = text
	field, _ := plainjson.CutToken(rest, ",")
	if value, hasAnchor := plainjson.CutToken(field, `"anchor":`); hasAnchor {
		anchor, rest = plainjson.CutString(value)
		field, _ = plainjson.CutToken(rest, ",")
	}
	if value, hasRel := plainjson.CutToken(field, `"rel":`); hasRel {
		if rest, isEmpty := plainjson.CutToken(value, "[]}"); isEmpty {
			return anchor, 0, rest
		}
		rel, rest = cutPlainRel(value)
	}
	rest, _ = plainjson.CutToken(rest, "}")
	return anchor, rel, rest
}

// cutPlainRel returns an empty rest unless text starts with a list of one or more plain strings.
func cutPlainRel(text []byte) (rel crawl.Rel, rest []byte) {
	for item, hasItem := plainjson.CutToken(text, "["); hasItem; item, hasItem = plainjson.CutToken(rest, ",") {
		var name string
		name, rest = plainjson.CutString(item)
		rel |= crawl.ParseRel(name)
	}
	rest, _ = plainjson.CutToken(rest, "]")
	return rel, rest
}
