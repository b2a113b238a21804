package input

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/warc"
)

const (
	readBufferBytes = 128 << 10
	// maxMemberPaddingBytes is less than a compressed WARC header. More zeros between two members
	// can have overwritten one, so that the second member is payload.
	maxMemberPaddingBytes = 32
)

var errTruncatedRecord = crawl.NewRejection(crawl.ReasonTruncatedInput, "input ends before the end of the record")

// converter is shared by all streams, so that its bound on decoded bodies holds for
// the process.
var converter = warc.NewConverter()

var readBufferPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}

func acquireReadBuffer(reader io.Reader) *bufio.Reader {
	buffered, _ := readBufferPool.Get().(*bufio.Reader)
	buffered.Reset(reader)
	return buffered
}

func releaseReadBuffer(buffered *bufio.Reader) {
	buffered.Reset(nil)
	readBufferPool.Put(buffered)
}

// streamReader repeats the first error of reader, as a readError. bufio.Reader reports
// an error only once, so one met while detecting the format would otherwise be lost.
type streamReader struct {
	reader io.Reader
	// beforeRead can fail a read.
	beforeRead func() error
	onProgress func(offset int64)
	offset     int64
	err        error
}

func (r *streamReader) Read(buffer []byte) (byteCount int, err error) {
	if r.err == nil {
		r.err = r.beforeRead()
	}
	if r.err == nil {
		byteCount, r.err = r.reader.Read(buffer)
		r.offset += int64(byteCount)
		r.onProgress(r.offset)
	}
	return byteCount, markReadError(r.err)
}

// splitter adds a task to a pipeline for each record of one input or archive entry.
//
// Its split methods return a readError, the error of ctx, or a fault of the content
// after which nothing more can be read. reportFault turns the last into a rejection.
type splitter struct {
	pipeline *pipeline
	// entryNames locates an entry, from the outermost archive on.
	entryNames []string
	// onProgress receives the offsets in the input up to which it is consumed.
	onProgress func(offset int64)
	format     recordFormat
	// recordCount counts the lines or WARC records so far, with one for each run of
	// damaged members. offset is that of the next WARC record.
	recordCount, offset int64
	// hasObjectLine reports that the input has proved to be JSON Lines. That format is also the
	// default for bytes that match no other.
	hasObjectLine bool
	// records is nil until the input proves to be WARC.
	records *warc.Reader
	// damage is nil unless records is looking for the end of a damaged range.
	damage *warcDamage
	// members is nil unless the input is compressed.
	members *memberReader
}

// splitStream adds a task to pipeline for each record of reader.
func splitStream(ctx context.Context, reader io.Reader, pipeline *pipeline, onConsumed func(byteCount int64)) error {
	var consumedBytes int64
	root := &splitter{pipeline: pipeline, onProgress: func(offset int64) {
		if onConsumed != nil && offset > consumedBytes {
			onConsumed(offset - consumedBytes)
			consumedBytes = offset
		}
	}}
	err := root.reportFault(ctx, root.splitInput(ctx, reader))
	if failure, ok := errors.AsType[readError](err); ok {
		err = failure.cause
	}
	return cmp.Or(pipeline.dispatchBatch(ctx), err)
}

// reportFault adds a rejection if err is a fault of the content, and otherwise returns err.
func (s *splitter) reportFault(ctx context.Context, err error) error {
	switch {
	case errors.Is(err, errRestIsNotRead):
		return nil
	case err == nil || isReadError(err) || ctx.Err() != nil:
		return err
	case crawl.IsRejection(err):
	case errors.Is(err, io.ErrUnexpectedEOF):
		err = errTruncatedRecord
	default:
		err = crawl.NewRejection(crawl.ReasonInvalidCompression, "compressed data is not read: %w", err)
	}
	s.recordCount++
	switch {
	case s.format == formatWARC:
		return s.addDamage(ctx, s.getPosition(), err, warc.RoleLongDamage)
	case !s.hasObjectLine || errors.Is(err, jsonl.ErrWARCRecord):
		return s.addDamage(ctx, s.getPosition(), err, warc.RoleUnreadInput)
	}
	return s.addRejection(ctx, s.getPosition(), err)
}

