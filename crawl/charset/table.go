package charset

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/korean"
	"golang.org/x/text/encoding/traditionalchinese"
)

// table describes a stateless charset that extends ASCII. A code is the bytes of one character as a
// big-endian number.
type table struct {
	// characterByCode has the codes of one or two bytes, and zero for an invalid one.
	characterByCode []rune
	// isLead marks the bytes that start a longer code.
	isLead          [256]bool
	codeByCharacter map[rune]uint32
	// decodeSpecial, unless nil, is tried first at a lead byte. length is zero if it does not apply.
	decodeSpecial func(output, input []byte) (extended []byte, length int)
	// encodeSpecial, unless nil, returns the code of a character that codeByCharacter lacks, or zero.
	encodeSpecial func(character rune) uint32
}

// newTable reads the codes of one byte from source, and those of two that start in the ranges of
// leadBounds, which has the first and the last byte of each. The table encodes nothing yet.
func newTable(source encoding.Encoding, leadBounds ...int) *table {
	t := &table{characterByCode: make([]rune, 256<<(8*min(len(leadBounds), 1))), codeByCharacter: map[rune]uint32{}}
	for ; len(leadBounds) > 0; leadBounds = leadBounds[2:] {
		for lead := leadBounds[0]; lead <= leadBounds[1]; lead++ {
			t.isLead[lead] = true
		}
	}
	decoder := source.NewDecoder()
	for code := utf8.RuneSelf; code < len(t.characterByCode); code++ {
		if code < 256 || t.isLead[code>>8] {
			t.characterByCode[code] = decodeCode(decoder, uint32(code))
		}
	}
	return t
}

// decodeCode returns zero unless code is exactly one valid character.
func decodeCode(decoder *encoding.Decoder, code uint32) rune {
	text, _ := decoder.Bytes(appendCode(nil, code)) // The decoders replace invalid input and do not fail.
	if character, length := utf8.DecodeRune(text); character != utf8.RuneError && length == len(text) {
		return character
	}
	return 0
}

func appendCode(output []byte, code uint32) []byte {
	var encoded [4]byte
	binary.BigEndian.PutUint32(encoded[:], code)
	return append(output, encoded[bits.LeadingZeros32(code|1)/8:]...)
}

// addEncodings lets t encode the characters from firstCode to lastCode. The first code of a character counts.
func (t *table) addEncodings(firstCode, lastCode uint32) {
	for code := firstCode; code <= lastCode; code++ {
		if character := t.characterByCode[code]; character != 0 && t.codeByCharacter[character] == 0 {
			t.codeByCharacter[character] = code
		}
	}
}

func (t *table) newCharset(name string) *Charset {
	return &Charset{name: name, decode: t.decodeText, newEncoder: func() encoder { return t.encodeCharacter }}
}

func (t *table) decodeText(output, input []byte) []byte {
	for len(input) > 0 {
		first, length := input[0], 0
		if first < utf8.RuneSelf {
			output, input = append(output, first), input[1:]
			continue
		} else if t.isLead[first] && t.decodeSpecial != nil {
			output, length = t.decodeSpecial(output, input)
		}
		if length == 0 && t.isLead[first] && len(input) > 1 {
			output, length = appendTrailed(output, t.characterByCode[binary.BigEndian.Uint16(input)], input[:2])
		} else if length == 0 {
			output, length = appendCharacter(output, t.characterByCode[first]), 1
		}
		input = input[length:]
	}
	return output
}

// appendCharacter appends U+FFFD for zero.
func appendCharacter(output []byte, character rune) []byte {
	if character == 0 {
		character = utf8.RuneError
	}
	return utf8.AppendRune(output, character)
}

// appendTrailed appends the character of a code with several bytes. An invalid code does not consume
// a last byte that is ASCII, which may be markup.
func appendTrailed(output []byte, character rune, code []byte) (extended []byte, length int) {
	if length = len(code); character == 0 && code[length-1] < utf8.RuneSelf {
		length--
	}
	return appendCharacter(output, character), length
}

func (t *table) encodeCharacter(output []byte, character rune) (extended []byte, isEncoded bool) {
	if character == endOfText {
		return output, true
	} else if character < utf8.RuneSelf {
		return append(output, byte(character)), true
	}
	code := t.codeByCharacter[character]
	if code == 0 && t.encodeSpecial != nil {
		code = t.encodeSpecial(character)
	}
	if code == 0 {
		return output, false
	}
	return appendCode(output, code), true
}

func newSingleByte(name string, source encoding.Encoding) *Charset {
	t := newTable(source)
	// A byte among the C1 controls that has no other meaning is that control.
	for code := rune(0x80); code <= 0x9F; code++ {
		if t.characterByCode[code] == 0 {
			t.characterByCode[code] = code
		}
	}
	t.addEncodings(0x80, 0xFF)
	return t.newCharset(name)
}

func newEUCKR() *Charset {
	t := newTable(korean.EUCKR, 0x81, 0xFE)
	t.addEncodings(0x80, 0xFFFF)
	return t.newCharset("euc-kr")
}

func newBig5() *Charset {
	t := newTable(traditionalchinese.Big5, 0x81, 0xFE)
	// These four codes are a letter and a combining mark.
	textByTrail := map[byte]string{0x62: "\u00CA\u0304", 0x64: "\u00CA\u030C", 0xA3: "\u00EA\u0304", 0xA5: "\u00EA\u030C"}
	t.decodeSpecial = func(output, input []byte) ([]byte, int) {
		if input[0] != 0x88 || len(input) < 2 || textByTrail[input[1]] == "" {
			return output, 0
		}
		return append(output, textByTrail[input[1]]...), 2
	}
	// The Hong Kong extensions before 0xA100 are only decoded. Six characters take the last of their codes.
	t.addEncodings(0xA100, 0xFFFF)
	for code, character := range t.characterByCode {
		switch character {
		case 0x2550, 0x255E, 0x2561, 0x256A, 0x5341, 0x5345:
			t.codeByCharacter[character] = uint32(code)
		}
	}
	return t.newCharset("big5")
}
