package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxReadAheadBytes exceeds a page of a scan unless that has a large row. A larger page that
// arrives before the caller needs it is dropped, and requested again.
const maxReadAheadBytes = 3 << 20

// SizedRange is a range with an estimate of its uncompressed size on disk.
type SizedRange struct {
	Range
	ByteCount int64
}

// CutRange cuts rows for parallel scans: at the shard boundaries, and each large shard into
// up to maxRangesPerShard subranges of about equal size. The results are in order, and cover
// rows exactly once.
func (c *Client) CutRange(ctx context.Context, rows Range, maxRangesPerShard int) ([]SizedRange, error) {
	return c.CutRangeBySize(ctx, rows, routing.MinSubrangeBytes, maxRangesPerShard)
}

// CutRangeBySize is CutRange with minBytes, instead of 32 MiB, as the least size of a subrange.
func (c *Client) CutRangeBySize(
	ctx context.Context, rows Range, minBytes int64, maxRangesPerShard int,
) ([]SizedRange, error) {
	start, end, err := rows.getSpan()
	if err != nil {
		return nil, err
	}
	subranges, err := c.router.CutSpan(ctx, start, end, minBytes, maxRangesPerShard)
	ranges := make([]SizedRange, len(subranges))
	for index, subrange := range subranges {
		if ranges[index] = (SizedRange{rows, subrange.ByteCount}); index > 0 {
			boundary := decodeKey(subrange.Start, nil).Row
			ranges[index-1].End, ranges[index].Start, ranges[index].StartColumn = boundary, boundary, ""
		}
	}
	return ranges, convertError(err)
}

// RowPage is some consecutive whole rows, not yet decoded.
type RowPage struct{ rows rowcodec.Batch }

// Entry is a cell or a counter of a RowPage.
type Entry struct {
	Table, Row, Column []byte
	// Value is that of a cell.
	Value []byte
	// Sum is nil for a cell. For a counter it has no trailing zeros, and is not empty.
	Sum []int64
}

// GetKey returns a copy of the entry's key.
func (e *Entry) GetKey() Key {
	return Key{Table: string(e.Table), Row: string(e.Row), Column: string(e.Column)}
}

// All yields the entries by row, and in no defined order within a row. It allocates
// nothing for one: the Entry, its Table, Row and Sum are valid only until the next.
func (p RowPage) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		var entry Entry
		var sum rowcodec.Vector
		for rowKey, mutations := range p.rows.All() {
			tableLength := len(entry.Table)
			if tableLength == 0 {
				tableLength = bytes.IndexByte(rowKey, rowcodec.TableSeparator)
			}
			entry.Table, entry.Row = rowKey[:tableLength], rowKey[tableLength+1:]
			for mutation := range mutations.All() {
				entry.Column, entry.Value, entry.Sum = mutation.Column, mutation.Value, nil
				switch mutation.Operation {
				case rowcodec.OperationCopy:
					entry.Value = mutations.FindCopiedValue(mutation)
				case rowcodec.OperationAdd:
					sum = sum[:0].AddEncoded(mutation.Value)
					entry.Value, entry.Sum = nil, sum
				}
				if !yield(&entry) {
					return
				}
			}
		}
	}
}

// EntryKinds is a set of the kinds of an Entry.
type EntryKinds uint8

// The kinds of an Entry.
const (
	Cells EntryKinds = 1 << iota
	Counters
)

// ScanRowPages reads a large range at a fraction of the CPU time of Scan, and at a lower
// priority than other requests. It yields all columns but the reserved ones, whatever
// rows.Column, rows.StartColumn and rows.Limit are, and fails at a row that does not fit
// in a message. It ends after yielding an error.
func (s *Snapshot) ScanRowPages(ctx context.Context, rows Range, kinds EntryKinds) iter.Seq2[RowPage, error] {
	return func(yield func(RowPage, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		start, end, err := rows.getSpan()
		if err != nil {
			yield(RowPage{}, err)
			return
		}
		request := &pb.BulkScanRequest{Timestamp: uint64(s.Timestamp()), OmitsCells: kinds&Cells == 0, OmitsCounters: kinds&Counters == 0}
		// The store reads the next page while the caller decodes this one.
		requestPage := func(start []byte) (awaitPage func() (*pb.BulkScanResponse, error)) {
			if bytes.Compare(start, end) >= 0 {
				return nil
			}
			var response *pb.BulkScanResponse
			var err error
			var call sync.WaitGroup
			var isAwaited atomic.Bool
			call.Go(func() {
				if response, err = s.sendBulkScan(ctx, start, end, request); len(response.GetContent()) > maxReadAheadBytes && !isAwaited.Load() {
					response = nil
				}
			})
			return func() (*pb.BulkScanResponse, error) {
				isAwaited.Store(true)
				if call.Wait(); response == nil && err == nil {
					return s.sendBulkScan(ctx, start, end, request)
				}
				return response, err
			}
		}
		for awaitPage := requestPage(start); awaitPage != nil; {
			response, err := awaitPage()
			if err != nil {
				yield(RowPage{}, err)
				return
			}
			if awaitPage = requestPage(bytes.Clone(response.End)); !yield(RowPage{response.Content}, nil) {
				return
			}
		}
	}
}

// sendBulkScan returns a response that needs the argument, or has the first rows of [start, end).
func (s *Snapshot) sendBulkScan(ctx context.Context, start, end []byte, request *pb.BulkScanRequest) (*pb.BulkScanResponse, error) {
	response, _, err := s.router.CallFirstShard(ctx, start, end, &pb.Request{Body: &pb.Request_BulkScan{BulkScan: request}})
	if err == nil {
		err = checkToken(ctx, s.router, s.checkedToken)
	}
	if err != nil {
		return nil, convertError(err)
	}
	scan := response.BulkScan
	if !scan.NeedsArgument && (!bytes.Equal(scan.Start, start) || bytes.Compare(scan.End, start) <= 0 || bytes.Compare(scan.End, end) > 0) {
		return nil, fmt.Errorf("a scan of the rows [%.200q, %.200q) read [%.200q, %.200q)", start, end, scan.Start, scan.End)
	}
	return scan, nil
}
