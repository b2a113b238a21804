package htmlextract

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"math"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/html/atom"

	"github.com/cutwater/cutwater/crawl"
)

var space = []byte{' '}

// collapsedText is valid UTF-8 in which each run of Unicode whitespace is one
// space, with no space at either end and no U+0000.
type collapsedText struct {
	text            []byte
	hasPendingSpace bool
	// keepsInvalidBytes copies a byte that is not UTF-8, instead of U+FFFD.
	keepsInvalidBytes bool
}

// addText appends text, stopping once the result has at least byteLimit bytes.
// It returns the part of text that it did not consume.
func (c *collapsedText) addText(text []byte, byteLimit int) (rest []byte) {
	for len(text) > 0 && len(c.text) < byteLimit {
		character, size := utf8.DecodeRune(text)
		switch {
		case character == 0:
		case character < utf8.RuneSelf:
			size = c.addASCII(text[:min(len(text), byteLimit-len(c.text))])
		case character <= lastSpace && unicode.IsSpace(character):
			c.hasPendingSpace = len(c.text) > 0
		default:
			if c.hasPendingSpace {
				c.text, c.hasPendingSpace = append(c.text, ' '), false
			}
			if c.keepsInvalidBytes {
				c.text = append(c.text, text[:size]...)
			} else {
				c.text = utf8.AppendRune(c.text, character)
			}
		}
		text = text[size:]
	}
	return text
}

// lastSpace is the greatest character for which unicode.IsSpace holds.
const lastSpace = '\u3000'

var asciiSpaceFlags = [utf8.RuneSelf]uint8{' ': 1, '\t': 1, '\n': 1, '\v': 1, '\f': 1, '\r': 1}

// addASCII consumes text up to its first byte that is zero or not ASCII. Its loop has no branch
// at the end of a word, which would be mispredicted.
func (c *collapsedText) addASCII(text []byte) (byteCount int) {
	length, followsSpace := len(c.text), uint8(1)
	output := slices.Grow(c.text, 1+len(text))[:length+1+len(text)]
	if c.hasPendingSpace {
		output[length] = ' '
		length++
	} else if length > 0 {
		followsSpace = 0
	}
	for ; byteCount < len(text); byteCount++ {
		character := uint(text[byteCount])
		if character == 0 || character >= utf8.RuneSelf {
			break
		}
		isSpace := asciiSpaceFlags[character]
		if isSpace != 0 {
			character = ' '
		}
		output[length] = byte(character)
		length, followsSpace = length+1-int(isSpace&followsSpace), isSpace
	}
	if c.hasPendingSpace = followsSpace != 0 && length > 0; c.hasPendingSpace {
		length--
	}
	c.text = output[:length]
	return byteCount
}

// CollapseAnchor returns the anchor for the decoded text of a link, by the rule
// that ExtractPage uses. The result is a few bytes past crawl.MaxAnchorBytes at
// most; crawl.LinkBuilder cuts it.
func CollapseAnchor(text []byte) string {
	return string(CollapseAnchorInto(nil, text))
}

// CollapseAnchorInto is CollapseAnchor with a result that reuses the capacity of buffer.
func CollapseAnchorInto(buffer, text []byte) []byte {
	anchor := collapsedText{text: buffer[:0]}
	anchor.addText(text, crawl.MaxAnchorBytes+1)
	return anchor.text
}

// textHasher computes the content hash from the visible text of a page, of which
// it buffers about hashBufferBytes.
type textHasher struct {
	// pending keeps its last byte across writes to digest, so that it is empty
	// only if the page has no text so far.
	pending collapsedText
	digest  hash.Hash

	// includesResources tells the extractor to call addResource.
	includesResources bool
	// resources is nil until a resource is added.
	resources hash.Hash
}

const (
	hashBufferBytes = 4 << 10
	// minIdentifyingTextBytes is the length from which text alone identifies a page. It
	// is about 20 English words: more than "Loading..." or a request to enable scripts,
	// and less than a paragraph. It is part of the stored format.
	minIdentifyingTextBytes = 128
)

// isShort reports whether the page has text, but too little to identify it.
func (h *textHasher) isShort() bool { return len(h.pending.text) > 0 && !h.isIdentifying() }

func (h *textHasher) isIdentifying() bool {
	return h.digest != nil || len(h.pending.text) >= minIdentifyingTextBytes
}

// addResource adds a title, an inline script or the URL of an embedded resource.
func (h *textHasher) addResource(value []byte) {
	collapsed := collapsedText{keepsInvalidBytes: h.pending.keepsInvalidBytes}
	if collapsed.addText(value, math.MaxInt); len(collapsed.text) == 0 {
		return
	}
	if h.resources == nil {
		h.resources = sha256.New()
	}
	h.resources.Write(append(collapsed.text, 0))
}

func (h *textHasher) addText(text []byte) {
	for len(text) > 0 {
		text = h.pending.addText(text, hashBufferBytes)
		if len(h.pending.text) >= hashBufferBytes {
			h.writeDigest(len(h.pending.text) - 1)
		}
	}
}

func (h *textHasher) writeDigest(byteCount int) {
	if h.digest == nil {
		h.digest = sha256.New()
	}
	h.digest.Write(h.pending.text[:byteCount])
	h.pending.text = append(h.pending.text[:0], h.pending.text[byteCount:]...)
}

// computeHash returns the first 128 bits of the SHA-256 of the text in
// lower-case hexadecimal, or "" if there is no text. If there are resources, a zero
// byte and their SHA-256 follow the text. The rule is part of the stored format.
// Call it once.
func (h *textHasher) computeHash() string {
	if len(h.pending.text) == 0 {
		return ""
	}
	h.writeDigest(len(h.pending.text))
	if h.resources != nil {
		h.digest.Write(h.resources.Sum([]byte{0}))
	}
	return hex.EncodeToString(h.digest.Sum(nil)[:16])
}

// isBlock reports whether the tags of element separate words.
func isBlock(element atom.Atom) bool {
	switch element {
	case atom.Address, atom.Article, atom.Aside, atom.Blockquote, atom.Br, atom.Caption, atom.Center, atom.Dd,
		atom.Details, atom.Dialog, atom.Div, atom.Dl, atom.Dt, atom.Fieldset, atom.Figcaption, atom.Figure,
		atom.Footer, atom.Form, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Header, atom.Hr,
		atom.Legend, atom.Li, atom.Main, atom.Menu, atom.Nav, atom.Ol, atom.Option, atom.P, atom.Pre,
		atom.Section, atom.Summary, atom.Table, atom.Td, atom.Th, atom.Tr, atom.Ul:
		return true
	default:
		return false
	}
}
