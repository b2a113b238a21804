// Package charset decodes and encodes text as the WHATWG Encoding Standard does, and so as browsers do.
//
// The labels and the character tables are those of golang.org/x/text. Its decoders and encoders
// follow an earlier edition, and differ in C1 controls, private-use characters, duplicate codes and
// invalid input. So the algorithms are here, and each builds its index from that library on first use.
// journal/bugs/legacy-charsets-differed-from-standard.md has the comparison with encoding_rs.
package charset

import (
	"strconv"
	"sync"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
)

// Charset is a character encoding other than UTF-8. It is safe for concurrent use.
type Charset struct {
	name   string
	decode func(output, input []byte) []byte
	// newEncoder is nil if URLs are encoded in UTF-8 instead.
	newEncoder func() encoder
}

// encoder appends the bytes of character, or reports that the charset lacks it. The last call of
// a text has endOfText.
type encoder func(output []byte, character rune) (extended []byte, isEncoded bool)

const endOfText = -1

// charsetByName maps the name of each charset that has been used to its *Charset.
var charsetByName sync.Map

// Find returns the charset that has label, or nil for UTF-8. isKnown is false for an unknown label.
func Find(label string) (charset *Charset, isKnown bool) {
	tables, err := htmlindex.Get(label)
	if err != nil {
		return nil, false
	}
	name, _ := htmlindex.Name(tables) // Get has returned a known encoding.
	if name == "utf-8" {
		return nil, true
	}
	stored, isStored := charsetByName.Load(name)
	if !isStored {
		stored, _ = charsetByName.LoadOrStore(name, newCharset(name, tables))
	}
	charset, _ = stored.(*Charset)
	return charset, true
}

func newCharset(name string, tables encoding.Encoding) *Charset {
	switch name {
	case "replacement":
		return &Charset{name: name, decode: decodeReplacement}
	case "utf-16le", "utf-16be":
		return &Charset{name: name, decode: func(output, input []byte) []byte {
			return decodeUTF16(output, input, name == "utf-16be")
		}}
	case "gbk", "gb18030":
		return newGB18030(name)
	case "big5":
		return newBig5()
	case "euc-kr":
		return newEUCKR()
	case "shift_jis":
		return newShiftJIS()
	case "euc-jp":
		return newEUCJP()
	case "iso-2022-jp":
		return newISO2022JP()
	}
	return newSingleByte(name, tables)
}

// GetName returns the name of c in the standard, in lower case.
func (c *Charset) GetName() string { return c.name }

// Decode returns input in UTF-8, with U+FFFD for each invalid sequence. It keeps a byte order mark.
func (c *Charset) Decode(input []byte) []byte {
	return c.decode(make([]byte, 0, len(input)+len(input)/4), input)
}

// GetOutputCharset returns the charset of the queries in a page that has c. nil is UTF-8, and may be c.
func (c *Charset) GetOutputCharset() *Charset {
	if c == nil || c.newEncoder == nil {
		return nil
	}
	return c
}

// Encode returns text in c, which must be a result of GetOutputCharset. A character that c lacks
// becomes its decimal code point between prefix and suffix.
func (c *Charset) Encode(text, prefix, suffix string) (output []byte) {
	encode := c.newEncoder()
	for _, character := range text {
		var isEncoded bool
		if output, isEncoded = encode(output, character); isEncoded {
			continue
		} else if character < utf8.RuneSelf {
			character = utf8.RuneError // It is a shift or an escape, which could change the state of a decoder.
		}
		output = append(strconv.AppendInt(append(output, prefix...), int64(character), 10), suffix...)
	}
	output, _ = encode(output, endOfText)
	return output
}

// decodeReplacement serves the charsets that browsers refuse to read, such as ISO-2022-KR.
func decodeReplacement(output, input []byte) []byte {
	if len(input) == 0 {
		return output
	}
	return utf8.AppendRune(output, utf8.RuneError)
}

func decodeUTF16(output, input []byte, isBigEndian bool) []byte {
	readUnit := func(offset int) rune {
		if isBigEndian {
			return rune(input[offset])<<8 | rune(input[offset+1])
		}
		return rune(input[offset+1])<<8 | rune(input[offset])
	}
	for len(input) >= 2 {
		character, length := readUnit(0), 2
		if isLeadSurrogate := character&0xFC00 == 0xD800; isLeadSurrogate && len(input) < 4 {
			break
		} else if isLeadSurrogate && readUnit(2)&0xFC00 == 0xDC00 {
			character, length = utf16.DecodeRune(character, readUnit(2)), 4
		}
		output, input = utf8.AppendRune(output, character), input[length:] // A lone surrogate becomes U+FFFD.
	}
	return decodeReplacement(output, input)
}
