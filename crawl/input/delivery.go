package input

import (
	"context"
	"iter"
	"time"
	"unsafe"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/internal/pairing"
	"github.com/cutwater/cutwater/crawl/warc"
)

// reorderDelay is how long the records of a stream stay behind a response that waits for its
// request. It affects the order of delivery, and no outcome.
const reorderDelay = time.Second

// delivery passes records to the handler, each once the method of its request is known or
// cannot be known. With findRequest they keep their order.
type delivery struct {
	handle func(Record) error
	// findRequest is nil for a stream until it ends. onWait may be nil.
	findRequest func(*warc.Exchange) (warc.RequestKinds, error)
	onWait      func()
	assumesGET  bool
	window      pairing.Window[*queuedRecord]
	// spill, deferred, and either sharedRequests or index are used only for a stream.
	sharedRequests    *SharedRequests
	index             *pairing.Index
	spill             recordSpill
	deferred          deferredResponses
	hasLinkedResponse bool
	// discardCount is the number of further records that are paired but not delivered.
	discardCount int64
	// timeout is nil unless records were queued behind a response since the last handleReady.
	timeout <-chan time.Time
}

func (d *delivery) addRecord(record Record) (err error) {
	record.isDiscarded = d.discardCount > 0
	d.discardCount--
	if record.Position.Line > 0 && record.exchange == nil && d.window.IsEmpty() {
		return d.handleRecord(record)
	}
	// The first record of the queue usually leaves it at once, or with the next.
	queued := queuedRecord{record: record}
	if d.findRequest == nil && !d.window.IsEmpty() {
		if queued, err = d.spill.storeRecord(record); err != nil {
			return err
		}
	}
	d.window.PushItem(&queued, record.countBytes(), record.exchange, record.dependsOnMethod())
	err = d.handleRecords(d.window.PopItems())
	if d.window.IsEmpty() {
		d.timeout = nil
	} else if d.timeout == nil && d.findRequest == nil {
		d.timeout = time.After(reorderDelay)
	}
	return err
}

// handleReady is called after d.timeout.
func (d *delivery) handleReady() error {
	d.timeout = nil
	if !d.hasLinkedResponse {
		d.reportWait()
	}
	return d.handleRecords(d.window.PopReadyItems())
}

func (d *delivery) reportWait() {
	if d.onWait != nil {
		d.onWait()
		d.onWait = nil
	}
}

// releaseAll is called after the last record. isInterrupted says that the input has failed before
// its end, so that any request may be in the unread part.
func (d *delivery) releaseAll(ctx context.Context, isInterrupted bool) error {
	d.window.FinishStream()
	if d.sharedRequests != nil && !isInterrupted {
		d.sharedRequests.OnComplete()
		// The other records must not wait behind a response that waits for another stream.
		if err := d.handleRecords(d.window.PopReadyItems()); err != nil {
			return err
		}
		d.findRequest = d.sharedRequests.FindRequest
	} else if d.findRequest == nil || isInterrupted {
		d.findRequest = func(response *warc.Exchange) (warc.RequestKinds, error) {
			if isInterrupted {
				return warc.RequestMissing, nil
			}
			return d.index.FindRequest(response, d.assumesGET)
		}
	}
	if err := d.deferred.visitRecords(ctx, d.handleRecord); err != nil {
		return err
	}
	return d.handleRecords(d.window.PopItems())
}

func (d *delivery) handleRecords(records iter.Seq[*queuedRecord]) error {
	for queued := range records {
		record, err := d.spill.takeRecord(queued)
		if err == nil {
			err = d.handleRecord(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// handleRecord replaces the outcome of a response if its request invalidates it.
func (d *delivery) handleRecord(record Record) (err error) {
	response := record.exchange
	record.exchange = nil
	if record.isDiscarded {
		return nil
	} else if response == nil || response.Role != warc.RoleResponse || !record.dependsOnMethod() {
		return d.handle(record)
	}
	request := response.Request
	switch {
	case request != 0:
		d.hasLinkedResponse = true
	case d.findRequest == nil:
		d.reportWait()
		return d.deferred.addRecord(record, response)
	default:
		if request, err = d.findRequest(response); err != nil {
			return err
		}
	}
	if skipReason, err := response.ClassifyResponse(request); skipReason != "" || err != nil {
		record = Record{Position: record.Position, SkipReason: skipReason, Err: err}
	} else if record.Revisit != nil {
		record.Request = request
	}
	return d.handle(record)
}

// dependsOnMethod reports false for a record that is skipped whatever its request was.
func (r *Record) dependsOnMethod() bool { return r.SkipReason == "" || r.Revisit != nil }

// countBytes returns about how much memory r holds.
func (r *Record) countBytes() int {
	switch {
	case r.AppendOriginal != nil:
		return crawl.MaxRecordBytes
	case r.Revisit != nil:
		return r.Revisit.CountBytes()
	case r.Change != nil:
		return len(r.Change.URL) + len(r.Change.RedirectTo) + len(r.Change.DeclaredCanonicalURL) + countLinkBytes(r.Change) + len(r.Change.Links)*int(unsafe.Sizeof(crawl.Link{}))
	}
	return 0
}
