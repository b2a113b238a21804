package urlnorm

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/cutwater/cutwater/crawl/charset"
)

// decodeEscape decodes the percent escape at the start of text, if there is one.
func decodeEscape(text string) (value byte, ok bool) {
	if len(text) < 3 || text[0] != '%' {
		return 0, false
	}
	high, low := decodeHexDigit(text[1]), decodeHexDigit(text[2])
	return high<<4 | low, high|low < 16
}

// decodeHexDigit returns 16 for a byte that is not a hexadecimal digit.
func decodeHexDigit(digit byte) byte {
	switch {
	case '0' <= digit && digit <= '9':
		return digit - '0'
	case 'A' <= digit && digit <= 'F':
		return digit - 'A' + 10
	case 'a' <= digit && digit <= 'f':
		return digit - 'a' + 10
	}
	return 16
}

func appendEscape(buffer []byte, value byte) []byte {
	return append(buffer, '%', upperHex[value>>4], upperHex[value&15])
}

// appendNormalEscapes appends text with unreserved escapes decoded, the other
// escapes upper-cased and each lone "%" escaped.
func appendNormalEscapes(buffer []byte, text string) []byte {
	for index := 0; index < len(text); index++ {
		value, isEscape := decodeEscape(text[index:])
		switch {
		case isEscape && byteClasses[value]&classUnreserved != 0:
			buffer = append(buffer, value)
			index += 2
		case isEscape:
			buffer = appendEscape(buffer, value)
			index += 2
		case text[index] == '%':
			buffer = appendEscape(buffer, '%')
		default:
			buffer = append(buffer, text[index])
		}
	}
	return buffer
}

// EscapeInvalidUTF8 percent-encodes the bytes of rawURL that are not valid
// UTF-8. Use it for a URL from a protocol header, which has no declared charset:
// the parser would otherwise replace all such bytes with U+FFFD.
func EscapeInvalidUTF8(rawURL string) string {
	if utf8.ValidString(rawURL) {
		return rawURL
	}
	var buffer []byte
	for rawURL != "" {
		character, size := utf8.DecodeRuneInString(rawURL)
		if character == utf8.RuneError && size == 1 {
			buffer = appendEscape(buffer, rawURL[0])
		} else {
			buffer = append(buffer, rawURL[:size]...)
		}
		rawURL = rawURL[size:]
	}
	return string(buffer)
}

// unicodeEscapePattern matches, in JSON text, an escaped backslash, a surrogate pair or a lone surrogate.
var unicodeEscapePattern = regexp.MustCompile(`\\\\|\\u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2})|\\u(?i:d[89a-f][0-9a-f]{2})`)

// EscapeLoneSurrogates is EscapeInvalidUTF8 for JSON text with URLs, whose decoder would replace each lone
// surrogate with U+FFFD. U+DC80 to U+DCFF stand for one byte, as in Python. Any other gets its three bytes.
func EscapeLoneSurrogates(jsonText []byte) []byte {
	return replaceLoneSurrogates(jsonText, func(code uint64) []byte {
		if isEscapedByte(code) {
			return appendEscape(nil, byte(code))
		}
		return appendEscape(appendEscape(appendEscape(nil, 0xED), 0x80|byte(code>>6)&0x3F), 0x80|byte(code)&0x3F)
	})
}

// RestoreEscapedBytes replaces each of the lone surrogates U+DC80 to U+DCFF in JSON text with the byte
// for which it stands, and any other with U+FFFD.
func RestoreEscapedBytes(jsonText []byte) []byte {
	return replaceLoneSurrogates(jsonText, func(code uint64) []byte {
		if isEscapedByte(code) {
			return []byte{byte(code)}
		}
		return []byte("\uFFFD")
	})
}

func isEscapedByte(surrogate uint64) bool { return surrogate >= 0xDC80 && surrogate <= 0xDCFF }

func replaceLoneSurrogates(jsonText []byte, replace func(code uint64) []byte) []byte {
	if !bytes.Contains(jsonText, []byte(`\ud`)) && !bytes.Contains(jsonText, []byte(`\uD`)) {
		return jsonText
	}
	return unicodeEscapePattern.ReplaceAllFunc(jsonText, func(escape []byte) []byte {
		if len(escape) != len(`\uDC80`) {
			return escape
		}
		code, _ := strconv.ParseUint(string(escape[2:]), 16, 16) // The pattern has four digits.
		return replace(code)
	})
}

// ignoredWhitespace removes the characters that the URL parser ignores anywhere in a reference.
var ignoredWhitespace = strings.NewReplacer("\t", "", "\n", "", "\r", "")

// encodeQuery percent-encodes the non-ASCII characters in the query of
// reference, which has no fragment, in queryCharset. As in a browser, a character
// that queryCharset lacks becomes an escaped numeric character reference.
func encodeQuery(reference string, queryCharset *charset.Charset) string {
	path, query, _ := strings.Cut(reference, "?")
	if !strings.ContainsFunc(query, isNonASCII) {
		return reference
	}
	// trimReference keeps the "#" that follows a final space.
	query = strings.TrimSuffix(query, "#")
	buffer := []byte(path + "?")
	for _, value := range queryCharset.Encode(ignoredWhitespace.Replace(query), "%26%23", "%3B") {
		if value <= ' ' || value == '#' || value >= utf8.RuneSelf {
			buffer = appendEscape(buffer, value)
		} else {
			buffer = append(buffer, value) // The parser escapes the others that need it.
		}
	}
	return string(buffer)
}

func isNonASCII(character rune) bool { return character >= utf8.RuneSelf }
