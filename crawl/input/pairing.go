package input

import (
	"time"
	"unsafe"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/warc"
)

// How long a response waits for its request record while the input blocks, give or take
// a factor of two. A stream that has had no request probably never has one, and its pages
// should stay fresh. In another, the request is almost certainly on its way.
const (
	firstRequestTimeout = time.Second
	requestTimeout      = time.Minute
)

// delivery passes records to the handler in order, each once the method of its request is
// known or cannot be known.
type delivery struct {
	handle func(Record) error
	pairer warc.Pairer[Record]
	// discardCount is the number of records still to be paired but not delivered.
	discardCount int64
	// timeout is nil unless records are held back. It applies to the first timedCount.
	timeout    <-chan time.Time
	timedCount int
}

func (d *delivery) addRecord(record Record) error {
	if record.Position.Line > 0 && d.pairer.IsEmpty() {
		return d.handleRecord(record)
	}
	exchange := record.exchange
	record.exchange = nil
	d.pairer.PushItem(record, record.countBytes(), exchange, record.dependsOnMethod())
	return d.handleReleased()
}

// startTimeout returns the channel after which to call releaseTimedOut.
func (d *delivery) startTimeout() <-chan time.Time {
	if d.timeout == nil && !d.pairer.IsEmpty() {
		duration := firstRequestTimeout
		if d.pairer.HasRequests() {
			duration = requestTimeout
		}
		d.timeout, d.timedCount = time.After(duration), d.pairer.CountPushed()
	}
	return d.timeout
}

func (d *delivery) releaseTimedOut() error {
	d.timeout = nil
	d.pairer.ReleaseItems(d.timedCount)
	return d.handleReleased()
}

func (d *delivery) releaseAll() error {
	d.pairer.ReleaseItems(d.pairer.CountPushed())
	return d.handleReleased()
}

func (d *delivery) handleReleased() error {
	for {
		record, skipReason, ok := d.pairer.PopItem()
		if !ok {
			break
		}
		if skipReason != "" && record.dependsOnMethod() {
			record = Record{Position: record.Position, SkipReason: skipReason}
		}
		if err := d.handleRecord(record); err != nil {
			return err
		}
	}
	if d.pairer.IsEmpty() {
		d.timeout = nil
	}
	return nil
}

func (d *delivery) handleRecord(record Record) error {
	if d.discardCount > 0 {
		d.discardCount--
		return nil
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
