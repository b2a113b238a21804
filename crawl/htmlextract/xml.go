package htmlextract

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"

	"golang.org/x/net/html/atom"
)

// xmlDocument is a page that was served as XHTML. Many such pages are not well-formed, and are written
// for the rules of HTML.
type xmlDocument struct {
	text []byte
	// isChecked reports that isWellFormed is set. Few pages depend on it.
	isChecked, isWellFormed bool
}

// correctTextEnd takes htmlEnd, the result of findRawTextEnd, and returns the end that applies to d.
func (d *xmlDocument) correctTextEnd(text []byte, element atom.Atom, htmlEnd int) int {
	if d.isChecked && !d.isWellFormed {
		return htmlEnd
	}
	xmlEnd := findXMLTextEnd(text, element)
	if xmlEnd != htmlEnd && !d.isChecked {
		d.isChecked, d.isWellFormed = true, isWellFormed(d.text)
	}
	if d.isWellFormed {
		return xmlEnd
	}
	return htmlEnd
}

// xmlSections has the delimiters of the parts of XML that contain no markup.
var xmlSections = [...]struct{ start, end string }{{"<![CDATA[", "]]>"}, {"<!--", "-->"}}

// findXMLTextEnd is findRawTextEnd for XML, where an end tag counts only outside xmlSections.
func findXMLTextEnd(text []byte, element atom.Atom) int {
	for rest := text; ; {
		offset := bytes.IndexByte(rest, '<')
		if offset < 0 {
			return len(text)
		} else if isEndTagOf(rest[offset+1:], element) {
			return len(text) - len(rest) + offset
		}
		markup := rest[offset:]
		rest = markup[1:]
		for _, section := range xmlSections {
			if content, isSection := bytes.CutPrefix(markup, []byte(section.start)); isSection {
				_, rest, _ = bytes.Cut(content, []byte(section.end))
			}
		}
	}
}

// isWellFormed checks the syntax of the tokens of text, which is in UTF-8 whatever it declares. It
// only counts the tags, since matching them needs memory for each open element.
func isWellFormed(text []byte) bool {
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.Entity = xml.HTMLEntity
	decoder.CharsetReader = func(_ string, input io.Reader) (io.Reader, error) { return input, nil }
	for depth := 0; ; {
		switch token, err := decoder.RawToken(); token.(type) {
		case xml.StartElement:
			depth++
		case xml.EndElement:
			depth--
		case nil:
			return errors.Is(err, io.EOF) && depth == 0
		}
	}
}