// getPosition returns the position of the record that was counted last.
func (s *splitter) getPosition() Position {
	if s.format == formatWARC {
		return Position{RecordNumber: s.recordCount, Offset: s.offset}
	}
	return Position{Line: s.recordCount}
}

// addTask queues parse, which holds byteCount bytes of input.
func (s *splitter) addTask(ctx context.Context, byteCount int, parse task) error {
	if len(s.entryNames) == 0 {
		return s.pipeline.addTask(ctx, byteCount, parse)
	}
	return s.pipeline.addTask(ctx, byteCount, func(now time.Time) Record {
		record := parse(now)
		if record.Err != nil {
			record.Err = crawl.NewRejection(crawl.GetReason(record.Err), "in %.200q: %w", strings.Join(s.entryNames, "/"), record.Err)
		}
		return record
	})
}

// addRejection queues a record that is already known to be invalid.
func (s *splitter) addRejection(ctx context.Context, position Position, err error) error {
	return s.addTask(ctx, 0, func(time.Time) Record { return Record{Position: position, Err: err} })
}

func (s *splitter) splitInput(ctx context.Context, reader io.Reader) error {
	file, err := findUnreadSection(reader)
	if err != nil {
		return readError{err}
	}
	// Any read of a stream may block, so the pending records are dispatched before each.
	stream := acquireReadBuffer(&streamReader{reader: reader, beforeRead: func() error { return s.pipeline.dispatchBatch(ctx) }, onProgress: s.onProgress})
	defer releaseReadBuffer(stream)
	var input source = fileSource{file: file, beforeRead: ctx.Err, onRelease: s.onProgress}
	if file == nil {
		spooled := &spool{stream: stream, isInflated: len(s.entryNames) > 0}
		defer spooled.closeFile()
		input = spooled
	}
	format, isCompressed := detectCodec(stream)
	isArchive := !isCompressed && hasPrefix(stream, zipMagic) && len(s.entryNames) < maxArchiveDepth
	if isCompressed || isArchive {
		if err := s.pipeline.reserveRecord(crawl.MaxRecordBytes); err != nil {
			return err
		}
	}
	if isCompressed {
		s.members = newMemberReader(input, format)
		err = s.splitMembers(ctx)
	} else if isArchive {
		return s.splitArchive(ctx, input)
	} else {
		err = s.splitContent(ctx, stream)
	}
	if errors.Is(err, warc.ErrCannotResume) {
		err = nil
	}
	if err != nil && !isReadError(err) {
		return err
	}
	return cmp.Or(s.reportWARCDamage(ctx, true), err)
}

// splitMembers adds the records of each run of intact members, and a rejection for what
// lies between two runs.
func (s *splitter) splitMembers(ctx context.Context) error {
	stream := acquireReadBuffer(s.members)
	defer releaseReadBuffer(stream)
	for {
		if err := s.splitContent(ctx, stream); err != nil {
			return err
		}
		damage, err := s.members.skipDamage()
		if damage == nil {
			return err
		}
		stream.Reset(s.members)
		if s.format == formatUnknown {
			s.format = guessFormat(damage.content)
			s.hasObjectLine = s.format == formatJSONLines
		}
		if s.format == formatWARC {
			err = s.skipWARCMembers(ctx, stream, damage)
		} else {
			err = s.skipLineMembers(ctx, damage)
		}
		if err != nil {
			return err
		}
	}
}

