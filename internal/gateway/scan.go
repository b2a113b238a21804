package gateway

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// maxScanPageBytes is the size of escaped text after which a page takes no further entry.
const maxScanPageBytes = 8 << 20

// scanCursorHeaderBytes is the size of the entry count and the column length in a cursor.
const scanCursorHeaderBytes = 4 + 1

// scanQuery asks for one page of raw entries.
type scanQuery struct {
	kind    string
	rows    client.Range
	limit   int
	options api.ReadOptions
	// cursorSnapshot is zero for the first page, and for kinds without a snapshot.
	cursorSnapshot client.Token
	// identity binds a cursor to the kind and the range.
	identity string
	// skipCount is the number of entries of rows.Start and rows.StartColumn that earlier pages had.
	skipCount int
}

func (s *queryService) handleScan(ctx context.Context, incoming *request) (any, error) {
	query, err := incoming.getScanQuery()
	if err != nil {
		return nil, err
	}
	response, err := s.readScanPage(ctx, query)
	if errors.Is(err, client.ErrInvalidKey) {
		return nil, newInvalidRequestError("parameter table: %v", err)
	}
	return response, err
}

func (s *queryService) readScanPage(ctx context.Context, query scanQuery) (*api.ScanResponse, error) {
	switch query.kind {
	case api.ScanLocks:
		return fillScanPage(query, api.Snapshot{}, s.cluster.ScanLocks(ctx, query.rows), func(lock client.Lock) (client.Key, api.ScanEntry) {
			return lock.Key, api.ScanEntry{Timestamp: lock.StartTimestamp, Operation: lock.Operation, Primary: lock.Primary.Table + ":" + escapeBytes(lock.Primary.Row)}
		})
	case api.ScanNotifications:
		return fillScanPage(query, api.Snapshot{}, s.cluster.ScanNotifications(ctx, query.rows), func(n client.Notification) (client.Key, api.ScanEntry) {
			return n.Key, api.ScanEntry{Timestamp: n.Timestamp, Observer: escapeBytes(n.Observer), State: n.State, Cause: n.Cause}
		})
	}
	s.pinCursor(query.cursorSnapshot)
	var response *api.ScanResponse
	err := s.runInOneTimeline(ctx, func(marks *watermarks) error {
		snapshot, err := s.openSnapshot(ctx, marks, query.options)
		if err == nil {
			response, err = s.scanSnapshot(ctx, snapshot, query)
		}
		return err
	})
	return response, err
}

func (s *queryService) scanSnapshot(
	ctx context.Context, snapshot *client.Snapshot, query scanQuery,
) (*api.ScanResponse, error) {
	if query.kind == api.ScanCounters {
		return fillScanPage(query, s.describeSnapshot(snapshot.Token()), snapshot.ScanCounters(ctx, query.rows), func(counter client.Counter) (client.Key, api.ScanEntry) {
			return counter.Key, api.ScanEntry{Sums: counter.Values}
		})
	}
	return fillScanPage(query, s.describeSnapshot(snapshot.Token()), snapshot.Scan(ctx, query.rows), func(cell client.Cell) (client.Key, api.ScanEntry) {
		return cell.Key, api.ScanEntry{Timestamp: cell.Timestamp, Value: new(escapeBytes(string(cell.Value)))}
	})
}

// fillScanPage returns the first results of scan. Its cursor has the last row and column,
// and the number of their entries so far.
func fillScanPage[Result any](query scanQuery, snapshot api.Snapshot, scan iter.Seq2[Result, error], convert func(Result) (client.Key, api.ScanEntry)) (*api.ScanResponse, error) {
	response := &api.ScanResponse{Snapshot: snapshot.Token, IndexID: snapshot.IndexID, Entries: []api.ScanEntry{}}
	row, column, columnEntryCount, byteCount := query.rows.Start, query.rows.StartColumn, 0, 0
	for result, err := range scan {
		if err != nil {
			return nil, err
		}
		if len(response.Entries) == query.limit || byteCount >= maxScanPageBytes {
			header := append(binary.BigEndian.AppendUint32(nil, uint32(columnEntryCount)), byte(len(column)))
			response.NextCursor = encodeCursor(query.kind, query.identity, snapshot, string(header)+column+row)
			break
		}
		key, entry := convert(result)
		if key.Row != row || key.Column != column {
			row, column, columnEntryCount = key.Row, key.Column, 0
		}
		if columnEntryCount++; row == query.rows.Start && column == query.rows.StartColumn && columnEntryCount <= query.skipCount {
			continue
		}
		entry.Row, entry.Column = escapeBytes(key.Row), escapeBytes(key.Column)
		if byteCount += len(entry.Row); entry.Value != nil {
			byteCount += len(*entry.Value)
		}
		response.Entries = append(response.Entries, entry)
	}
	return response, nil
}

func (r *request) getScanQuery() (query scanQuery, err error) {
	kind, kindError := r.getChoice("kind", api.ListScanKinds())
	rows, rangeError := r.getScanRange()
	limit, limitError := r.getInteger("limit", api.DefaultListLimit, 1, api.MaxListLimit)
	options, optionsError := r.getReadOptions()
	if err := cmp.Or(kindError, rangeError, limitError, optionsError); err != nil {
		return query, err
	}
	query = scanQuery{kind: cmp.Or(kind, api.ScanCells), rows: rows, limit: int(limit), options: options}
	query.identity = fmt.Sprintf("table %s in [%q, %q), column %q", rows.Table, rows.Start, rows.End, rows.Column)
	if (kind == api.ScanLocks || kind == api.ScanNotifications) && options != (api.ReadOptions{}) {
		return query, newInvalidRequestError("%s are listed as they are now, so no snapshot can be selected", kind)
	}
	if cursor := r.parameters.Get("cursor"); cursor != "" {
		snapshot, position, err := r.acceptCursor(cursor, query.kind, query.identity)
		if err != nil || len(position) < scanCursorHeaderBytes || len(position) < scanCursorHeaderBytes+int(position[scanCursorHeaderBytes-1]) {
			return query, cmp.Or(err, newInvalidRequestError("parameter cursor is too short"))
		}
		query.cursorSnapshot, query.options = snapshot, api.ReadOptions{Exact: snapshot}
		query.skipCount = int(binary.BigEndian.Uint32([]byte(position)))
		rowOffset := scanCursorHeaderBytes + int(position[scanCursorHeaderBytes-1])
		query.rows.StartColumn, query.rows.Start = position[scanCursorHeaderBytes:rowOffset], position[rowOffset:]
	}
	query.rows.Limit = query.skipCount + query.limit + 1
	return query, nil
}

func (r *request) getScanRange() (client.Range, error) {
	table, tableError := r.getRequired("table")
	start, startError := r.getBytes("start")
	end, endError := r.getBytes("end")
	prefix, prefixError := r.getBytes("prefix")
	column, columnError := r.getBytes("column")
	rows := client.Range{Table: table, Start: start, End: end}
	if prefix != "" {
		if rows = client.NewPrefixRange(table, prefix); start != "" || end != "" {
			return rows, newInvalidRequestError("parameter prefix excludes start and end")
		}
	}
	rows.Column, rows.IncludesReserved = column, true
	return rows, cmp.Or(tableError, startError, endError, prefixError, columnError)
}
