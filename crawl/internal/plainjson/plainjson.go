// Package plainjson reads the JSON tokens that need no decoding. Its results alias the input.
// Its users pass all other input to a complete decoder.
package plainjson

import (
	"encoding/binary"
	"math/bits"
	"unsafe"
)

// CutToken removes token, and a space after it. It fails if nothing follows.
func CutToken(text []byte, token string) (rest []byte, ok bool) {
	if len(text) <= len(token) || string(text[:len(token)]) != token {
		return nil, false
	} else if text[len(token)] == ' ' {
		return text[len(token)+1:], true
	}
	return text[len(token):], true
}

// CutString returns an empty rest unless text starts with a string without escapes.
func CutString(text []byte) (content string, rest []byte) {
	if len(text) > 0 && text[0] == '"' {
		if end := 1 + CountPlainBytes(text[1:]); end < len(text) && text[end] == '"' {
			return unsafe.String(&text[1], end-1), text[end+1:]
		}
	}
	return "", nil
}

// CountPlainBytes returns the index of the first quote, backslash or control
// character of text, or len(text). It tests eight bytes at a time.
func CountPlainBytes(text []byte) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	index := 0
	for ; index+8 <= len(text); index += 8 {
		word := binary.LittleEndian.Uint64(text[index:])
		// A subtraction sets the high bit of an ASCII byte that is below the subtrahend.
		// Its borrow can mark only later bytes. XOR with 2 maps the quote to ' ' and
		// keeps the control characters below that.
		if marks := (((word ^ 2*ones) - '!'*ones) | ((word ^ '\\'*ones) - ones)) &^ word & highBits; marks != 0 {
			return index + bits.TrailingZeros64(marks)/8
		}
	}
	for index < len(text) && text[index] >= ' ' && text[index] != '"' && text[index] != '\\' {
		index++
	}
	return index
}
