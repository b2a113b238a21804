package input

import (
	"context"
	"time"
	"unsafe"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/warc"
)

// reorderDelay is how long the records of a stream stay behind a response that waits for its
// request. It affects the order of delivery, and no outcome.
const reorderDelay = time.Second

// delivery passes records to the handler, each once the method of its request is known or
// cannot be known. With findRequest they keep their order.
type delivery struct {
	handle func(Record) error
	// findRequest and onWait may be nil.
	findRequest func(*warc.Exchange) (warc.RequestKind, error)
	onWait      func()
	pairer      warc.Pairer[Record]
	// deferred is used only without findRequest.
	deferred deferredResponses
	// discardCount is the number of further records that are paired but not delivered.
	discardCount int64
	// timeout is nil unless records were queued behind a response since the last handleReady.
	timeout <-chan time.Time
}

func (d *delivery) addRecord(record Record) error {
	record.isDiscarded = d.discardCount > 0
	d.discardCount--
	if record.Position.Line > 0 && d.pairer.IsEmpty() {
		return d.handleRecord(record, warc.Pairing{})
	}
	if record.Err != nil && record.exchange == nil {
		d.pairer.NoteGap(record.isDamagedRequest)
	}
	d.pairer.PushItem(record, record.countBytes(), record.exchange, record.dependsOnMethod())
	err := d.handleReleased()
	if d.pairer.IsEmpty() {
		d.timeout = nil
	} else if d.timeout == nil && d.findRequest == nil {
		d.timeout = time.After(reorderDelay)
	}
	return err
}

// handleReady is called after d.timeout.
func (d *delivery) handleReady() error {
	d.timeout = nil
	d.reportWait()
	for record, pairing := range d.pairer.PopReadyItems() {
		if err := d.handleRecord(record, pairing); err != nil {
			return err
		}
	}
	return nil
}

func (d *delivery) reportWait() {
	if d.onWait != nil && !d.pairer.HasRequests() {
		d.onWait()
		d.onWait = nil
	}
}

func (d *delivery) releaseAll(ctx context.Context, isInterrupted bool) error {
	d.pairer.FinishStream(isInterrupted)
	if err := d.deferred.visitRecords(ctx, d.pairer.GetProvisionalRequestKind(), d.handle); err != nil {
		return err
	}
	return d.handleReleased()
}

func (d *delivery) handleReleased() error {
	for record, pairing, ok := d.pairer.PopItem(); ok; record, pairing, ok = d.pairer.PopItem() {
		if err := d.handleRecord(record, pairing); err != nil {
			return err
		}
	}
	return nil
}

func (d *delivery) handleRecord(record Record, pairing warc.Pairing) error {
	if record.isDiscarded {
		return nil
	}
	if pairing.IsProvisional && d.findRequest == nil && record.Err == nil {
		d.reportWait()
		return d.deferred.addRecord(record)
	}
	if err := d.applyPairing(&record, pairing); err != nil {
		return err
	}
	return d.handle(record)
}

// applyPairing replaces the outcome of record if its request voids it.
func (d *delivery) applyPairing(record *Record, pairing warc.Pairing) error {
	exchange, request := record.exchange, pairing.Request
	record.exchange = nil
	if exchange == nil || !record.dependsOnMethod() {
		return nil
	}
	if !request.IsKnown() && d.findRequest != nil {
		found, err := d.findRequest(exchange)
		if err != nil {
			return err
		}
		request = pairing.ApplyFoundRequest(found)
	}
	if skipReason := exchange.ClassifyResponse(request); skipReason != "" {
		*record = Record{Position: record.Position, SkipReason: skipReason}
	} else if record.Revisit != nil {
		record.Request = request
	}
	return nil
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
