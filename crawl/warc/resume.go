package warc

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cutwater/cutwater/crawl"
)

// maxUnauthenticatedCount bounds the records that a Reader passes over after damage, so
// that an endless stream fails instead of being discarded silently.
const maxUnauthenticatedCount = 10_000

// ErrCannotResume says that a Reader has aborted the search for a record of the crawler's
// own after damage. The rest of the stream is not read.
var ErrCannotResume = errors.New("no record after the damage is shown to be the crawler's own")

// randomIDPattern matches a UUID of version 4 or 7, whose 122 or up to 74 random bits a crawled site
// cannot guess.
var randomIDPattern = regexp.MustCompile(`(?i)\Aurn:uuid:[0-9a-f]{8}-[0-9a-f]{4}-[47][0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}\z`)

// authenticator tells the crawler's own records from those in a payload, such as a
// downloaded WARC file. A site chooses every byte of a payload, checksums included, but does
// not know the IDs that the crawler has generated.
type authenticator struct {
	// The latest warcinfo record, the latest intact record, and the damaged one after it.
	warcinfo, intact, damaged header
}

func (a *authenticator) addIntactHeader(fields header) {
	a.intact, a.damaged = fields, nil
	if strings.EqualFold(fields.getValue("WARC-Type"), typeWarcinfo) {
		a.warcinfo = fields
	}
}

// addDamagedHeader takes bytes that start with the header of a damaged record. It uses them
// up to the first sign that they are no longer that header.
func (a *authenticator) addDamagedHeader(text []byte) {
	length := 0
	for line := range bytes.Lines(text[:min(len(text), maxHeaderBytes)]) {
		isBinary := bytes.ContainsFunc(line, func(character rune) bool { return character < ' ' && !strings.ContainsRune("\t\r\n", character) })
		if isBinary || isBlankLine(line) || length > 0 && findVersionLineSuffix(line) >= 0 {
			break
		}
		length += len(line)
	}
	a.damaged = parseHeader(string(text[:length]))
}

func (a *authenticator) listKnownIDs() []string {
	return slices.Concat(listRandomIDs(a.warcinfo), listRandomIDs(a.intact), listRandomIDs(a.damaged))
}

// sharesID reports whether fields have one of listKnownIDs.
func (a *authenticator) sharesID(fields header) bool {
	for _, name := range idFields {
		recordID := fields.getURI(name)
		if recordID != "" && (hasID(a.intact, recordID) || hasID(a.warcinfo, recordID) || hasID(a.damaged, recordID)) && randomIDPattern.MatchString(recordID) {
			return true
		}
	}
	return false
}

// idFields omits WARC-Refers-To, since an earlier crawl may have been published.
var idFields = []string{"WARC-Warcinfo-ID", "WARC-Concurrent-To", "WARC-Record-ID"}

func hasID(fields header, recordID string) bool {
	return slices.ContainsFunc(idFields, func(name string) bool { return fields.getURI(name) == recordID })
}

func listRandomIDs(fields header) (recordIDs []string) {
	for _, name := range idFields {
		if recordID := fields.getURI(name); randomIDPattern.MatchString(recordID) {
			recordIDs = append(recordIDs, recordID)
		}
	}
	return recordIDs
}

// findAuthenticHeader consumes input up to the end of the next header that has a known ID.
func (r *Reader) findAuthenticHeader() (header, error) {
	knownIDs, envelopeIDs := r.authenticator.listKnownIDs(), listEnvelopeIDs(r.previous)
	for {
		if err := r.findVersionLine(); err != nil {
			return nil, err
		}
		fields, _, err := r.readHeader()
		switch {
		case errors.Is(err, io.ErrUnexpectedEOF):
			return nil, io.EOF
		case err != nil && !crawl.IsRejection(err):
			return nil, err
		case r.recordOffset < r.payloadEndOffset && !r.isWholeMember(r.damagedOffset, r.recordOffset):
			// A site that has read the running crawl's file knows its IDs.
		case r.authenticator.sharesID(fields), len(envelopeIDs) > 0 && r.peekEnvelopeID(fields, envelopeIDs):
			return fields, nil
		}
		if r.unauthenticatedCount == 0 {
			r.unauthenticatedOffset = r.recordOffset
		}
		if r.unauthenticatedCount++; len(knownIDs)+len(envelopeIDs) == 0 || r.unauthenticatedCount >= maxUnauthenticatedCount && r.recordOffset >= r.payloadEndOffset {
			return nil, ErrCannotResume
		}
	}
}

