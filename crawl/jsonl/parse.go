package jsonl

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"math/bits"
	"strings"
	"sync"
	"time"

	"github.com/go-faster/jx"
	"github.com/segmentio/asm/utf8"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/htmlextract"
	"github.com/cutwater/cutwater/crawl/urlnorm"
)

// fieldSet is a set of the known fields of a line.
type fieldSet uint32

const (
	fieldURL fieldSet = 1 << iota
	fieldFetchedAt
	fieldContentHash
	fieldTruncated
	fieldLinks
	fieldHTML
	fieldRedirectTo
	fieldDeleted
	fieldNoindex
	fieldDeclaredCanonicalURL
	fieldMetadata
	fieldNotModified
	fieldLastSeenAt
	fieldOmitsLinks
	fieldRevision
	fieldDeletionReason
	fieldRevokedThrough
	fieldRevokedRevision
	fieldRevertGeneration
	fieldFetchedAtRemainder
	fieldLastSeenAtRemainder
	fieldRevokedThroughRemainder
	fieldRevisionDigits
	fieldRevokedRevisionDigits
	fieldErasedDigest
	fieldNotModifiedRevokedBefore

	// kindFields are the fields of which a line has exactly one.
	kindFields = fieldLinks | fieldHTML | fieldRedirectTo | fieldDeleted | fieldNotModified
)

var fieldsByName = map[string]fieldSet{
	"url": fieldURL, "fetched_at": fieldFetchedAt, "content_hash": fieldContentHash, "truncated": fieldTruncated,
	"links": fieldLinks, "html": fieldHTML, "redirect_to": fieldRedirectTo, "deleted": fieldDeleted,
	"noindex": fieldNoindex, "declared_canonical_url": fieldDeclaredCanonicalURL, "metadata": fieldMetadata,
	"not_modified": fieldNotModified, "last_seen_at": fieldLastSeenAt, "omits_links": fieldOmitsLinks,
	"revision": fieldRevision, "deletion_reason": fieldDeletionReason,
	"revoked_through": fieldRevokedThrough, "revoked_revision": fieldRevokedRevision, "revert_generation": fieldRevertGeneration,
	"fetched_at_remainder_ns": fieldFetchedAtRemainder, "last_seen_at_remainder_ns": fieldLastSeenAtRemainder, "revoked_through_remainder_ns": fieldRevokedThroughRemainder,
	"revision_digits": fieldRevisionDigits, "revoked_revision_digits": fieldRevokedRevisionDigits, "erased_digest": fieldErasedDigest,
	"not_modified_revoked_before": fieldNotModifiedRevokedBefore,
}

// Parser parses lines without copying their strings. The zero value is valid. A
// Parser is not safe for concurrent use.
type Parser struct {
	scanner scanner
	builder crawl.LinkBuilder
	lineFields
}

// lineFields holds the decoded fields of one line.
type lineFields struct {
	fields      fieldSet
	url         string
	fetchedAt   timeValue
	lastSeenAt  timeValue
	contentHash string
	redirectTo  string
	html        []byte
	canonical   string
	metadata    string
	revision    revisionValue

	revokedThrough   timeValue
	revokedRevision  revisionValue
	revertGeneration int64

	notModifiedRevokedBefore timeValue

	deletionReason, erasedDigest string
	// hasLinkItem says that "links" is not empty, even if all its items are dropped.
	hasLinkItem bool
	// deferredLinks is the value of a "links" field that precedes "url".
	deferredLinks []byte
}

// timeValue is a time that is not parsed yet.
type timeValue struct {
	text string
	// isUnixTime says that text is a JSON number.
	isUnixTime bool
	// remainder is added to a time that is a whole microsecond.
	remainder time.Duration
}

var parserPool = sync.Pool{New: func() any { return new(Parser) }}

