package input

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/internal/pairing"
	"github.com/cutwater/cutwater/crawl/warc"
)

const (
	// batchBytes is the input size at which a batch is dispatched.
	batchBytes = 64 << 10
	// maxBatchTaskCount bounds a batch of tasks that have little or no input.
	maxBatchTaskCount = 512
	// maxInFlightBytes bounds the input of the batches not yet delivered.
	maxInFlightBytes = 2 * crawl.MaxRecordBytes
	// maxResultBytes is the output size at which a parser waits for delivery. A
	// short relative link can resolve to a URL a thousand times its size, so the
	// bound on input does not bound output.
	maxResultBytes = 1 << 20
)

// task parses one record.
type task func(now time.Time) Record

// batch is a run of consecutive records that one goroutine parses.
type batch struct {
	tasks     []task
	byteCount int64
	// results carries the records in order and is closed after the last.
	results chan []Record
}

// Budget bounds the goroutines and the memory of concurrent calls of ReadRecords.
type Budget struct {
	// MaxLinkBytes, unless zero, leaves a JSON line unparsed, as Record.Line, if its resolved links
	// exceed both that size and the line. It also replaces maxResultBytes.
	MaxLinkBytes int
	// ReserveRecord, if not nil, is jsonl.LineReader.ReserveRecord, on any goroutine. For input that is
	// compressed, ZIP or WARC it first gets crawl.MaxRecordBytes. ReadRecords returns its error.
	ReserveRecord func(byteCount int64) error

	parallelism   int
	parserSlots   *semaphore.Weighted
	inFlightBytes *semaphore.Weighted
	queuedBytes   *semaphore.Weighted
}

// NewBudget returns a Budget of parallelism parsing goroutines. Zero means GOMAXPROCS.
func NewBudget(parallelism int) *Budget {
	if parallelism <= 0 {
		parallelism = runtime.GOMAXPROCS(0)
	}
	return &Budget{
		parallelism:   parallelism,
		parserSlots:   semaphore.NewWeighted(int64(parallelism)),
		inFlightBytes: semaphore.NewWeighted(maxInFlightBytes),
		queuedBytes:   semaphore.NewWeighted(maxQueuedBytes),
	}
}

// pipeline parses batches concurrently and delivers their records in order. One
// goroutine adds tasks and another delivers.
type pipeline struct {
	*Budget
	now               func() time.Time
	keepsLines        bool
	hasTrustedFraming bool
	overrides         Overrides
	visitWARC         func(*warc.Record)
	findRequest       func(*warc.Exchange) (warc.RequestKinds, error)
	sharedRequests    *SharedRequests
	onWait            func()
	// handleInline, unless nil, receives each record from addTask, and no batch is formed.
	handleInline func(Record) error
	// skipCount is the number of tasks still to discard.
	skipCount int64
	// contextCount is the number of further tasks that are parsed only for their requests.
	contextCount int64
	pending      batch
	batches      chan *batch
	// isInterrupted is set before batches is closed, if the input has failed.
	isInterrupted bool
}

func newPipeline(options Options) *pipeline {
	contextCount := min(options.SkipCount, pairing.WindowRecordCount)
	return &pipeline{
		Budget: options.Budget, now: options.Now, keepsLines: options.KeepLines, visitWARC: options.VisitWARC,
		skipCount: options.SkipCount - contextCount, contextCount: contextCount, batches: make(chan *batch, 2*options.Budget.parallelism),
		findRequest: options.FindRequest, onWait: options.OnWait, hasTrustedFraming: options.HasTrustedFraming, overrides: options.Overrides,
		sharedRequests: options.SharedRequests,
	}
}

func (p *pipeline) reserveRecord(byteCount int64) error {
	if p.ReserveRecord == nil {
		return nil
	}
	return markReadError(p.ReserveRecord(byteCount))
}

// addTask queues parse, which holds byteCount bytes of input.
func (p *pipeline) addTask(ctx context.Context, byteCount int, parse task) error {
	if p.skipCount > 0 {
		p.skipCount--
		return nil
	}
	if p.handleInline != nil {
		if err := p.handleInline(parse(p.now())); err != nil {
			// Like a failed read, this is no fault of the content.
			return readError{err}
		}
		return ctx.Err()
	}
	p.pending.tasks = append(p.pending.tasks, parse)
	p.pending.byteCount = min(p.pending.byteCount+int64(byteCount), maxInFlightBytes)
	if p.pending.byteCount < batchBytes && len(p.pending.tasks) < maxBatchTaskCount {
		return nil
	}
	return p.dispatchBatch(ctx)
}

