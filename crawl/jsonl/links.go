package jsonl

import (
	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// maxLinkTextChunkBytes bounds one allocation of lineParser.linkText, so that
// kept links do not retain the text of many dropped ones.
const maxLinkTextChunkBytes = 32 << 10

// decodeLinks adds the items of the array at the decoder's position to the builder.
func (p *lineParser) decodeLinks() error {
	p.builder.Reset(p.url)
	base := urlnorm.NewBase(p.url, nil)
	return p.decoder.Arr(func(decoder *jx.Decoder) (err error) {
		var link crawl.Link
		switch decoder.Next() {
		case jx.String:
			link.URL, err = p.decodeLinkString("links[]")
		case jx.Object:
			link, err = p.decodeLinkObject()
		default:
			err = p.rejectType("links[]", "string or object")
		}
		if err == nil {
			p.builder.AddReference(base, link.URL, link.Anchor, link.Rel)
		}
		return err
	})
}

// decodeLinkObject returns a link whose URL is not resolved yet.
func (p *lineParser) decodeLinkObject() (crawl.Link, error) {
	var link crawl.Link
	hasURL := false
	err := p.decoder.ObjBytes(func(decoder *jx.Decoder, name []byte) (err error) {
		if decoder.Next() == jx.Null {
			return decoder.Null()
		}
		switch string(name) {
		case "url":
			hasURL = true
			link.URL, err = p.decodeLinkString("links[].url")
		case "anchor":
			link.Anchor, err = p.decodeLinkString("links[].anchor")
		case "rel":
			link.Rel, err = p.decodeRel()
		default:
			err = decoder.Skip()
		}
		return err
	})
	if err == nil && !hasURL {
		// Dropping the item instead would let a misspelt field erase every link.
		err = crawl.NewRejection(crawl.ReasonMissingField, `required field "links[].url" is missing`)
	}
	return link, err
}

// decodeRel accepts a list of names, or one string as in an HTML attribute.
func (p *lineParser) decodeRel() (crawl.Rel, error) {
	if p.decoder.Next() != jx.Array {
		names, err := p.decodeLinkString("links[].rel")
		return crawl.ParseRel(names), err
	}
	var rel crawl.Rel
	err := p.decoder.Arr(func(*jx.Decoder) error {
		name, err := p.decodeLinkString("links[].rel[]")
		rel |= crawl.ParseRel(name)
		return err
	})
	return rel, err
}

// decodeLinkString decodes a string into linkText.
func (p *lineParser) decodeLinkString(fieldName string) (string, error) {
	if p.decoder.Next() != jx.String {
		return "", p.rejectType(fieldName, "string")
	}
	value, err := p.decoder.StrBytes()
	if err != nil {
		return "", err
	}
	if p.linkText.Cap()-p.linkText.Len() < len(value) {
		p.linkText.Reset()
		p.linkText.Grow(max(len(value), min(p.lineLength, maxLinkTextChunkBytes)))
	}
	start := p.linkText.Len()
	p.linkText.Write(value)
	return p.linkText.String()[start:], nil
}