// ParseLine parses one line, with or without its line terminator, into a change
// in canonical form with FetchedAt in UTC. now is the current time, which bounds
// fetched_at. Every error is a *crawl.RejectionError.
//
// The result does not alias line. Its strings share memory with each other, so
// clone one that outlives the change. ParseLine is safe for concurrent use. It
// does not bound len(line); LineReader does.
func ParseLine(line []byte, now time.Time) (crawl.Change, crawl.LinkStats, error) {
	return ParseBoundedLine(line, now, 0)
}

// ErrExpandedLine says that a line was not parsed to its end, because its links need more
// memory than the caller allows. It is no rejection.
var ErrExpandedLine = errors.New("the resolved links of the line exceed maxLinkBytes")

// ParseBoundedLine is ParseLine, except that it fails with ErrExpandedLine once the resolved
// links exceed both maxLinkBytes and the line. Zero means no limit.
func ParseBoundedLine(line []byte, now time.Time, maxLinkBytes int) (crawl.Change, crawl.LinkStats, error) {
	parser, _ := parserPool.Get().(*Parser)
	defer parserPool.Put(parser)
	change, stats, err := parser.ParseBoundedLine(line, now, maxLinkBytes)
	return change.Clone(), stats, err
}

// ParseLine is like the function ParseLine, but the change aliases line and the
// parser's memory. It is valid until line is modified or the method is called again.
func (p *Parser) ParseLine(line []byte, now time.Time) (crawl.Change, crawl.LinkStats, error) {
	return p.ParseBoundedLine(line, now, 0)
}

// ParseBoundedLine is to the method ParseLine what the function ParseBoundedLine is to ParseLine.
func (p *Parser) ParseBoundedLine(line []byte, now time.Time, maxLinkBytes int) (crawl.Change, crawl.LinkStats, error) {
	p.lineFields, p.builder.MaxMemoryBytes = lineFields{}, 0
	if maxLinkBytes > 0 {
		p.builder.MaxMemoryBytes = max(maxLinkBytes, len(line))
	}
	if err := p.decodeLine(line); err != nil {
		return crawl.Change{}, crawl.LinkStats{}, err
	}
	change, stats, err := p.buildChange(now)
	if maxLinkBytes > 0 && stats.OverLimit > 0 {
		return crawl.Change{}, crawl.LinkStats{}, ErrExpandedLine
	}
	return change, stats, err
}

