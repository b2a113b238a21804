package initialload

import (
	"bytes"
	"context"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// A batch ends with the page at which its writes reach maxBatchBytes, if each page counts as
// pageOverheadBytes and urlCopyCount times its URL, beside its versions and links. A repeated batch
// must end at the same page, so a release that changes a constant cannot continue the load of another.
// For that reason URLs do not count in a load that began before cluster version 8.
const (
	maxBatchBytes     = 24 << 20
	pageOverheadBytes = 1 << 10
	urlCopyCount      = 3
)

// maxLoserBytes bounds the memory of the candidates of one cell.
const maxLoserBytes = 4 << 20

// DeriveViews imports the views of the next batch of pages at cursor. next is nil at the end of the range.
func (l *Load) DeriveViews(ctx context.Context, cursor Cursor) (next *Cursor, pageCount int, _ error) {
	timeline := l.cluster.GetTimeline()
	state, err := l.ranking.GetState(ctx)
	if err == nil && !cursor.Checkpoint.IsZero() {
		err = l.cluster.CheckToken(ctx, cursor.Checkpoint)
	}
	if err != nil {
		return nil, 0, err
	}
	isVersion8, err := l.IsVersion8(ctx)
	if err != nil {
		return nil, 0, err
	}
	var b batch
	var resumeRow string
	err = l.admin.ImportBatch(ctx, l.options.BackupID, cursor.getBatchNumber(), func(writer client.ReadWriter) (err error) {
		b = batch{writer: writer, isVersion8: isVersion8, deriver: indexer.NewDeriver(writer, l.metadata.GetDomains(), state.Phase.IsEnabled())}
		defer b.deriver.Flush()
		resumeRow, err = l.fillBatch(ctx, &b, client.Range{Table: schema.PageTable, Start: string(cursor.Start), End: string(cursor.End)})
		return err
	})
	if err == nil {
		cursor.Checkpoint, err = l.cluster.CheckpointCommits(ctx, timeline)
	}
	if err != nil {
		return nil, 0, err
	}
	if resumeRow == "" {
		return nil, b.pageCount, l.recordRange(ctx, cursor.RangeIndex)
	}
	cursor.Start, cursor.BatchCount = []byte(resumeRow), cursor.BatchCount+1
	return &cursor, b.pageCount, nil
}

// fillBatch returns the first of rows that b has no room for, or "".
func (l *Load) fillBatch(ctx context.Context, b *batch, rows client.Range) (resumeRow string, _ error) {
	for candidate, err := range l.admin.ScanCandidates(ctx, l.options.BackupID, rows) {
		if err != nil {
			return "", err
		}
		if candidate.Key == b.winner.Key {
			err = b.compareCandidate(candidate)
		} else if err = l.finishCell(ctx, b); err == nil && candidate.Row != b.winner.Row && b.isFull() {
			return candidate.Row, nil
		} else {
			b.winner = candidate
		}
		if err != nil {
			return "", err
		}
	}
	return "", l.finishCell(ctx, b)
}

// finishCell writes the winner of the current cell. If that is what a block has left of a reverted
// page, the complete version among the losers replaces it, if the load began at cluster version 8 or later.
func (l *Load) finishCell(ctx context.Context, b *batch) error {
	if b.isVersion8 && b.loserBytes > 0 && schema.MayPassRevocationOn(b.winner.Value) {
		search := schema.ErasedVersionSearch{URL: schema.GetRowURL(b.winner.Row), Winner: b.winner.Value}
		for value, err := range l.scanLosers(ctx, b) {
			if err == nil {
				_, err = search.AddLoser(value)
			}
			if err != nil {
				return fmt.Errorf("compare the versions of page %s: %w", search.URL, err)
			}
		}
		if search.Result != nil {
			b.winner.Value, b.winner.Timestamp = search.Result, admin.ImportTimestamp
		}
	}
	b.losers, b.loserBytes = nil, 0
	if err := b.replaceRevokedRecord(); err != nil {
		return err
	}
	return b.writeWinner()
}

// replaceRevokedRecord gives the winner of schema.NotModifiedColumn the restored time, if it is revoked.
func (b *batch) replaceRevokedRecord() error {
	if b.winner.Column == schema.RestoredRecordColumn {
		b.restoredRecord = b.winner
	}
	if b.winner.Column != schema.NotModifiedColumn || b.winner.Row != b.restoredRecord.Row {
		return nil
	}
	record, err := schema.DecodeNotModifiedRecord(schema.SelectRecordCell(b.winner, b.restoredRecord).Value)
	if err != nil {
		return fmt.Errorf("compare the not-modified records of page %s: %w", schema.GetRowURL(b.winner.Row), err)
	}
	if value := record.EncodeSeenTime(); !bytes.Equal(value, b.winner.Value) {
		b.winner.Value, b.winner.Timestamp = value, admin.ImportTimestamp
	}
	return nil
}

// scanLosers yields b.losers, or reads all candidates of the current cell again if that is incomplete.
func (l *Load) scanLosers(ctx context.Context, b *batch) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if b.loserBytes <= maxLoserBytes {
			for _, value := range b.losers {
				if !yield(value, nil) {
					return
				}
			}
			return
		}
		for candidate, err := range l.admin.ScanCandidates(ctx, l.options.BackupID, client.Range{Table: schema.PageTable, Start: b.winner.Row, End: b.winner.Row + "\x00"}) {
			if (err != nil || candidate.Key == b.winner.Key) && !yield(candidate.Value, err) {
				return
			}
		}
	}
}

// batch chooses the winners of consecutive cells, and derives their views.
type batch struct {
	writer  client.ReadWriter
	deriver indexer.Deriver
	// winner is the best candidate of the current cell so far. Unless it is the first, which the
	// store keeps, it has admin.ImportTimestamp.
	winner               client.Cell
	pageCount, byteCount int
	// isVersion8 reports that the load began at cluster version 8 or later.
	isVersion8 bool
	// losers has the other candidates of the current cell, while loserBytes is at most maxLoserBytes.
	losers     [][]byte
	loserBytes int
	// restoredRecord is the last winner of schema.RestoredRecordColumn.
	restoredRecord client.Cell
}

func (b *batch) isFull() bool { return b.byteCount+b.deriver.CountBytes() >= maxBatchBytes }

func (b *batch) compareCandidate(candidate client.Cell) error {
	url := schema.GetRowURL(candidate.Row)
	order, err := schema.CompareEncodedPages(url, candidate.Value, b.winner.Value)
	if err != nil {
		return fmt.Errorf("compare the versions of page %s: %w", url, err)
	}
	loser := candidate.Value
	if order > 0 {
		loser, b.winner.Value, b.winner.Timestamp = b.winner.Value, candidate.Value, admin.ImportTimestamp
	}
	if b.loserBytes += len(loser); b.loserBytes <= maxLoserBytes {
		b.losers = append(b.losers, loser)
	}
	return nil
}

func (b *batch) writeWinner() error {
	if b.isVersion8 {
		b.byteCount += urlCopyCount * len(b.winner.Row)
	}
	if b.byteCount += len(b.winner.Value) + pageOverheadBytes; b.winner.Timestamp == admin.ImportTimestamp {
		b.writer.Set(b.winner.Key, b.winner.Value)
	}
	if b.winner.Column != schema.SourceColumn {
		return nil
	}
	b.pageCount++
	if err := b.deriver.AddPage(b.winner); err != nil {
		return fmt.Errorf("index page %s: %w", schema.GetRowURL(b.winner.Row), err)
	}
	return nil
}
