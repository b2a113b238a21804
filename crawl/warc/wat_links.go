package warc

import (
	"bytes"
	"fmt"
	"strings"
	"unsafe"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/internal/plainjson"
)

func (p *watPage) extractLinks(change *crawl.Change, head watHead) (crawl.LinkStats, error) {
	builder := crawl.AcquireLinkBuilder()
	defer builder.Release()
	builder.Reset(change.URL)
	var pageRel crawl.Rel
	if head.robots.Nofollow {
		pageRel = crawl.RelNofollow
	}
	var anchors anchorArena
	err := visitLinks(p.Links, func(link watLink) {
		if link.path == "A@/href" || link.path == "AREA@/href" {
			builder.AddElement(head.base, p.decodeValue(link.url), anchors.decodeAnchor(p.decodeText(link.text)), anchors.decodeAnchor(p.decodeValue(link.alt)), pageRel|crawl.ParseRel(link.rel))
		}
	})
	stats := builder.BuildInPlace(change)
	*change = change.Clone() // The links alias the record.
	return stats, err
}

// watLink is an item of watPage.Links.
type watLink struct{ path, url, text, alt, rel string }

// setField keeps the first value that is not empty. The case of name does not matter.
func (l *watLink) setField(name, value string) {
	switch name = strings.ToLower(name); {
	case name == "path" && l.path == "":
		l.path = value
	case name == "url" && l.url == "":
		l.url = value
	case name == "text" && l.text == "":
		l.text = value
	case name == "alt" && l.alt == "":
		l.alt = value
	case name == "rel" && l.rel == "":
		l.rel = value
	}
}

// visitLinks calls visit for each item of list, which is valid JSON or absent.
func visitLinks(list []byte, visit func(watLink)) (err error) {
	if list = skipSeparators(list); len(list) == 0 {
		return nil
	} else if list[0] != '[' {
		return fmt.Errorf(`field "Links" has type %s, expected array`, jx.Raw(list).Type())
	}
	for list = skipSeparators(list[1:]); !bytes.HasPrefix(list, []byte("]")); list = skipSeparators(list[1:]) {
		if !bytes.HasPrefix(list, []byte("{")) {
			return fmt.Errorf(`an item of "Links" has type %s, expected object`, jx.Raw(list).Type())
		}
		var link watLink
		for list = skipSeparators(list[1:]); !bytes.HasPrefix(list, []byte("}")); {
			var name, value string
			if name, list, err = cutText(list); err != nil {
				return err
			} else if value, list, err = cutText(list); err != nil {
				return err
			}
			link.setField(name, value)
		}
		visit(link)
	}
	return nil
}

// cutText removes a value and the separators after it. content is empty unless it is a string.
func cutText(text []byte) (content string, rest []byte, _ error) {
	if content, rest = plainjson.CutString(text); len(rest) > 0 {
		return content, skipSeparators(rest), nil
	}
	value, err := jx.DecodeBytes(text).Raw()
	if err == nil && value.Type() == jx.String {
		content, err = jx.DecodeBytes(value).Str()
	}
	return content, skipSeparators(text[len(value):]), err
}

func skipSeparators(text []byte) []byte {
	for len(text) > 0 && (text[0] <= ' ' || text[0] == ',' || text[0] == ':') {
		text = text[1:]
	}
	return text
}

// anchorArena allocates the anchors of a page from a few chunks.
type anchorArena struct{ unused []byte }

func (a *anchorArena) decodeAnchor(text string) string {
	if text == "" {
		return ""
	}
	if cap(a.unused) < 2*crawl.MaxAnchorBytes {
		a.unused = make([]byte, 0, 16*crawl.MaxAnchorBytes)
	}
	anchor := htmlextract.CollapseAnchorInto(a.unused, []byte(text))
	a.unused = anchor[len(anchor):]
	return unsafe.String(unsafe.SliceData(anchor), len(anchor))
}