func (p *Parser) decodeLine(line []byte) error {
	if !utf8.Valid(line) {
		return crawl.NewRejection(crawl.ReasonInvalidUTF8, "line is not valid UTF-8; convert the input to UTF-8")
	}
	if p.scanner.unread = line; p.scanner.peekByte() == '[' {
		return crawl.NewRejection(crawl.ReasonInvalidJSON,
			"expected one JSON object on each line, found a JSON array; jq -c '.[]' converts it to JSON Lines")
	} else if p.scanner.peekByte() != '{' {
		return crawl.NewRejection(crawl.ReasonInvalidJSON,
			"expected one JSON object on each line, found %.40q", bytes.TrimSpace(line))
	}
	err := p.scanner.readList('}', p.decodeField)
	if p.scanner.peekByte(); err == nil && len(p.scanner.unread) > 0 {
		return crawl.NewRejection(crawl.ReasonInvalidJSON, "expected the end of the line after the JSON object; each object needs a line that ends in LF or CRLF")
	}
	if err == nil && p.deferredLinks != nil && p.fields&fieldURL != 0 {
		p.scanner.unread = p.deferredLinks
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

// decodeField treats false, null and NaN, which is how Python writes a missing value of
// a data frame, as an absent field.
func (p *Parser) decodeField() error {
	name, err := p.scanner.readFieldName()
	if err != nil {
		return err
	}
	if p.scanner.peekByte() == 'N' && p.scanner.skipText("NaN") {
		return nil
	}
	field, valueType := fieldsByName[string(name)], jx.Raw(p.scanner.unread).Type()
	if field == 0 || valueType == jx.Null {
		return p.scanner.skipValue()
	}
	if p.fields&field != 0 {
		return crawl.NewRejection(crawl.ReasonConflictingFields, "field %q occurs twice", name)
	}
	if valueType == jx.Bool && p.scanner.skipText("false") {
		return nil
	}
	isPresent := true
	switch field {
	case fieldURL:
		err = p.decodePageURL()
	case fieldFetchedAt:
		err = p.decodeTime(&p.fetchedAt, "fetched_at", valueType)
	case fieldLastSeenAt:
		err = p.decodeTime(&p.lastSeenAt, "last_seen_at", valueType)
	case fieldNotModified:
		isPresent, err = p.decodeBool("not_modified")
	case fieldContentHash:
		if p.contentHash, err = p.decodeKey("content_hash"); valueType == jx.Number {
			// The digits are not the hash: leading zeros and precision are lost.
			err = crawl.NewRejection(crawl.ReasonInvalidField, `field "content_hash" has type number, expected string; pandas keeps it with read_json(dtype=False)`)
		}
	case fieldRedirectTo:
		p.redirectTo, err = p.decodeKey("redirect_to")
	case fieldHTML:
		p.html, err = p.decodeDocument("html")
	case fieldLinks:
		if valueType != jx.Array {
			err = p.rejectType("links", "array")
		} else if p.fields&fieldURL != 0 {
			err = p.decodeLinks()
		} else {
			p.deferredLinks, err = p.scanner.readRaw()
		}
	case fieldDeleted:
		isPresent, err = p.decodeBool("deleted")
	case fieldNoindex:
		isPresent, err = p.decodeBool("noindex")
	case fieldDeclaredCanonicalURL:
		p.canonical, err = p.decodeKey("declared_canonical_url")
	case fieldMetadata:
		if p.metadata, err = p.decodeOpaqueValue("metadata"); valueType == jx.Number && isConvertedInteger(p.metadata) {
			err = crawl.NewRejection(crawl.ReasonInvalidField,
				`field "metadata" is %.40s, a whole number in floating point that may have lost digits; write it as a string, which pandas keeps with read_json(dtype=False)`, p.metadata)
		}
	case fieldTruncated:
		isPresent, err = p.decodeBool("truncated")
	case fieldOmitsLinks:
		isPresent, err = p.decodeBool("omits_links")
	case fieldRevision:
		p.revision.number, err = p.decodeInteger("revision", valueType)
	case fieldRevokedThrough:
		err = p.decodeTime(&p.revokedThrough, "revoked_through", valueType)
	case fieldRevokedRevision:
		p.revokedRevision.number, err = p.decodeInteger("revoked_revision", valueType)
	case fieldRevertGeneration:
		p.revertGeneration, err = p.decodeInteger("revert_generation", valueType)
	case fieldFetchedAtRemainder:
		p.fetchedAt.remainder, err = p.decodeRemainder("fetched_at", valueType)
	case fieldLastSeenAtRemainder:
		p.lastSeenAt.remainder, err = p.decodeRemainder("last_seen_at", valueType)
	case fieldRevokedThroughRemainder:
		p.revokedThrough.remainder, err = p.decodeRemainder("revoked_through", valueType)
	case fieldRevisionDigits:
		p.revision.digits, err = p.decodeDigits("revision", valueType)
	case fieldRevokedRevisionDigits:
		p.revokedRevision.digits, err = p.decodeDigits("revoked_revision", valueType)
	case fieldNotModifiedRevokedBefore:
		err = p.decodeTime(&p.notModifiedRevokedBefore, "not_modified_revoked_before", valueType)
	case fieldErasedDigest:
		p.erasedDigest, err = p.decodeString("erased_digest")
	case fieldDeletionReason:
		p.deletionReason, err = p.decodeString("deletion_reason")
	}
	if isPresent {
		p.fields |= field
	}
	return err
}

func (p *Parser) decodeTime(value *timeValue, fieldName string, valueType jx.Type) (err error) {
	if valueType != jx.Number {
		value.text, err = p.decodeString(fieldName)
		return err
	}
	number, err := p.scanner.readRaw()
	value.text, value.isUnixTime = string(number), true
	return err
}

func (p *Parser) decodePageURL() error {
	rawURL, err := p.decodeKey("url")
	if err != nil {
		return err
	}
	if p.url, err = urlnorm.Normalize(rawURL); err != nil {
		return crawl.NewURLRejection("url", rawURL, err)
	}
	return nil
}

func (p *Parser) buildChange(now time.Time) (crawl.Change, crawl.LinkStats, error) {
	var stats crawl.LinkStats
	if !p.hasLinkItem && p.fields&kindFields != fieldLinks {
		// A table has a list in every row, also in those of deletions and redirects.
		p.fields &^= fieldLinks
	}
	if err := p.validateFields(); err != nil {
		return crawl.Change{}, stats, err
	}
	fetchedAt, err := p.fetchedAt.parseFetchTime(now)
	if err != nil {
		return crawl.Change{}, stats, err
	}
	change := crawl.Change{URL: p.url, FetchedAt: fetchedAt, Kind: crawl.KindLive}
	if change.Revision, err = p.revision.resolveRevision("revision", p.fields&fieldRevision != 0); err != nil {
		return crawl.Change{}, stats, err
	}
	if p.fields&(fieldLastSeenAt|fieldDeleted) == fieldLastSeenAt {
		if change.LastSeenAt, err = p.lastSeenAt.parseFetchTime(now); err != nil {
			return crawl.Change{}, stats, crawl.NewRejection(crawl.GetReason(err), `field "last_seen_at" follows the rules of "fetched_at": %w`, err)
		}
	}
	if p.fields&(fieldNotModifiedRevokedBefore|fieldDeleted|fieldNotModified) == fieldNotModifiedRevokedBefore {
		if change.NotModifiedRevokedBefore, err = p.notModifiedRevokedBefore.parseFetchTime(now); err != nil {
			return crawl.Change{}, stats, crawl.NewRejection(crawl.GetReason(err), `field "not_modified_revoked_before" follows the rules of "fetched_at": %w`, err)
		}
	}
	if p.fields&fieldRevokedThrough != 0 {
		if err := p.setRevocation(&change, now); err != nil {
			return crawl.Change{}, stats, err
		}
	}
	switch p.fields & kindFields {
	case fieldNotModified:
		if change.LastSeenAt.After(change.FetchedAt) {
			change.FetchedAt = change.LastSeenAt
		}
		change.Kind, change.LastSeenAt, change.Revision = crawl.KindNotModified, time.Time{}, 0
		return change, stats, nil
	case fieldDeleted:
		reason, isValid := crawl.ParseDeletionReason(cmp.Or(p.deletionReason, "gone"))
		if !isValid {
			return crawl.Change{}, stats, crawl.NewRejection(crawl.ReasonInvalidField,
				`field "deletion_reason" is %.40q, expected "gone", "non_html", "expired", "blocked" or "reverted"`, p.deletionReason)
		}
		change.Kind, change.DeletionReason = crawl.KindDeleted, reason
		return p.addErasedDigest(change, stats)
	case fieldRedirectTo:
		change.Kind = crawl.KindRedirect
		if change.RedirectTo, err = urlnorm.NewBase(p.url, nil).Resolve(p.redirectTo); err != nil {
			return crawl.Change{}, stats, crawl.NewURLRejection("redirect_to", p.redirectTo, err)
		}
		return change, stats, nil
	case fieldHTML:
		stats, err = htmlextract.ExtractPage(&change, p.html, htmlextract.Options{
			QueryCharset:   htmlextract.FindDeclaredCharset(p.html),
			MaxMemoryBytes: p.builder.MaxMemoryBytes, KeepsInvalidBytes: true,
		})
		if err != nil {
			return crawl.Change{}, stats, err
		}
	default:
		stats = p.builder.BuildInPlace(&change)
	}
	// A refresh in the HTML makes the page a redirect.
	if change.Kind == crawl.KindLive {
		change.ContentHash = cmp.Or(p.contentHash, change.ContentHash)
		change.Truncated = change.Truncated || p.fields&fieldTruncated != 0
		change.OmitsLinks = p.fields&fieldOmitsLinks != 0
		change.Noindex, change.Metadata = change.Noindex || p.fields&fieldNoindex != 0, p.metadata
		change.DeclaredCanonicalURL = cmp.Or(p.resolveCanonicalURL(), change.DeclaredCanonicalURL)
	}
	return p.addErasedDigest(change, stats)
}

// addErasedDigest ignores the field unless change can have it.
func (p *Parser) addErasedDigest(change crawl.Change, stats crawl.LinkStats) (crawl.Change, crawl.LinkStats, error) {
	if change.OmitsLinks || change.DeletionReason == crawl.DeletionBlocked {
		change.ErasedDigest = p.erasedDigest
	}
	if err := change.ValidateErasedDigest(); err != nil {
		return crawl.Change{}, stats, crawl.NewRejection(crawl.ReasonInvalidField, `field "erased_digest": %w`, err)
	}
	return change, stats, nil
}

// resolveCanonicalURL returns "" for an invalid URL, as for a link: the site is at fault, not the line.
func (p *Parser) resolveCanonicalURL() string {
	var canonical htmlextract.Canonical
	if p.canonical != "" {
		canonical.AddLink("canonical", p.canonical, urlnorm.NewBase(p.url, nil))
	}
	return canonical.URL
}

func (p *Parser) validateFields() error {
	const kindNames = `"links", "html", "redirect_to", "deleted":true and "not_modified":true`
	kindCount := bits.OnesCount32(uint32(p.fields & kindFields))
	switch {
	case p.fields&fieldURL == 0:
		return crawl.NewRejection(crawl.ReasonMissingField, `required field "url" is missing`)
	case p.fields&fieldFetchedAt == 0:
		return crawl.NewRejection(crawl.ReasonMissingField, `required field "fetched_at" is missing`)
	case kindCount == 0:
		return crawl.NewRejection(crawl.ReasonMissingField, "expected exactly one of %s, found none", kindNames)
	case kindCount > 1:
		return crawl.NewRejection(crawl.ReasonConflictingFields, "expected exactly one of %s, found %d", kindNames, kindCount)
	case p.fields&fieldNotModified != 0 && (p.metadata != "" || p.canonical != "" || p.fields&fieldNoindex != 0):
		return crawl.NewRejection(crawl.ReasonConflictingFields,
			`a "not_modified" line cannot set "metadata", "noindex" or "declared_canonical_url"; omit them, or send the whole page`)
	case p.fields&fieldRedirectTo != 0 && strings.TrimSpace(p.redirectTo) == "":
		return crawl.NewRejection(crawl.ReasonInvalidField, `field "redirect_to" is empty`)
	case len(p.contentHash) > crawl.MaxContentHashBytes:
		return crawl.NewRejection(crawl.ReasonContentHashTooLong,
			"content_hash has %d bytes, the limit is %d", len(p.contentHash), crawl.MaxContentHashBytes)
	case len(p.metadata) > crawl.MaxMetadataBytes:
		return crawl.NewRejection(crawl.ReasonMetadataTooLong, "metadata has %d bytes, the limit is %d", len(p.metadata), crawl.MaxMetadataBytes)
	}
	return nil
}

func (v timeValue) parseFetchTime(now time.Time) (time.Time, error) {
	parseTime := parseTimeText
	if v.isUnixTime {
		parseTime = parseUnixTime
	}
	fetchedAt, err := parseTime(v.text)
	if err != nil {
		return time.Time{}, err
	}
	if fetchedAt.Nanosecond()%int(time.Microsecond) == 0 {
		fetchedAt = fetchedAt.Add(v.remainder)
	}
	return fetchedAt.UTC(), crawl.ValidateFetchTime(fetchedAt, now)
}