// dispatchBatch starts parsing the pending tasks. Batches acquire their
// resources in input order, so the oldest one can always finish. The only error
// is ctx.Err().
func (p *pipeline) dispatchBatch(ctx context.Context) error {
	if len(p.pending.tasks) == 0 {
		return ctx.Err()
	}
	next := &batch{tasks: p.pending.tasks, byteCount: p.pending.byteCount, results: make(chan []Record)}
	p.pending = batch{}
	if err := p.inFlightBytes.Acquire(ctx, next.byteCount); err != nil {
		return err
	}
	if err := p.parserSlots.Acquire(ctx, 1); err != nil {
		p.inFlightBytes.Release(next.byteCount)
		return err
	}
	go p.parseBatch(ctx, next)
	select {
	case p.batches <- next:
		return nil
	case <-ctx.Done():
		p.inFlightBytes.Release(next.byteCount)
		return ctx.Err()
	}
}

// discardBatches returns the bytes of undelivered batches to the budget, until p.batches
// is closed. Their parsers release their slots once the context ends.
func (p *pipeline) discardBatches() {
	for undelivered := range p.batches {
		p.inFlightBytes.Release(undelivered.byteCount)
	}
}

func (p *pipeline) parseBatch(ctx context.Context, current *batch) {
	defer close(current.results)
	sendRecords := func(records []Record) {
		select {
		case current.results <- records:
		case <-ctx.Done():
		}
	}
	now := p.now()
	records := make([]Record, 0, len(current.tasks))
	resultBytes := 0
	for index := 0; index < len(current.tasks) && ctx.Err() == nil; index++ {
		record := current.tasks[index](now)
		current.tasks[index] = nil
		records = append(records, record)
		if resultBytes += countLinkBytes(record.Change); resultBytes > cmp.Or(p.MaxLinkBytes, maxResultBytes) {
			sendRecords(records)
			records, resultBytes = nil, 0
		}
	}
	p.parserSlots.Release(1)
	sendRecords(records)
}

func countLinkBytes(change *crawl.Change) (byteCount int) {
	if change != nil {
		for index := range change.Links {
			byteCount += len(change.Links[index].URL) + len(change.Links[index].Anchor)
		}
	}
	return byteCount
}

// deliverRecords calls handle for every record until p.batches is closed.
func (p *pipeline) deliverRecords(ctx context.Context, handle func(Record) error) error {
	output := &delivery{handle: handle, findRequest: p.findRequest, onWait: p.onWait, discardCount: p.contextCount, assumesGET: p.overrides.AssumesGET}
	output.spill = recordSpill{budget: p.queuedBytes, files: map[*spillFile]bool{}}
	defer output.spill.releaseAll()
	if output.sharedRequests = p.sharedRequests; p.sharedRequests != nil {
		output.window.VisitUnlinked = p.sharedRequests.Index.AddUnlinked
	} else if p.findRequest == nil {
		output.index = pairing.NewIndex(p.queuedBytes)
		defer output.index.Close()
		output.window.VisitUnlinked = output.index.AddUnlinked
	}
	defer output.deferred.spool.Close()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-output.timeout:
			if err := output.handleReady(); err != nil {
				return err
			}
		case current, isOpen := <-p.batches:
			if !isOpen {
				if err := ctx.Err(); err != nil {
					return err
				}
				return output.releaseAll(ctx, p.isInterrupted)
			}
			err := deliverBatch(ctx, current, output.addRecord)
			p.inFlightBytes.Release(current.byteCount)
			if err != nil {
				return err
			}
		}
	}
}

func deliverBatch(ctx context.Context, current *batch, handle func(Record) error) error {
	for records := range current.results {
		for _, record := range records {
			// A cancelled parser drops records, so none may be delivered after it.
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := handle(record); err != nil {
				return err
			}
		}
	}
	return nil
}
