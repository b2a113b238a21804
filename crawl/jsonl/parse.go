// Package jsonl reads and writes page changes as JSON Lines. docs/input.md
// describes the format.
package jsonl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"math/bits"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// fieldSet is a set of the known fields of a line.
type fieldSet uint8

const (
	fieldURL fieldSet = 1 << iota
	fieldFetchedAt
	fieldContentHash
	fieldTruncated
	fieldLinks
	fieldHTML
	fieldRedirectTo
	fieldDeleted

	// kindFields are the fields of which a line has exactly one.
	kindFields = fieldLinks | fieldHTML | fieldRedirectTo | fieldDeleted
)

var fieldsByName = map[string]fieldSet{
	"url": fieldURL, "fetched_at": fieldFetchedAt, "content_hash": fieldContentHash, "truncated": fieldTruncated,
	"links": fieldLinks, "html": fieldHTML, "redirect_to": fieldRedirectTo, "deleted": fieldDeleted,
}

// lineParser holds the state of one ParseLine call.
type lineParser struct {
	decoder *jx.Decoder
	builder *crawl.LinkBuilder
	// linkText holds the strings of all links, in few allocations.
	linkText   strings.Builder
	lineLength int

	fields      fieldSet
	url         string
	fetchedAt   string
	contentHash string
	redirectTo  string
	html        []byte
	// deferredLinks is the value of a "links" field that precedes "url".
	deferredLinks []byte
}

var parserPool = sync.Pool{New: func() any {
	return &lineParser{decoder: new(jx.Decoder), builder: new(crawl.LinkBuilder)}
}}

// ParseLine parses one line, with or without its line terminator, into a change
// in canonical form with FetchedAt in UTC. now is the current time, which bounds
// fetched_at. Every error is a *crawl.RejectionError.
//
// The result does not alias line. The strings of its Links share memory with
// each other, so clone one that outlives the change. ParseLine is safe for
// concurrent use. It does not bound len(line); LineReader does.
func ParseLine(line []byte, now time.Time) (crawl.Change, crawl.LinkStats, error) {
	parser, _ := parserPool.Get().(*lineParser)
	defer func() {
		parser.decoder.ResetBytes(nil)
		*parser = lineParser{decoder: parser.decoder, builder: parser.builder}
		parserPool.Put(parser)
	}()
	if err := parser.decodeLine(line); err != nil {
		return crawl.Change{}, crawl.LinkStats{}, err
	}
	return parser.buildChange(now)
}

func (p *lineParser) decodeLine(line []byte) error {
	if !utf8.Valid(line) {
		return crawl.NewRejection(crawl.ReasonInvalidUTF8, "line is not valid UTF-8; convert the input to UTF-8")
	}
	p.lineLength = len(line)
	p.decoder.ResetBytes(line)
	if p.decoder.Next() != jx.Object {
		return crawl.NewRejection(crawl.ReasonInvalidJSON,
			"expected one JSON object on each line, found %.40q", bytes.TrimSpace(line))
	}
	err := p.decoder.ObjBytes(p.decodeField)
	if err == nil && !errors.Is(p.decoder.Skip(), io.EOF) {
		return crawl.NewRejection(crawl.ReasonInvalidJSON, "expected the end of the line after the JSON object")
	}
	if err == nil && p.deferredLinks != nil && p.fields&fieldURL != 0 {
		p.decoder.ResetBytes(p.deferredLinks)
		err = p.decodeLinks()
	}
	if err == nil {
		return nil
	}
	if rejection, ok := errors.AsType[*crawl.RejectionError](err); ok {
		return rejection
	}
	return describeSyntaxError(line, err)
}

// describeSyntaxError prefers the standard library's message, which is written
// for users, to decodeError.
func describeSyntaxError(line []byte, decodeError error) error {
	if syntaxError, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(line, new(struct{}))); ok {
		return crawl.NewRejection(crawl.ReasonInvalidJSON, "invalid JSON at byte %d: %w", syntaxError.Offset, syntaxError)
	}
	return crawl.NewRejection(crawl.ReasonInvalidJSON, "invalid JSON: %w", decodeError)
}

