package jsonl

import (
	"errors"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl/internal/plainjson"
)

var errUnexpectedToken = errors.New("unexpected token")

// scanner reads the objects, arrays and unescaped strings that make up nearly all
// of a line. It passes every other value to jx. Its results may alias the input.
type scanner struct {
	unread  []byte
	decoder jx.Decoder
}

// peekByte skips whitespace and returns the next byte, or zero at the end.
func (s *scanner) peekByte() byte {
	for len(s.unread) > 0 {
		if next := s.unread[0]; next > ' ' || (next != ' ' && next != '\t' && next != '\r' && next != '\n') {
			return next
		}
		s.unread = s.unread[1:]
	}
	return 0
}

// skipByte consumes the next byte if it is expected.
func (s *scanner) skipByte(expected byte) bool {
	if s.peekByte() != expected {
		return false
	}
	s.unread = s.unread[1:]
	return true
}

// skipText consumes text if it is next, without any whitespace.
func (s *scanner) skipText(text string) bool {
	if len(s.unread) < len(text) || string(s.unread[:len(text)]) != text {
		return false
	}
	s.unread = s.unread[len(text):]
	return true
}

// readRaw validates and returns the next value.
func (s *scanner) readRaw() (jx.Raw, error) {
	s.peekByte()
	s.decoder.ResetBytes(s.unread)
	raw, err := s.decoder.Raw()
	s.unread = s.unread[len(raw):]
	return raw, err
}

func (s *scanner) skipValue() error {
	_, err := s.readRaw()
	return err
}

func (s *scanner) readString() ([]byte, error) {
	if s.peekByte() != '"' {
		return nil, errUnexpectedToken
	}
	text := s.unread[1:]
	if length := plainjson.CountPlainBytes(text); length < len(text) && text[length] == '"' {
		s.unread = text[length+1:]
		return text[:length], nil
	}
	raw, err := s.readRaw()
	if err != nil {
		return nil, err
	}
	s.decoder.ResetBytes(raw)
	return s.decoder.StrAppend(make([]byte, 0, len(raw)))
}

// readList calls readItem at each item of the array or object that starts at the
// next byte and ends with closer.
func (s *scanner) readList(closer byte, readItem func() error) error {
	s.unread = s.unread[1:]
	if s.skipByte(closer) {
		return nil
	}
	for {
		if err := readItem(); err != nil {
			return err
		}
		if s.skipByte(',') {
			continue
		}
		if s.skipByte(closer) {
			return nil
		}
		return errUnexpectedToken
	}
}

// readFieldName reads an object's next name and the colon after it.
func (s *scanner) readFieldName() ([]byte, error) {
	name, err := s.readString()
	if err == nil && !s.skipByte(':') {
		err = errUnexpectedToken
	}
	return name, err
}
