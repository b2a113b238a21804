package linkindex

import (
	"bytes"
	"context"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// largePageBytes is the size, stored or decoded, from which a page needs a reservation.
const largePageBytes = 1 << 20

// assumedPageBytes is the first reservation for a dropped value. A larger page is then read once
// more, with a reservation of its size.
const assumedPageBytes = 2 * largePageBytes

// PageReserver waits until there is memory for a page of pageBytes. The caller calls release once
// the page has been handled, and before its next reservation.
type PageReserver func(ctx context.Context, pageBytes int64) (release func(), err error)

type pageReserverKey struct{}

// WithPageReserver returns a context in which PageScan and each ChangePart call reserve before
// they decode a page of 1 MiB or more. They do not hold such a page while they wait.
func WithPageReserver(ctx context.Context, reserve PageReserver) context.Context {
	return context.WithValue(ctx, pageReserverKey{}, reserve)
}

// dropLargeValues sets each large value to nil. It then copies the others, which would retain the
// response that they share with it.
func dropLargeValues(cells []client.Cell) []client.Cell {
	isLarge := func(cell client.Cell) bool { return len(cell.Value) >= largePageBytes }
	if slices.ContainsFunc(cells, isLarge) {
		for index, cell := range cells {
			if cells[index].Value = nil; !isLarge(cell) {
				cells[index].Value = bytes.Clone(cell.Value)
			}
		}
	}
	return cells
}

// visitWithReservation passes indexed, a cell of snapshot from dropLargeValues, to visit with its value.
func visitWithReservation(ctx context.Context, snapshot *client.Snapshot, indexed client.Cell, visit func(client.Cell) error) error {
	reserve, hasReserver := ctx.Value(pageReserverKey{}).(PageReserver)
	isDropped, pageBytes := indexed.Exists && indexed.Value == nil, int64(0)
	if hasReserver && isDropped {
		pageBytes = assumedPageBytes
	} else if hasReserver {
		pageBytes = measureLargePage(indexed)
	}
	// visitIfReserved raises pageBytes instead of calling visit if the page is larger.
	visitIfReserved := func() (isVisited bool, err error) {
		if pageBytes >= largePageBytes {
			release, err := reserve(ctx, pageBytes)
			if err != nil {
				return false, err
			}
			defer release()
		}
		if !isDropped {
			return true, visit(indexed)
		}
		stored, err := snapshot.Get(ctx, indexed.Key)
		if err != nil {
			return false, err
		}
		if hasReserver {
			if actualBytes := max(int64(len(stored.Value)), measureLargePage(stored)); actualBytes > pageBytes {
				pageBytes = actualBytes
				return false, nil
			}
		}
		return true, visit(stored)
	}
	for {
		if isVisited, err := visitIfReserved(); isVisited || err != nil {
			return err
		}
	}
}

// measureLargePage returns the decoded size of the links of indexed, or zero if they are too few to
// reach largePageBytes. Links share prefixes, so a small value can be a large page.
func measureLargePage(indexed client.Cell) (byteCount int64) {
	var decoder schema.PageDecoder
	// The decoding of the page reports a malformed cell.
	if decoder.ReadHeader("", indexed.Value) != nil || len(indexed.Value)+decoder.LinkCount*crawl.MaxURLBytes < largePageBytes {
		return 0
	}
	url, _ := schema.DecodeURLKey(indexed.Row)
	for _ = decoder.ReadHeader(url, indexed.Value); decoder.ReadLink(); {
		byteCount += int64(len(decoder.Target) + len(decoder.Anchor))
	}
	return byteCount
}
