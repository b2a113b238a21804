package linkindex

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/indexwait"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// A revert treats the not-modified record of a page like its source version, and independently of it.
// Below cluster version 8 it leaves the record unchanged.

// recordCandidateBytes is what a record counts towards revertStepBytes, apart from its row.
const recordCandidateBytes = 512

// StoredNotModifiedRecord is the result of SelectNotModifiedRecord for a row of a backup.
type StoredNotModifiedRecord struct {
	Row   []byte `json:"row"`
	Value []byte `json:"value"`
}

// SelectNotModifiedRecord returns the record of a page, given the values of NotModifiedColumn and
// RestoredRecordColumn in its row. An absent one is nil.
func SelectNotModifiedRecord(latest, restored []byte) []byte {
	return schema.SelectRecordCell(client.Cell{Value: latest, Exists: latest != nil}, client.Cell{Value: restored, Exists: restored != nil}).Value
}

// scanRecordCells yields the result of schema.SelectRecordCell for each of rows that has a not-modified record.
func scanRecordCells(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[client.Cell, error] {
	return func(yield func(client.Cell, error) bool) {
		latestRows, restoredRows := rows, rows
		latestRows.Column, restoredRows.Column = NotModifiedColumn, RestoredRecordColumn
		readRestored, stop := iter.Pull2(reader.Scan(ctx, restoredRows))
		defer stop()
		restored, restoredErr, _ := readRestored()
		for cell, err := range reader.Scan(ctx, latestRows) {
			for restored.Exists && restored.Row < cell.Row {
				restored, restoredErr, _ = readRestored()
			}
			if restored.Row == cell.Row {
				cell = schema.SelectRecordCell(cell, restored)
			}
			if err = cmp.Or(err, restoredErr); !yield(cell, err) || err != nil {
				return
			}
		}
	}
}

// addRecordCandidate needs no values if s.earlier is set.
func (s *revertStep) addRecordCandidate(row string, earlierValue, startValue []byte) {
	if s.earlier != nil || !bytes.Equal(earlierValue, startValue) {
		s.byteCount += len(row) + recordCandidateBytes
		s.candidates = append(s.candidates, revertCandidate{row: row, isNotModifiedRecord: true, earlierValue: earlierValue, startValue: bytes.Clone(startValue)})
	}
}

// addStoredRecords compares s.NotModifiedRecords with those of rows, up to s.nextRow. If too many
// differ, it ends the step earlier.
func (s *revertStep) addStoredRecords(ctx context.Context, rows client.Range) error {
	records := s.NotModifiedRecords
	for index, record := range records {
		if string(record.Row) < rows.Start || string(record.Row) >= rows.End || (index > 0 && string(record.Row) <= string(records[index-1].Row)) || len(record.Value) == 0 {
			return fmt.Errorf("%w: the not-modified record of row %.120q has no value, or is out of order or outside [%.120q, %.120q)", ErrInvalidRevert, string(record.Row), rows.Start, rows.End)
		}
	}
	// addRecord returns false once the step is full.
	addRecord := func(row string, earlierValue, startValue []byte) bool {
		if s.byteCount >= revertStepBytes {
			s.nextRow = row
			s.candidates = slices.DeleteFunc(s.candidates, func(candidate revertCandidate) bool { return candidate.row >= row })
			return false
		}
		s.addRecordCandidate(row, earlierValue, startValue)
		return true
	}
	// addAbsentRecords adds those before row, of which the cluster has no cell.
	addAbsentRecords := func(row string) bool {
		for ; len(records) > 0 && string(records[0].Row) < row; records = records[1:] {
			if !addRecord(string(records[0].Row), records[0].Value, nil) {
				return false
			}
		}
		return true
	}
	rows.End, s.byteCount = s.nextRow, 0
	for cell, err := range scanRecordCells(ctx, s.Start, rows) {
		if err != nil || !addAbsentRecords(cell.Row) {
			return err
		}
		var earlierValue []byte
		if len(records) > 0 && string(records[0].Row) == cell.Row {
			earlierValue, records = records[0].Value, records[1:]
		}
		if !addRecord(cell.Row, earlierValue, cell.Value) {
			return nil
		}
	}
	addAbsentRecords(s.nextRow)
	return nil
}

// decodeOptionalRecord returns a record that loses to all others for an empty value.
func decodeOptionalRecord(value []byte) (schema.NotModifiedRecord, error) {
	if len(value) == 0 {
		return schema.NotModifiedRecord{Rank: schema.NeverSeen, SeenAt: schema.NeverSeen}, nil
	}
	return schema.DecodeNotModifiedRecord(value)
}

// buildRecord returns the record that replaces c.startValue, if that needs a change. It revokes no
// time after startTime: correct records would lose until then, and their pages would expire.
func (c *revertCandidate) buildRecord(startTime time.Time) (_ schema.NotModifiedRecord, needsChange bool, _ error) {
	record, err := decodeOptionalRecord(c.earlierValue)
	if err != nil {
		return record, false, fmt.Errorf("%w: earlier not-modified record of page %s: %w", ErrInvalidRevert, c.URL, err)
	}
	revoked, err := decodeOptionalRecord(c.startValue)
	if err != nil {
		return record, false, c.newMalformedStartError(err)
	}
	if record.Rank > revoked.Rank {
		return record, true, nil
	}
	record.Rank = max(record.Rank, getNextMicrosecond(time.Unix(0, min(revoked.Rank, startTime.UnixNano()))).UnixNano())
	return record, record.SeenAt != revoked.SeenAt, nil
}

// readRecordValues does nothing if the candidates have their values already.
func (s *revertStep) readRecordValues(ctx context.Context, batch []revertCandidate) error {
	if s.earlier == nil {
		return nil
	}
	keys := listCandidateKeys(batch)
	earlierCells, earlierErr := schema.ReadRecordCells(ctx, s.earlier, keys)
	startCells, startErr := schema.ReadRecordCells(ctx, s.Start, keys)
	if err := cmp.Or(earlierErr, startErr); err != nil {
		return err
	}
	for index := range batch {
		batch[index].earlierValue, batch[index].startValue = earlierCells[index].Value, startCells[index].Value
	}
	return nil
}

// revertRecords is revertBatch for not-modified records. They leave nothing to index, so it returns no
// timestamp. Only the record of a live page or a redirect gets an action.
func (s *revertStep) revertRecords(ctx context.Context, batch []revertCandidate) error {
	if err := s.readRecordValues(ctx, batch); err != nil {
		return err
	}
	var changed []*revertCandidate
	var records []schema.NotModifiedRecord
	var recordKeys, pageKeys []client.Key
	for index := range batch {
		candidate := &batch[index]
		if record, needsChange, err := candidate.buildRecord(s.getStartTime()); err != nil {
			return err
		} else if needsChange {
			changed, records, recordKeys = append(changed, candidate), append(records, record), append(recordKeys, candidate.getKey())
			pageKeys = append(pageKeys, client.Key{Table: PageTable, Row: candidate.row, Column: SourceColumn})
		}
	}
	if len(changed) == 0 {
		return nil
	}
	pages, err := s.Start.BatchGetPrefixes(ctx, pageKeys, schema.FixedHeaderBytes)
	if err != nil {
		return err
	}
	writeRecords := func(transaction client.ReadWriter) error {
		if err := s.checkAttempt(transaction); err != nil {
			return err
		}
		cells, err := transaction.BatchGet(ctx, recordKeys)
		if err != nil {
			return err
		}
		writer, err := newRecordWriter(ctx, transaction, cells)
		if err != nil {
			return err
		}
		for index, key := range recordKeys {
			cell := writer.getRecordCell(key.Row)
			stored, err := decodeOptionalRecord(cell.Value)
			if err != nil {
				return &MalformedRowError{Key: cell.Key, Cause: err}
			}
			revoked, err := decodeOptionalRecord(changed[index].startValue)
			if err != nil {
				return changed[index].newMalformedStartError(err)
			}
			action := RevertRestored
			// A crawl's record below the revoked one has followed an earlier attempt, whose getStartTime may have been less.
			followsRevert := !stored.HasRevocation() && stored.Rank < revoked.Rank
			// The revoked record has the greater rank if it is dated after the start.
			isReplaced := (stored.Rank < records[index].Rank && !followsRevert) || cell.Timestamp <= s.Start.Timestamp()
			isReplaced = isReplaced && !exceedsCommitLimit(cell, s.CommittedThrough)
			if isReplaced && !s.IsDryRun {
				writer.restoreRecord(key.Row, records[index])
			} else if !isReplaced && stored != records[index] {
				action = RevertKept
			}
			if schema.GetKind(pages[index].Value) > crawl.KindDeleted {
				changed[index].Action = action
			}
		}
		return writer.rewriteIndexedVersions(limitBatchRead(ctx, batch))
	}
	return indexwait.RetryWhileTooOld(ctx, func() error {
		_, err := s.index.cluster.Update(ctx, writeRecords)
		return err
	})
}
