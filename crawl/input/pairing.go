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

var errLateRequest = crawl.NewRejection(crawl.ReasonInvalidWARC,
	"request arrived more than %s after its response, which was ingested as a page although this is not a GET of a page; fetch the URL again", firstRequestTimeout)

// delivery passes records to the handler in order, each once the method of its request is
// known or cannot be known.
type delivery struct {
	handle func(Record) error
	// findRequest may be nil.
	findRequest func(*warc.Exchange) (warc.RequestKind, error)
	pairer      warc.Pairer[Record]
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
	if record.Err != nil && record.exchange == nil {
		d.pairer.NoteGap()
	}
	d.pairer.PushItem(record, record.countBytes(), record.exchange, record.dependsOnMethod())
	return d.handleReleased()
}

// startTimeout returns the channel after which to call releaseTimedOut.
func (d *delivery) startTimeout() <-chan time.Time {
	if d.timeout == nil && d.findRequest == nil && !d.pairer.IsEmpty() {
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
	d.pairer.FinishStream()
	return d.handleReleased()
}

func (d *delivery) handleReleased() error {
	for {
		record, pairing, ok := d.pairer.PopItem()
		if !ok {
			break
		}
		if err := d.applyPairing(&record, pairing); err != nil {
			return err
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

// applyPairing replaces the outcome of record if its request voids it.
func (d *delivery) applyPairing(record *Record, pairing warc.Pairing) error {
	exchange, request := record.exchange, pairing.Request
	record.exchange = nil
	if pairing.IsLate && d.findRequest == nil {
		*record = Record{Position: record.Position, Err: errLateRequest}
		return nil
	}
	if exchange == nil || !record.dependsOnMethod() || d.discardCount > 0 {
		return nil
	}
	if !request.IsKnown() && d.findRequest != nil {
		found, err := d.findRequest(exchange)
		if err != nil {
			return err
		} else if found != warc.RequestUnrecorded || request == warc.RequestOutOfReach {
			request = found
		}
	}
	if skipReason := exchange.ClassifyResponse(request); skipReason != "" {
		*record = Record{Position: record.Position, SkipReason: skipReason}
	} else if record.Revisit != nil {
		record.Request = request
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
