package jsonl

import (
	"bytes"
	"encoding/json"
	"math"
	"regexp"
	"strconv"
	"strings"
	"unsafe"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// convertedIntegerPattern matches what pandas writes for a string of digits in a column
// with missing values, such as 7.0 for "007" or 1.234567890e+19.
var convertedIntegerPattern = regexp.MustCompile(`^-?\d+\.0$|[eE]\+?\d+$`)

// isConvertedInteger reports whether a JSON number is whole and matches convertedIntegerPattern.
func isConvertedInteger(number string) bool {
	value, _ := strconv.ParseFloat(number, 64) // An overflow gives an infinity, which counts as whole.
	return value == math.Trunc(value) && convertedIntegerPattern.MatchString(number)
}

// decodeBytes returns the content of a string, which may alias the line.
func (p *Parser) decodeBytes(fieldName string) ([]byte, error) {
	if p.scanner.peekByte() != '"' {
		return nil, p.rejectType(fieldName, "string")
	}
	return p.scanner.readString()
}

// decodeString returns a string that may alias the line.
func (p *Parser) decodeString(fieldName string) (string, error) {
	value, err := p.decodeBytes(fieldName)
	return unsafe.String(unsafe.SliceData(value), len(value)), err
}

// decodeKey is decodeString for a URL or a hash, in which different lone surrogates must stay different.
func (p *Parser) decodeKey(fieldName string) (string, error) {
	start := p.scanner.unread
	value, err := p.decodeString(fieldName)
	if err != nil || !strings.Contains(value, "\uFFFD") {
		return value, err
	}
	escaped := urlnorm.EscapeLoneSurrogates(start[:len(start)-len(p.scanner.unread)])
	return decodeEmbeddedJSON(p, string(escaped), func() (string, error) { return p.decodeString(fieldName) })
}

// decodeDocument is decodeBytes for HTML, in which the lone surrogates of Python become the bytes for which they stand.
func (p *Parser) decodeDocument(fieldName string) ([]byte, error) {
	start := p.scanner.unread
	value, err := p.decodeBytes(fieldName)
	if err != nil || !bytes.Contains(value, []byte("\uFFFD")) {
		return value, err
	}
	restored := urlnorm.RestoreEscapedBytes(start[:len(start)-len(p.scanner.unread)])
	return decodeEmbeddedJSON(p, string(restored), func() ([]byte, error) { return p.decodeBytes(fieldName) })
}

// decodeOpaqueValue returns the content of a string, or the JSON text of any other value.
func (p *Parser) decodeOpaqueValue(fieldName string) (string, error) {
	if p.scanner.peekByte() == '"' {
		return p.decodeString(fieldName)
	}
	value, err := p.scanner.readRaw()
	return string(value), err
}

// decodeBool also accepts the numbers that pandas writes for a boolean column with
// missing values.
func (p *Parser) decodeBool(fieldName string) (bool, error) {
	start := p.scanner.unread
	switch value, err := p.scanner.readRaw(); string(value) {
	case "true", "1", "1.0":
		return true, err
	case "false", "0", "0.0":
		return false, err
	}
	p.scanner.unread = start
	return false, p.rejectType(fieldName, "bool")
}

// decodeInteger also accepts the whole floating-point numbers that pandas writes for an integer
// column with missing values, unless they may have lost digits.
func (p *Parser) decodeInteger(fieldName string, valueType jx.Type) (int64, error) {
	if valueType != jx.Number {
		return 0, p.rejectType(fieldName, "integer")
	}
	number, err := p.scanner.readRaw()
	if err != nil {
		return 0, err
	}
	if value, err := strconv.ParseInt(string(number), 10, 64); err == nil {
		return value, nil
	}
	if value, err := strconv.ParseFloat(string(number), 64); err == nil && value == math.Trunc(value) && math.Abs(value) < 1<<53 {
		return int64(value), nil
	}
	return 0, crawl.NewRejection(crawl.ReasonInvalidField,
		"field %q is %.40s, expected a 64-bit integer, or a whole number below 2^53 in floating point", fieldName, number)
}

// isEmbeddedJSON reports whether text is a JSON value that starts with prefix. Polars and
// Spark write the objects and lists of a column as such strings if it also has strings.
func isEmbeddedJSON(text, prefix string) bool {
	return strings.HasPrefix(text, prefix) && json.Valid([]byte(text))
}

// decodeEmbeddedJSON calls decode with text in place of the rest of the line.
func decodeEmbeddedJSON[Value any](p *Parser, text string, decode func() (Value, error)) (Value, error) {
	defer func(rest []byte) { p.scanner.unread = rest }(p.scanner.unread)
	p.scanner.unread = []byte(text)
	return decode()
}

// rejectType returns the error for a next value that is not of expectedType.
func (p *Parser) rejectType(fieldName, expectedType string) error {
	value, err := p.scanner.readRaw()
	if err != nil {
		return err
	}
	return crawl.NewRejection(crawl.ReasonInvalidField,
		"field %q has type %s, expected %s", fieldName, value.Type(), expectedType)
}
