package loader

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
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
	return func(response *warc.Exchange) (warc.RequestKinds, error) {
		r.indexAllOnce.Do(func() { r.indexAllError = r.indexAllRequests(ctx) })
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

// indexAllRequests reads all files that it can, and returns the error of one that it cannot list or read.
func (r *inputReader) indexAllRequests(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxParallelFiles)
	for _, file := range r.allFiles {
		group.Go(func() error {
			err := cmp.Or(context.Cause(ctx), file.listingError)
			if err == nil && file.info != nil {
				err = r.indexFileRequests(ctx, file)
			}
			if err != nil {
				return newUnreadRequestsError(file, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *inputReader) indexFileRequests(ctx context.Context, file *inputFile) error {
	stream, err := file.openContent(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	return r.resolver.IndexRequests(ctx, stream)
}

// hasUnknownMethod reports a rejection that another file or AssumesGET may resolve.
func hasUnknownMethod(record input.Record) bool {
	if record.Err == nil {
		return false
	}
	reason := crawl.GetReason(record.Err)
	return reason == crawl.ReasonMissingRequest || reason == crawl.ReasonAmbiguousRequest
}