// decodeField treats a null value, and a false one, as an absent field.
func (p *lineParser) decodeField(decoder *jx.Decoder, name []byte) (err error) {
	field := fieldsByName[string(name)]
	if field == 0 || decoder.Next() == jx.Null {
		return decoder.Skip()
	}
	if p.fields&field != 0 {
		return crawl.NewRejection(crawl.ReasonConflictingFields, "field %q occurs twice", name)
	}
	expectedType := jx.String
	switch field {
	case fieldLinks:
		expectedType = jx.Array
	case fieldDeleted, fieldTruncated:
		expectedType = jx.Bool
	}
	if decoder.Next() != expectedType {
		return p.rejectType(string(name), expectedType.String())
	}
	isPresent := true
	switch field {
	case fieldURL:
		err = p.decodePageURL()
	case fieldFetchedAt:
		p.fetchedAt, err = decoder.Str()
	case fieldContentHash:
		p.contentHash, err = decoder.Str()
	case fieldRedirectTo:
		p.redirectTo, err = decoder.Str()
	case fieldHTML:
		p.html, err = decoder.StrBytes()
	case fieldLinks:
		if p.fields&fieldURL != 0 {
			err = p.decodeLinks()
		} else {
			p.deferredLinks, err = decoder.Raw()
		}
	default:
		isPresent, err = decoder.Bool()
	}
	if isPresent {
		p.fields |= field
	}
	return err
}

// rejectType returns the error for a next value that is not of expectedType.
func (p *lineParser) rejectType(fieldName, expectedType string) error {
	actualType := p.decoder.Next()
	if err := p.decoder.Skip(); err != nil {
		return err
	}
	return crawl.NewRejection(crawl.ReasonInvalidField,
		"field %q has type %s, expected %s", fieldName, actualType, expectedType)
}

func (p *lineParser) decodePageURL() error {
	rawURL, err := p.decoder.Str()
	if err != nil {
		return err
	}
	if p.url, err = urlnorm.Normalize(rawURL); err != nil {
		return crawl.NewURLRejection("url", rawURL, err)
	}
	return nil
}

func (p *lineParser) buildChange(now time.Time) (crawl.Change, crawl.LinkStats, error) {
	var stats crawl.LinkStats
	if err := p.validateFields(); err != nil {
		return crawl.Change{}, stats, err
	}
	fetchedAt, err := parseFetchTime(p.fetchedAt, now)
	if err != nil {
		return crawl.Change{}, stats, err
	}
	change := crawl.Change{URL: p.url, FetchedAt: fetchedAt, Kind: crawl.KindLive}
	switch p.fields & kindFields {
	case fieldDeleted:
		change.Kind = crawl.KindDeleted
		return change, stats, nil
	case fieldRedirectTo:
		change.Kind = crawl.KindRedirect
		if change.RedirectTo, err = urlnorm.NewBase(p.url, nil).Resolve(p.redirectTo); err != nil {
			return crawl.Change{}, stats, crawl.NewURLRejection("redirect_to", p.redirectTo, err)
		}
		return change, stats, nil
	case fieldHTML:
		stats = htmlextract.ExtractPage(&change, p.html, htmlextract.Options{})
	default:
		stats = p.builder.Build(&change)
	}
	change.ContentHash = cmp.Or(p.contentHash, change.ContentHash)
	change.Truncated = change.Truncated || p.fields&fieldTruncated != 0
	return change, stats, nil
}

func (p *lineParser) validateFields() error {
	const kindNames = `"links", "html", "redirect_to" and "deleted":true`
	kindCount := bits.OnesCount8(uint8(p.fields & kindFields))
	switch {
	case p.fields&fieldURL == 0:
		return crawl.NewRejection(crawl.ReasonMissingField, `required field "url" is missing`)
	case p.fields&fieldFetchedAt == 0:
		return crawl.NewRejection(crawl.ReasonMissingField, `required field "fetched_at" is missing`)
	case kindCount == 0:
		return crawl.NewRejection(crawl.ReasonMissingField, "expected exactly one of %s, found none", kindNames)
	case kindCount > 1:
		return crawl.NewRejection(crawl.ReasonConflictingFields, "expected exactly one of %s, found %d", kindNames, kindCount)
	case p.fields&fieldRedirectTo != 0 && strings.TrimSpace(p.redirectTo) == "":
		return crawl.NewRejection(crawl.ReasonInvalidField, `field "redirect_to" is empty`)
	case len(p.contentHash) > crawl.MaxContentHashBytes:
		return crawl.NewRejection(crawl.ReasonContentHashTooLong,
			"content_hash has %d bytes, the limit is %d", len(p.contentHash), crawl.MaxContentHashBytes)
	}
	return nil
}

// parseFetchTime also accepts the lower-case letters and the space separator
// that RFC 3339 allows and time.Parse does not, and the offset without a colon
// that strftime writes.
func parseFetchTime(text string, now time.Time) (time.Time, error) {
	canonicalText := strings.Replace(strings.ToUpper(text), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05Z0700"} {
		if fetchedAt, err := time.Parse(layout, canonicalText); err == nil {
			return fetchedAt.UTC(), crawl.ValidateFetchTime(fetchedAt, now)
		}
	}
	return time.Time{}, crawl.NewRejection(crawl.ReasonInvalidTime,
		"fetched_at %.60q is not an RFC 3339 time with a time zone, such as 2027-01-01T00:00:00Z", text)
}
