package ingest

import (
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// Limits holds every bound on ingest. Sizes are of encoded pages.
type Limits struct {
	// AdmissionBytes is the size of the uncommitted pages above which CheckAdmission fails.
	AdmissionBytes int64
	// MaxQueuedBytes is the size at which SubmitPage blocks.
	MaxQueuedBytes int64
	// MaxRequestBytes is one submission's share, so that a stream cannot fill the queue.
	MaxRequestBytes int64
	// MaxBlockedBytes separately bounds the pages whose shards have not answered within
	// blockedPageAge. If it is zero, they keep their share of the queue.
	MaxBlockedBytes int64
	// WriteTimeout bounds a page's wait for its shard. A large page has longer, as has one
	// behind a backlog that drains slowly.
	WriteTimeout time.Duration
	// RetryTimeout bounds the retries of a refused page, from its first attempt.
	RetryTimeout time.Duration

	// MaxParsingRequests bounds the requests whose body is being read.
	MaxParsingRequests int64
	// ParseParallelism bounds the goroutines that parse one body.
	ParseParallelism int
	// MaxLargeRecordRequests bounds the requests that are compressed, WARC or have a record
	// over LargeRecordBytes. Each may buffer a few records of crawl.MaxLineBytes.
	MaxLargeRecordRequests int64
	LargeRecordBytes       int
	// LargeRecordTimeout bounds the wait of a further such request.
	LargeRecordTimeout time.Duration
}

// DefaultLimits suits the default memory budget.
var DefaultLimits = Limits{
	AdmissionBytes:  32 << 20,
	MaxQueuedBytes:  64 << 20,
	MaxRequestBytes: 8 << 20,
	MaxBlockedBytes: 64 << 20,
	WriteTimeout:    timing.IngestWriteTimeout,
	RetryTimeout:    5 * time.Second,

	MaxParsingRequests:     128,
	ParseParallelism:       4,
	MaxLargeRecordRequests: 4,
	LargeRecordBytes:       512 << 10,
	LargeRecordTimeout:     10 * time.Second,
}
