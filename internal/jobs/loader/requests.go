package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
)

// errUnreadRequests starts the error of an input that fails because another is unreadable.
var errUnreadRequests = errors.New("the request of a response may be in")

func newUnreadRequestsError(file *inputFile, cause error) error {
	return fmt.Errorf("%w %s; run the command again once that path is readable, or omit it: %w", errUnreadRequests, file.getName(), unwrapPathError(cause))
}

// newRequestFinder returns the FindRequest of a file or stream. Its first call reads the regular
// files again, so a crawl whose requests are all linked to their responses pays nothing.
func (r *inputReader) newRequestFinder(ctx context.Context, file *inputFile) func(*warc.Exchange) (warc.RequestKinds, error) {
	indexRequests := sync.OnceValue(func() error {
		r.indexAllRequestsOnce(ctx)
		if file.info == nil || file.hasIndexedRequests {
			return nil
		}
		return r.indexFileRequests(ctx, file, true)
	})
	return func(response *warc.Exchange) (warc.RequestKinds, error) {
		if err := indexRequests(); err != nil {
			return 0, err
		}
		if r.hasIncompleteStream() && r.resolver.FindLinkedRequest(response) == 0 {
			// A file that blocked here would hold the budget that the streams need.
			if file.info != nil {
				return 0, errPostponed
			} else if err := r.waitForStreamRequests(ctx); err != nil {
				return 0, err
			}
		}
		unreadError := cmp.Or(r.indexAllError, r.getStreamError())
		if unreadError == nil {
			return r.resolver.FindRequest(response)
		} else if kinds := r.resolver.FindLinkedRequest(response); kinds != 0 {
			return kinds, nil
		}
		// Every other rule depends on the absence of requests.
		return 0, unreadError
	}
}

func (r *inputReader) indexAllRequestsOnce(ctx context.Context) {
	r.indexAllOnce.Do(func() { r.indexAllError = r.indexAllRequests(ctx) })
}

// indexAllRequests reads all files that it can, and returns the error of one that it cannot list or read.
func (r *inputReader) indexAllRequests(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxParallelFiles)
	for _, file := range r.allFiles {
		group.Go(func() error {
			err := cmp.Or(context.Cause(ctx), file.listingError)
			if err == nil && file.info != nil {
				err = r.indexFileRequests(ctx, file, false)
			}
			if err != nil {
				return newUnreadRequestsError(file, err)
			}
			return nil
		})
	}
	return group.Wait()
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
