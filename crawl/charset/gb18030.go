package charset

import (
	"unicode/utf8"

	"golang.org/x/text/encoding/simplifiedchinese"
)

// gb18030Runs has the two-byte codes that the library lacks, besides the user-defined areas. Each run
// maps consecutive codes to consecutive characters. If GB18030-2022 has replaced private-use characters
// there, those start at formerFirst, and are still encoded.
var gb18030Runs = []struct {
	firstCode                 uint32
	count, first, formerFirst rune
}{
	{0xA2AB, 6, 0xE766, 0}, {0xA2E4, 1, 0xE76D, 0}, {0xA2EF, 2, 0xE76E, 0}, {0xA2FD, 2, 0xE770, 0},
	{0xA4F4, 11, 0xE772, 0}, {0xA5F7, 8, 0xE77D, 0}, {0xA6B9, 8, 0xE785, 0}, {0xA6D9, 1, 0xFE10, 0xE78D},
	{0xA6DA, 1, 0xFE12, 0xE78E}, {0xA6DB, 1, 0xFE11, 0xE78F}, {0xA6DC, 4, 0xFE13, 0xE790}, {0xA6EC, 2, 0xFE17, 0xE794},
	{0xA6F3, 1, 0xFE19, 0xE796}, {0xA6F6, 9, 0xE797, 0}, {0xA7C2, 15, 0xE7A0, 0}, {0xA7F2, 13, 0xE7AF, 0},
	{0xA896, 11, 0xE7BC, 0}, {0xA8BC, 1, 0x1E3F, 0}, {0xA8C1, 4, 0xE7C9, 0}, {0xA8EA, 21, 0xE7CD, 0},
	{0xA958, 1, 0xE7E2, 0}, {0xA95B, 1, 0xE7E3, 0}, {0xA95D, 3, 0xE7E4, 0}, {0xA997, 13, 0xE7F4, 0},
	{0xA9F0, 15, 0xE801, 0}, {0xD7FA, 5, 0xE810, 0}, {0xFE51, 3, 0xE816, 0}, {0xFE59, 1, 0x9FB4, 0xE81E},
	{0xFE61, 1, 0x9FB5, 0xE826}, {0xFE66, 2, 0x9FB6, 0xE82B}, {0xFE6C, 1, 0xE831, 0}, {0xFE6D, 1, 0x9FB8, 0xE832},
	{0xFE76, 1, 0xE83B, 0}, {0xFE7E, 1, 0x9FB9, 0xE843}, {0xFE90, 1, 0x9FBA, 0xE854}, {0xFE91, 1, 0xE855, 0},
	{0xFEA0, 1, 0x9FBB, 0xE864},
}

// The four-byte codes are numbered by a pointer. The first ones cover the rest of the Basic
// Multilingual Plane, and those from firstSupplementaryPointer the other planes, in order.
const (
	basicPointerCount         = 39420
	firstSupplementaryPointer = 189000
	firstSupplementary        = 0x10000
)

// newGB18030 also returns GBK, which has the same decoder, and encodes no four-byte code.
func newGB18030(name string) *Charset {
	t := newTable(simplifiedchinese.GB18030, 0x81, 0xFE)
	next := t.addPrivateUseArea(0xE000, 0xAAA1, 0xAFFE)
	next = t.addPrivateUseArea(next, 0xF8A1, 0xFEFE)
	t.addPrivateUseArea(next, 0xA140, 0xA7A0)
	for _, run := range gb18030Runs {
		for offset := range run.count {
			t.characterByCode[run.firstCode+uint32(offset)] = run.first + offset
			if run.formerFirst != 0 {
				t.codeByCharacter[run.formerFirst+offset] = run.firstCode + uint32(offset)
			}
		}
	}
	t.addEncodings(0x8100, 0xFFFF)

	characterByPointer, decoder := make([]rune, basicPointerCount), simplifiedchinese.GB18030.NewDecoder()
	for pointer := range characterByPointer {
		characterByPointer[pointer] = decodeCode(decoder, getFourByteCode(pointer))
	}
	// GB18030-2005 swapped the first with U+1E3F. decodeCode takes the second for an error.
	characterByPointer[7457], characterByPointer[39417] = 0xE7C7, utf8.RuneError
	t.decodeSpecial = func(output, input []byte) ([]byte, int) {
		return decodeFourBytes(output, input, characterByPointer)
	}
	if name == "gbk" {
		t.codeByCharacter['€'] = 0x80
		return t.newCharset(name)
	}
	for pointer, character := range characterByPointer {
		if t.codeByCharacter[character] == 0 {
			t.codeByCharacter[character] = getFourByteCode(pointer)
		}
	}
	t.encodeSpecial = func(character rune) uint32 {
		if character < firstSupplementary {
			return 0
		}
		return getFourByteCode(int(character) - firstSupplementary + firstSupplementaryPointer)
	}
	return t.newCharset(name)
}

// addPrivateUseArea assigns consecutive characters to the rectangle of lead and trail bytes between
// firstCode and lastCode, and returns the next one. It keeps a code that is already assigned.
func (t *table) addPrivateUseArea(next rune, firstCode, lastCode int) rune {
	for code := firstCode; code <= lastCode; code++ {
		if trail := code & 0xFF; trail >= firstCode&0xFF && trail <= lastCode&0xFF && trail != 0x7F {
			if t.characterByCode[code] == 0 {
				t.characterByCode[code] = next
			}
			next++
		}
	}
	return next
}

func getFourByteCode(pointer int) uint32 {
	return 0x81308130 + uint32(pointer/12600<<24+pointer/1260%10<<16+pointer/10%126<<8+pointer%10)
}

// decodeFourBytes is the table.decodeSpecial of GB18030.
func decodeFourBytes(output, input []byte, characterByPointer []rune) (extended []byte, length int) {
	pointer := int(input[0] - 0x81)
	for index, digit := range [...]struct{ first, count byte }{{0x30, 10}, {0x81, 126}, {0x30, 10}} {
		switch {
		case index+1 == len(input):
			return appendCharacter(output, 0), len(input)
		case input[index+1]-digit.first < digit.count:
			pointer = pointer*int(digit.count) + int(input[index+1]-digit.first)
		case index == 0:
			return output, 0 // The code has two bytes.
		default:
			return appendCharacter(output, 0), 1
		}
	}
	var character rune
	if pointer < basicPointerCount {
		character = characterByPointer[pointer]
	} else if pointer >= firstSupplementaryPointer {
		character = rune(pointer - firstSupplementaryPointer + firstSupplementary) // Past the last plane it is invalid.
	}
	return appendCharacter(output, character), 4
}
