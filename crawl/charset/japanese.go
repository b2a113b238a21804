package charset

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/text/encoding/japanese"
	"golang.org/x/text/unicode/norm"
)

const firstHalfwidthKatakana, lastHalfwidthKatakana = 0xFF61, 0xFF9F

// addJapaneseAliases adds the characters that are encoded as others.
func (t *table) addJapaneseAliases() {
	t.codeByCharacter['¥'], t.codeByCharacter['‾'] = '\\', '~'
	t.codeByCharacter['\u2212'] = t.codeByCharacter['\uFF0D'] // The minus sign becomes the full-width hyphen.
}

func newShiftJIS() *Charset {
	t := newTable(japanese.ShiftJIS, 0x81, 0x9F, 0xE0, 0xFC)
	// NEC's copies of IBM's extensions lie between these ranges. They and the private-use area are only decoded.
	t.addEncodings(0x80, 0xECFF)
	t.addEncodings(0xFA00, 0xFFFF)
	t.addJapaneseAliases()
	t.addPrivateUseArea(0xE000, 0xF040, 0xF9FC)
	return t.newCharset("shift_jis")
}

func newEUCJPTable() *table {
	t := newTable(japanese.EUCJP, 0x8E, 0x8F, 0xA1, 0xFE)
	t.addEncodings(0x80, 0xFFFF)
	t.addJapaneseAliases()
	return t
}

func newEUCJP() *Charset {
	// The three-byte codes of JIS X 0212 are only decoded.
	const supplementLead = 0x8F
	t, decoder := newEUCJPTable(), japanese.EUCJP.NewDecoder()
	supplement := make([]rune, 1<<16)
	for code := uint32(0xA1A1); code <= 0xFEFE; code++ {
		supplement[code] = decodeCode(decoder, supplementLead<<16|code)
	}
	t.decodeSpecial = func(output, input []byte) ([]byte, int) {
		if input[0] != supplementLead || len(input) < 3 || input[1] < 0xA1 || input[1] > 0xFE {
			return output, 0
		}
		return appendTrailed(output, supplement[int(input[1])<<8|int(input[2])], input[:3])
	}
	return t.newCharset("euc-jp")
}

// The states of ISO-2022-JP, each named by the escape sequence that selects it.
const (
	escape        = 0x1B
	stateASCII    = "\x1B(B"
	stateRoman    = "\x1B(J"
	stateKatakana = "\x1B(I"
	stateJIS      = "\x1B$B"
	// stateOldJIS is decoded as stateJIS.
	stateOldJIS = "\x1B$@"
)

// newISO2022JP uses the table of EUC-JP, whose codes are those of stateJIS with both high bits set.
func newISO2022JP() *Charset {
	t := newEUCJPTable()
	return &Charset{name: "iso-2022-jp", decode: t.decodeISO2022JP, newEncoder: t.newISO2022JPEncoder}
}

func isShiftOrEscape(character rune) bool {
	return character == 0x0E || character == 0x0F || character == escape
}

func (t *table) decodeISO2022JP(output, input []byte) []byte {
	isGraphic := func(value byte) bool { return value >= 0x21 && value <= 0x7E }
	state, followsEscapeSequence := stateASCII, false
	for len(input) > 0 {
		if selected := findEscapeSequence(input); selected != "" {
			if followsEscapeSequence {
				output = utf8.AppendRune(output, utf8.RuneError) // An empty run could hide markup from a filter.
			}
			state, followsEscapeSequence, input = selected, true, input[len(selected):]
			continue
		}
		character, length := rune(input[0]), 1
		switch isJIS := state == stateJIS || state == stateOldJIS; {
		case isJIS && isGraphic(input[0]) && len(input) > 1 && input[1] != escape:
			character, length = utf8.RuneError, 2
			if decoded := t.characterByCode[int(input[0])<<8|int(input[1])|0x8080]; decoded != 0 && isGraphic(input[1]) {
				character = decoded
			}
		case state == stateKatakana && character >= 0x21 && character <= 0x5F:
			character += firstHalfwidthKatakana - 0x21
		case isJIS, state == stateKatakana, character >= utf8.RuneSelf, isShiftOrEscape(character):
			character = utf8.RuneError
		case state == stateRoman && character == '\\':
			character = '¥'
		case state == stateRoman && character == '~':
			character = '‾'
		}
		output, followsEscapeSequence, input = utf8.AppendRune(output, character), false, input[length:]
	}
	return output
}

// findEscapeSequence returns the state that the start of input selects, or "".
func findEscapeSequence(input []byte) string {
	if input[0] != escape {
		return ""
	}
	for _, state := range [...]string{stateASCII, stateRoman, stateKatakana, stateJIS, stateOldJIS} {
		if bytes.HasPrefix(input, []byte(state)) {
			return state
		}
	}
	return ""
}

func (t *table) newISO2022JPEncoder() encoder {
	state := stateASCII
	return func(output []byte, character rune) ([]byte, bool) {
		selectState := func(selected string) {
			if state != selected {
				output, state = append(output, selected...), selected
			}
		}
		code := t.codeByCharacter[widenKatakana(character)]
		switch {
		case character == endOfText:
			selectState(stateASCII)
			return output, true
		case code >= utf8.RuneSelf:
			selectState(stateJIS)
			return appendCode(output, code&^0x8080), true
		case code != 0:
			selectState(stateRoman)
			return appendCode(output, code), true
		case state == stateJIS, character == '\\', character == '~':
			selectState(stateASCII)
		}
		if character >= utf8.RuneSelf || isShiftOrEscape(character) {
			return output, false
		}
		return append(output, byte(character)), true
	}
}

// widenKatakana returns the full-width form of a half-width katakana, and any other character unchanged.
func widenKatakana(character rune) rune {
	if character < firstHalfwidthKatakana || character > lastHalfwidthKatakana {
		return character
	}
	wide, _ := utf8.DecodeRuneInString(norm.NFKC.String(string(character)))
	if wide == '\u3099' || wide == '\u309A' {
		return wide + 2 // The two sound marks take their spacing forms.
	}
	return wide
}