// skipLineMembers handles damage in JSON Lines, or in input of unknown format. No line can
// show that it is the crawler's own, so only the extent of the damage can.
func (s *splitter) skipLineMembers(ctx context.Context, damage *memberDamage) error {
	if damage.isAtEnd || damage.hasKnownExtent && s.format == formatJSONLines {
		return s.reportFault(ctx, damage.newRejection(damage.isAtEnd))
	}
	rejection := extendRejection(damage.newRejection(true),
		fmt.Sprintf("byte %d starts intact %s data, but that may be part of a crawled page", damage.endOffset, damage.codecName))
	return cmp.Or(s.reportFault(ctx, rejection), errRestIsNotRead)
}

func (s *splitter) skipWARCMembers(ctx context.Context, stream io.Reader, damage *memberDamage) error {
	s.startWARCReader(stream)
	if s.damage == nil && damage.isPadding && (damage.endOffset-damage.startOffset <= maxMemberPaddingBytes || s.pipeline.overrides.IgnoresDigests) {
		s.records.SkipWholeRecords(nil)
		return nil
	}
	// A cut member whose decoder has run on into appended ones contains their magic.
	hasWholeContent := damage.hasKnownExtent && len(damage.content) < maxBufferedBytes && !bytes.Contains(damage.content, []byte(s.members.codec.magic))
	if s.damage == nil && (hasWholeContent && warc.HasOnlyWholeRecords(damage.content) || damage.endsInHeader) {
		s.records.SkipWholeRecords(damage.content)
		s.recordCount++
		role := extendRole(s.records.GetDamageRole(), !isOneWARCRecord(damage.content))
		return s.addDamage(ctx, s.getPosition(), damage.newRejection(damage.isAtEnd), role)
	}
	gapBytes := 0
	if hasWholeContent {
		gapBytes = len(damage.content)
	}
	s.records.SkipGap(damage.content, gapBytes)
	switch {
	case s.damage == nil:
		s.damage = &warcDamage{offset: s.offset, members: damage, role: s.records.GetDamageRole()}
	case s.damage.members != nil:
		s.damage.members.endOffset = damage.endOffset
	case errors.Is(s.damage.framingErr, io.ErrUnexpectedEOF):
		s.damage.members = damage // The record continues in the damaged member.
	}
	if s.records.CountUnauthenticated() == 0 && !damage.isAtEnd {
		s.damage.intactOffset = damage.endOffset
	}
	return nil
}

