package loader

import (
	"context"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/warc"
)

// newRequestFinder returns the input.Options.FindRequest of a regular file. Its first call
// reads the input again, so a crawl whose requests are all near their responses pays nothing.
func (r *inputReader) newRequestFinder(ctx context.Context, file *inputFile) func(*warc.Exchange) (warc.RequestKind, error) {
	indexRequests := sync.OnceValue(func() error {
		r.indexAllOnce.Do(func() { r.indexAllRequests(ctx) })
		return r.indexFileRequests(ctx, file, true)
	})
	return func(response *warc.Exchange) (warc.RequestKind, error) {
		if err := indexRequests(); err != nil {
			return warc.RequestUnrecorded, err
		}
		return r.resolver.FindRequest(response)
	}
}

// indexAllRequests ignores a file that cannot be read. The load that ingests it reports that.
func (r *inputReader) indexAllRequests(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxParallelFiles)
	for _, file := range r.allFiles {
		if file.info != nil && ctx.Err() == nil {
			group.Go(func() error { return r.indexFileRequests(ctx, file, false) })
		}
	}
	_ = group.Wait()
}

func (r *inputReader) indexFileRequests(ctx context.Context, file *inputFile, isExhaustive bool) error {
	stream, err := os.Open(file.path)
	if err != nil {
		return err
	}
	defer stream.Close()
	return r.resolver.IndexRequests(ctx, stream, isExhaustive)
}
