package loader

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
)

// newRequestFinder returns the input.Options.FindRequest of a regular file. Its first call
// reads the input again, so a crawl whose requests are all linked to their responses pays nothing.
func (r *inputReader) newRequestFinder(ctx context.Context, file *inputFile) func(*warc.Exchange) (warc.RequestKinds, error) {
	indexRequests := sync.OnceValue(func() error {
		r.indexAllOnce.Do(func() { r.indexAllRequests(ctx) })
		if file.hasIndexedRequests {
			return nil
		}
		return r.indexFileRequests(ctx, file, true)
	})
	return func(response *warc.Exchange) (warc.RequestKinds, error) {
		if err := indexRequests(); err != nil {
			return 0, err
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
	stream, err := file.openContent(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	file.hasIndexedRequests, err = r.resolver.IndexRequests(ctx, stream, isExhaustive)
	return err
}

// unknownMethodCauses explains each skip reason of a response that may be a page.
var unknownMethodCauses = map[string]string{
	warc.SkipMissingRequest:   "the request of this response is not in the input",
	warc.SkipAmbiguousRequest: "no ID links this response to one of the differing requests for its URL",
}

func hasUnknownMethod(record input.Record) bool {
	return record.SkipReason != "" && unknownMethodCauses[record.SkipReason] != ""
}

func (r *inputReader) reportUnknownMethod(source recordSource, skipReason string) {
	if cause := unknownMethodCauses[skipReason]; cause != "" {
		r.pipeline.reportMessage(fmt.Sprintf("%s: %s: skipped, since %s; --assume-get accepts it (%s)", source.file.getName(), source.position, cause, skipReason))
	}
}
