package jsonl

import (
	"cmp"
	"strings"
	"unsafe"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// decodeLinks adds the items of the array at the scanner's position to the builder.
func (p *Parser) decodeLinks() error {
	p.builder.Reset(p.url)
	base := urlnorm.NewBase(p.url, nil)
	return p.scanner.readList(']', func() error {
		p.hasLinkItem = true
		p.scanner.peekByte()
		if rest := p.addPlainLinks(base, p.scanner.unread); len(rest) < len(p.scanner.unread) {
			p.scanner.unread = rest
			return nil
		}
		link, err := p.decodeLink()
		if err == nil {
			p.builder.AddReference(base, link.URL, link.Anchor, link.Rel)
		}
		return err
	})
}

func (p *Parser) decodeLink() (link crawl.Link, err error) {
	switch p.scanner.peekByte() {
	case '"':
		link.URL, err = p.decodeKey("links[]")
		if isEmbeddedJSON(link.URL, "{") && strings.Contains(link.URL, `"url"`) {
			return decodeEmbeddedJSON(p, link.URL, p.decodeLinkObject)
		}
		return link, err
	case '{':
		return p.decodeLinkObject()
	default:
		return link, p.rejectType("links[]", "string or object")
	}
}

// decodeLinkObject returns a link whose URL is not resolved yet. "text" and "nofollow"
// are the fields of Scrapy's Link class.
func (p *Parser) decodeLinkObject() (crawl.Link, error) {
	var link crawl.Link
	var text string
	var hasURL, isNofollow bool
	err := p.scanner.readList('}', func() error {
		name, err := p.readLinkFieldName()
		if err != nil {
			return err
		}
		if next := p.scanner.peekByte(); next == 'n' || next == 'f' { // null or false
			return p.scanner.skipValue()
		}
		switch name {
		case "url":
			hasURL = true
			link.URL, err = p.decodeKey("links[].url")
		case "anchor":
			link.Anchor, err = p.decodeString("links[].anchor")
		case "rel":
			link.Rel, err = p.decodeRel()
		case "text":
			text, err = p.decodeString("links[].text")
		case "nofollow":
			isNofollow, err = p.decodeBool("links[].nofollow")
		default:
			err = p.scanner.skipValue()
		}
		return err
	})
	if err == nil && !hasURL {
		// Dropping the item instead would let a misspelt field erase every link.
		err = crawl.NewRejection(crawl.ReasonMissingField, `required field "links[].url" is missing`)
	}
	link.Anchor = cmp.Or(link.Anchor, text)
	if isNofollow {
		link.Rel |= crawl.RelNofollow
	}
	return link, err
}

// readLinkFieldName matches the usual spellings before it scans a string. The result
// may alias the line.
func (p *Parser) readLinkFieldName() (string, error) {
	switch s := &p.scanner; {
	case s.skipText(`"url":`):
		return "url", nil
	case s.skipText(`"anchor":`):
		return "anchor", nil
	case s.skipText(`"rel":`):
		return "rel", nil
	}
	name, err := p.scanner.readFieldName()
	return unsafe.String(unsafe.SliceData(name), len(name)), err
}

// decodeRel accepts a list of names, or one string as in an HTML attribute.
func (p *Parser) decodeRel() (crawl.Rel, error) {
	if p.scanner.skipText("[]") {
		return 0, nil
	}
	if p.scanner.peekByte() != '[' {
		names, err := p.decodeString("links[].rel")
		if isEmbeddedJSON(names, "[") {
			return decodeEmbeddedJSON(p, names, p.decodeRel)
		}
		return crawl.ParseRel(names), err
	}
	var rel crawl.Rel
	err := p.scanner.readList(']', func() error {
		name, err := p.decodeString("links[].rel[]")
		rel |= crawl.ParseRel(name)
		return err
	})
	return rel, err
}
