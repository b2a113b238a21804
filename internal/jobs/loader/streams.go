package loader

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// streamWaitReportDelay is how long responses wait for a stream before that is reported.
const streamWaitReportDelay = time.Second

var (
	// errPostponed ends the first pass over a file at a response whose request may still arrive in a stream.
	errPostponed              = errors.New("the response waits for the requests of a pipe")
	errPostponedFileModified  = errors.New("the file changed while its responses waited for the end of a pipe; run the command again once the file is complete")
	errStreamOfOtherPartition = errors.New("it is a pipe, which only its own partition reads; ingest it with a separate command")
)

// streamRequests tells whether the resolver has all requests of a stream.
type streamRequests struct {
	once sync.Once
	// done is closed once no further request is added. err then tells why some may be missing.
	done chan struct{}
	err  error
}

// completeRequests has an effect only at its first call for a stream. readError may be nil.
func (f *inputFile) completeRequests(readError error) {
	if f.requests == nil {
		return
	}
	f.requests.once.Do(func() {
		if readError != nil {
			f.requests.err = newUnreadRequestsError(f, readError)
		}
		close(f.requests.done)
	})
}

func (f *inputFile) hasCompleteRequests() bool {
	select {
	case <-f.requests.done:
		return true
	default:
		return false
	}
}

func (r *inputReader) hasIncompleteStream() bool {
	return slices.ContainsFunc(r.streams, func(stream *inputFile) bool { return !stream.hasCompleteRequests() })
}

// getStreamError returns the error of a stream that has failed before its end, or nil.
func (r *inputReader) getStreamError() error {
	for _, stream := range r.streams {
		if stream.hasCompleteRequests() && stream.requests.err != nil {
			return stream.requests.err
		}
	}
	return nil
}

// waitForStreamRequests returns once every stream has ended, failed or proved to be JSON Lines. It fails only when ctx ends.
func (r *inputReader) waitForStreamRequests(ctx context.Context) error {
	reportTime := time.After(streamWaitReportDelay)
	for _, stream := range r.streams {
		for !stream.hasCompleteRequests() {
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-stream.requests.done:
			case <-reportTime:
				r.streamWaitReportOnce.Do(func() {
					r.pipeline.reportMessage(stream.getName() + ": WARC responses of other inputs that are not linked to a request wait for the end of this pipe, " +
						"which may have their requests; if it has another crawl, ingest it with a separate command")
				})
			}
		}
	}
	return nil
}
