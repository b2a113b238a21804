package input

import (
	"bytes"
	"encoding/gob"
	"io"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/crawl/internal/tempfile"
)

const (
	// maxQueuedBytes bounds what the pairing windows and indexes of all streams of a Budget keep in
	// memory. It exceeds one of each, so a single stream needs no file for its window.
	maxQueuedBytes = 64 << 20
	// spillFileBytes is the size at which the next file begins, so that the earlier one can be freed.
	spillFileBytes = 16 << 20
)

// queuedRecord is a Record in a pairing window.
type queuedRecord struct {
	// record has only exchange and isDiscarded if file is set.
	record        Record
	reservedBytes int64
	file          *spillFile
	content       *io.SectionReader
}

type spillFile struct {
	*os.File
	byteCount, recordCount int64
}

// recordSpill keeps the queued records of one stream: in memory as far as the budget allows, and
// otherwise in temporary files. The pairing is the same either way.
type recordSpill struct {
	budget        *semaphore.Weighted
	reservedBytes int64
	// files has those with records, and current.
	files   map[*spillFile]bool
	current *spillFile
}

func (s *recordSpill) storeRecord(record Record) (queuedRecord, error) {
	if record.Change == nil && record.Revisit == nil {
		return queuedRecord{record: record}, nil
	}
	if byteCount := int64(record.countBytes()); s.budget.TryAcquire(byteCount) {
		s.reservedBytes += byteCount
		return queuedRecord{record: record, reservedBytes: byteCount}, nil
	}
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(newDeferredResponse(record)); err != nil {
		return queuedRecord{}, wrapDeferralError(err)
	}
	if s.current == nil || s.current.byteCount >= spillFileBytes {
		file, err := tempfile.Create()
		if err != nil {
			return queuedRecord{}, wrapDeferralError(err)
		}
		s.current = &spillFile{File: file}
		s.files[s.current] = true
	}
	file, offset := s.current, s.current.byteCount
	file.byteCount, file.recordCount = offset+int64(encoded.Len()), file.recordCount+1
	_, err := file.WriteAt(encoded.Bytes(), offset)
	remainder := Record{exchange: record.exchange, isDiscarded: record.isDiscarded}
	return queuedRecord{record: remainder, file: file, content: io.NewSectionReader(file, offset, int64(encoded.Len()))}, wrapDeferralError(err)
}

// takeRecord frees the memory or the space of queued.
func (s *recordSpill) takeRecord(queued *queuedRecord) (Record, error) {
	s.budget.Release(queued.reservedBytes)
	s.reservedBytes -= queued.reservedBytes
	file := queued.file
	if file == nil {
		return queued.record, nil
	}
	record, err := decodeResponse(gob.NewDecoder(queued.content))
	record.exchange, record.isDiscarded = queued.record.exchange, queued.record.isDiscarded
	if file.recordCount--; file.recordCount == 0 && file == s.current {
		file.byteCount = 0
	} else if file.recordCount == 0 {
		_ = file.Close() // The content is not needed.
		delete(s.files, file)
	}
	return record, wrapDeferralError(err)
}

func (s *recordSpill) releaseAll() {
	s.budget.Release(s.reservedBytes)
	for file := range s.files {
		_ = file.Close() // The content is not needed.
	}
}
