package jsonl

import (
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/internal/plainjson"
)

// cutPlainLink decodes the link object that starts text, if it has the usual form: the fields url,
// anchor and rel, of which the last two are optional, with no escape, at most one name in rel, and at
// most one space after each separator. It keeps its position in a register, where the scanner needs
// a store and a write barrier for each token.
func cutPlainLink(text []byte) (link crawl.Link, rest []byte, ok bool) {
	if rest, ok = plainjson.CutToken(text, `{"url":`); !ok {
		return link, nil, false
	}
	link.URL, rest = plainjson.CutString(rest)
	field, _ := plainjson.CutToken(rest, ",")
	if value, hasAnchor := plainjson.CutToken(field, `"anchor":`); hasAnchor {
		link.Anchor, rest = plainjson.CutString(value)
		field, _ = plainjson.CutToken(rest, ",")
	}
	if value, hasRel := plainjson.CutToken(field, `"rel":`); hasRel {
		if rest, ok = plainjson.CutToken(value, "[]"); !ok {
			link.Rel, rest = cutPlainRel(value)
		}
	}
	rest, ok = plainjson.CutToken(rest, "}")
	return link, rest, ok
}

// cutPlainRel returns an empty rest unless text starts with a list of one plain string.
func cutPlainRel(text []byte) (_ crawl.Rel, rest []byte) {
	rest, _ = plainjson.CutToken(text, "[")
	name, rest := plainjson.CutString(rest)
	rest, _ = plainjson.CutToken(rest, "]")
	return crawl.ParseRel(name), rest
}
