package schema

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

// ObserverName is the name of the observer that maintains the views.
const ObserverName = "links"

// A batch of several pages fails past these sizes of its versions and of its writes, so that
// the worker bisects it. It then needs about as much memory as a change of one of the largest
// pages. Prefix coding lets a page of a few kilobytes expand to megabytes of rows.
const (
	MaxBatchVersionBytes = 64 << 20
	MaxBatchWriteBytes   = 32 << 20
	// MaxBatchReadBytes bounds the versions that did not come with the claim. Each level of a
	// bisection reads and discards that much, and two more values.
	MaxBatchReadBytes = 24 << 20
)

// MaxBatchPages makes a full batch of average pages write about a quarter of that.
const MaxBatchPages = 1536

// NewObserver returns the observer that maintains the views. observe is nil for a caller that only
// registers it or reads its progress.
//
// It needs no ack cell, because the indexed version is one: every run that has an
// effect on a page writes that cell, so of two concurrent runs one aborts, and a
// later run finds nothing to do.
func NewObserver(observe func(ctx context.Context, transaction client.ReadWriter, rows []string) error) observer.Observer {
	return observer.Observer{Name: ObserverName, Table: PageTable, Column: SourceColumn, ReadColumns: []string{SourceColumn, IndexedColumn}, Weak: true, ThrottlesWrites: true, MaxBatchRows: MaxBatchPages, Observe: observe}
}

// CheckBatchWriteBytes fails once a batch of several pages has written more than MaxBatchWriteBytes.
func CheckBatchWriteBytes(pageCount, writtenBytes int) error {
	if pageCount > 1 && writtenBytes > MaxBatchWriteBytes {
		return fmt.Errorf("%w: a batch of %d pages writes more than %d bytes", client.ErrTooLarge, pageCount, MaxBatchWriteBytes)
	}
	return nil
}