// splitContent adds the records of decompressed input.
func (s *splitter) splitContent(ctx context.Context, stream *bufio.Reader) (err error) {
	var records io.Reader = stream
	if s.format == formatUnknown {
		// An empty stream has no format.
		if _, err = stream.Peek(1); err == nil {
			s.format, records, err = detectFormat(stream)
		}
	}
	if err == nil && s.format == formatWARC {
		err = s.splitWARC(ctx, records)
	} else if err == nil {
		err = s.splitLines(ctx, records)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// startWARCReader keeps the reader of an earlier run of members, which knows the crawler's IDs.
func (s *splitter) startWARCReader(stream io.Reader) {
	if s.records == nil {
		s.records = warc.NewReader(stream)
		s.records.HasTrustedFraming, s.records.IgnoresDigests = s.pipeline.hasTrustedFraming, s.pipeline.overrides.IgnoresDigests
		s.records.LacksChecksum = s.members == nil && len(s.entryNames) == 0 && !s.pipeline.hasTrustedFraming
		if s.members != nil {
			s.records.IsCompressed, s.records.IsPreviousMember = true, s.members.isPreviousMember
		}
	}
}

func (s *splitter) splitWARC(ctx context.Context, stream io.Reader) error {
	if err := s.pipeline.reserveRecord(crawl.MaxRecordBytes); err != nil {
		return err
	}
	s.startWARCReader(stream)
	for {
		record, err := s.records.ReadRecord()
		_, s.offset = s.records.GetPosition()
		switch {
		case err == nil:
			if err = s.reportWARCDamage(ctx, false); err == nil {
				err = s.addWARCRecord(ctx, record)
			}
			if err != nil {
				return err
			}
		case !crawl.IsRejection(err) && !errors.Is(err, io.ErrUnexpectedEOF):
			return err
		case errors.Is(err, warc.ErrKnownExtent):
			if err := s.reportWARCDamage(ctx, false); err != nil {
				return err
			}
			s.recordCount++
			if err := s.addDamage(ctx, s.getPosition(), err, s.records.GetDamageRole()); err != nil {
				return err
			}
		case s.damage == nil:
			s.damage = &warcDamage{offset: s.offset, framingErr: err, role: s.records.GetDamageRole()}
		}
	}
}

func (s *splitter) addWARCRecord(ctx context.Context, record *warc.Record) error {
	s.recordCount++
	position := s.getPosition()
	if s.members != nil && s.members.codec.lacksChecksum() && record.HasWrongDigest() {
		return s.addDamage(ctx, position, crawl.NewRejection(crawl.ReasonInvalidCompression,
			"record does not match its digest, and the %s data has no checksum; --ignore-digests accepts it", s.members.codec.name), record.GetDamageRole())
	}
	if s.pipeline.visitWARC != nil {
		s.pipeline.visitWARC(record)
	}
	return s.addTask(ctx, record.CountBytes(), func(now time.Time) Record {
		result, err := converter.ConvertRecord(record, now)
		parsed := Record{
			Position: position, Change: result.Change, SkipReason: result.SkipReason, Err: err, LinkStats: result.LinkStats,
			exchange: result.Exchange,
		}
		if result.SkipReason == warc.SkipUnresolvedRevisit {
			parsed.Revisit = record
		}
		if mayExceedLineLimit(parsed.Change) {
			parsed.AppendOriginal = record.AppendTo
		}
		return parsed
	})
}

// noteFirstLine sets s.hasObjectLine if line starts an object.
func (s *splitter) noteFirstLine(line []byte) {
	s.hasObjectLine = bytes.HasPrefix(bytes.TrimSpace(line), []byte("{"))
	// A later entry of an archive may be WARC.
	if shared := s.pipeline.sharedRequests; s.hasObjectLine && shared != nil && len(s.entryNames) == 0 {
		shared.OnComplete()
	}
}

func (s *splitter) splitLines(ctx context.Context, stream io.Reader) error {
	earlierCount := s.recordCount
	lines := jsonl.NewLineReader(stream)
	lines.ReserveRecord = s.pipeline.reserveRecord
	for {
		line, err := lines.ReadLine()
		s.recordCount = earlierCount + lines.GetLineNumber()
		position := s.getPosition()
		if err == nil && !s.hasObjectLine {
			s.noteFirstLine(line)
		}
		if err == nil && !s.hasObjectLine {
			_, _, rejection := jsonl.ParseLine(line, s.pipeline.now())
			err = s.addDamage(ctx, position, rejection, warc.RoleUnreadInput)
		} else if err == nil {
			if s.pipeline.handleInline == nil {
				line = bytes.Clone(line)
			}
			err = s.addTask(ctx, len(line), func(now time.Time) Record {
				if s.pipeline.keepsLines && line[0] == '{' {
					return Record{Position: position, Line: line}
				}
				change, stats, err := jsonl.ParseBoundedLine(line, now, s.pipeline.MaxLinkBytes)
				if errors.Is(err, jsonl.ErrExpandedLine) {
					return Record{Position: position, Line: line}
				} else if err != nil {
					return Record{Position: position, Err: err}
				}
				parsed := Record{Position: position, Change: &change, LinkStats: stats}
				if mayExceedLineLimit(parsed.Change) {
					parsed.AppendOriginal = func(buffer []byte) []byte { return append(buffer, line...) }
				}
				return parsed
			})
		} else if crawl.IsRejection(err) && !errors.Is(err, jsonl.ErrWARCRecord) {
			err = s.addRejection(ctx, position, err)
		}
		if err != nil {
			s.recordCount--
			return err
		}
	}
}