// listEnvelopeIDs returns the random IDs of the record that a WAT record describes. The WAT
// records of a file share no ID of their own. record may be nil.
func listEnvelopeIDs(record *Record) []string {
	if record == nil {
		return nil
	}
	envelope, err := parseEnvelope(record)
	if envelope == nil || err != nil {
		return nil
	}
	return listRandomIDs(header(envelope.WARCHeader))
}

// peekEnvelopeID reports whether the header that was just read starts a WAT record whose envelope
// has one of knownIDs.
func (r *Reader) peekEnvelopeID(fields header, knownIDs []string) bool {
	blockLength, err := strconv.Atoi(fields.getValue("Content-Length"))
	if err != nil || blockLength < 0 || blockLength > maxBlockBytes || !r.mayLookAhead() {
		return false
	}
	record := &Record{header: fields, block: r.peekBytes(blockLength), blockLength: int64(blockLength)}
	return slices.ContainsFunc(listEnvelopeIDs(record), func(recordID string) bool { return slices.Contains(knownIDs, recordID) })
}

// GetDamageRole returns the Role of the damage that was met last.
func (r *Reader) GetDamageRole() Role {
	return (&Record{header: r.authenticator.damaged}).GetDamageRole()
}

// GetDamageRole returns the Role of the record if it is not read.
func (r *Record) GetDamageRole() Role {
	switch r.getType() {
	case typeRequest:
		return RoleDamagedRequest
	case typeResponse, typeRevisit, typeResource, typeWarcinfo:
		return RoleDamage
	default:
		// A WAT record has the type metadata, and may describe a request.
		return RoleUnknownDamage
	}
}

// IsRequest reports whether the record has the type request.
func (r *Record) IsRequest() bool {
	return strings.EqualFold(r.header.getValue("WARC-Type"), typeRequest)
}

// CountUnauthenticated returns the number of records that were passed over since the
// last damage, because they may be part of a payload.
func (r *Reader) CountUnauthenticated() int { return r.unauthenticatedCount }

// GetUnauthenticatedOffset returns the offset of the first record that CountUnauthenticated includes.
func (r *Reader) GetUnauthenticatedOffset() int64 { return r.unauthenticatedOffset }

// SkipGap is called after io.EOF if the stream continues after bytes that are lost. The
// gap counts as damage. gapStart has as much of its start as is known, and is not verified.
// gapBytes is its length, or 0 if that is unknown.
func (r *Reader) SkipGap(gapStart []byte, gapBytes int) {
	r.payloadEndOffset -= int64(gapBytes) // Offsets omit the gap.
	// Otherwise the gap starts inside a record, and gapStart may be payload.
	if !r.isResynchronizing {
		r.authenticator.addDamagedHeader(gapStart)
		r.isResynchronizing, r.unauthenticatedCount = true, 0
	}
	r.source.err = nil
}

// SkipWholeRecords is SkipGap for a gap that is known to hold only whole records.
func (r *Reader) SkipWholeRecords(gapStart []byte) {
	r.authenticator.addDamagedHeader(gapStart)
	r.source.err = nil
}

// HasOnlyWholeRecords reports whether data is one or more records with intact framing.
func HasOnlyWholeRecords(data []byte) bool {
	records := NewReader(bytes.NewReader(data))
	_, err := records.ReadRecord()
	hasRecord := err == nil
	for err == nil {
		_, err = records.ReadRecord()
	}
	return hasRecord && errors.Is(err, io.EOF)
}
