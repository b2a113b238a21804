package input

import (
	"cmp"
	"context"
	"io"
	"math"

	"github.com/cutwater/cutwater/crawl/warc"
)

// ScanWARC calls visit as Options.VisitWARC, and parses no page or line. Its errors are those of ReadRecords.
func ScanWARC(ctx context.Context, reader io.Reader, options Options, visit func(*warc.Record) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	options.SkipCount = math.MaxInt64
	options.VisitWARC = func(record *warc.Record) {
		if ctx.Err() != nil {
			return
		} else if err := visit(record); err != nil {
			cancel(err)
		}
	}
	err := ReadRecords(ctx, reader, options, func(Record) error { return nil })
	return cmp.Or(context.Cause(ctx), err)
}
