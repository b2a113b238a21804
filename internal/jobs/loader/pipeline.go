package loader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/api/transfer"
)

const (
	// A batch is sent before it would exceed batchBytes or maxBatchRecords records,
	// which is as many rejections as the gateway lists, and at the latest after
	// flushInterval, so that a slow stream stays fresh.
	batchBytes      = transfer.MaxPartBytes
	maxBatchRecords = api.MaxReportedRejections
	flushInterval   = 50 * time.Millisecond
	// maxUnsettledBatches bounds how far sending runs ahead of one slow batch.
	maxUnsettledBatches = 1024
)

// recordSource locates a record in the input.
type recordSource struct {
	file     *inputFile
	position input.Position
	// index is the number of records before it in its batch.
	index int
	// isDeferred marks a revisit, which advanced its file when it was first read.
	isDeferred bool
}

// getProgress returns how far the record advances its file.
func (s recordSource) getProgress() fileProgress {
	if s.isDeferred {
		return fileProgress{}
	}
	return fileProgress{RecordCount: 1}
}

// problem is a rejected record or, if reason is empty, an unreadable file.
type problem struct {
	source recordSource
	reason string
	cause  string
}

// ingestBatch holds consecutive records of one or more files. The valid ones form
// one request.
type ingestBatch struct {
	// recordCount includes the ends of files.
	recordCount    int
	progressByFile map[*inputFile]fileProgress
	body           []byte
	// lineSources has one item per line or WARC record of body.
	lineSources     []recordSource
	problems        []problem
	skippedByReason map[string]int64
	droppedLinks    int64
	// readBytes is the input that had been read when the batch was sent.
	readBytes int64

	// done is closed once the request has ended; response is nil if it failed.
	done     chan struct{}
	response *api.IngestResponse
}

func newIngestBatch(body []byte) *ingestBatch {
	return &ingestBatch{body: body, progressByFile: map[*inputFile]fileProgress{}, skippedByReason: map[string]int64{}}
}

// pipeline batches records, sends several batches at once, and reports their
// outcomes in the order in which they were added. Its memory is bounded whatever the
// size of the input.
type pipeline struct {
	// reportMutex keeps the calls of config.Report sequential.
	reportMutex sync.Mutex

	config Config
	// checkpoint may be nil.
	checkpoint *checkpoint
	// inFlightBytes has a capacity of maxInFlightBytes.
	inFlightBytes    *semaphore.Weighted
	maxInFlightBytes int64
	// unsettled carries the sent batches in input order, and nil after the last.
	unsettled chan *ingestBatch
	// spareBodies has the buffers of committed batches.
	spareBodies chan []byte
	abort       context.CancelCauseFunc

	// indexID is that of the checkpoint or of the first commit, and zero before either.
	indexID atomic.Uint64

	// Progress: the input bytes read, those whose batches are settled, and the
	// committed changes.
	readBytes, settledBytes, committedCount atomic.Int64

	mutex   sync.Mutex
	pending *ingestBatch
	// clusterCheckpoint is the latest api.IngestResponse.Checkpoint, and covers all settled batches.
	clusterCheckpoint client.Token
}

func newPipeline(config Config, checkpoint *checkpoint) *pipeline {
	maxInFlightBytes := int64(config.Concurrency) * batchBytes
	return &pipeline{
		config:           config,
		checkpoint:       checkpoint,
		inFlightBytes:    semaphore.NewWeighted(maxInFlightBytes),
		maxInFlightBytes: maxInFlightBytes,
		unsettled:        make(chan *ingestBatch, maxUnsettledBatches),
		pending:          newIngestBatch(nil),
		spareBodies:      make(chan []byte, config.Concurrency),
	}
}

// run sends the records that produce adds. It returns once all are settled, or at
// the first failure, without waiting for a produce that is blocked on its input.
// The summary is valid in both cases.
func (p *pipeline) run(ctx context.Context, produce func(context.Context) error) (*Summary, error) {
	ctx, p.abort = context.WithCancelCause(ctx)
	var flusher sync.WaitGroup
	flusher.Go(func() { p.flushPeriodically(ctx) })
	defer flusher.Wait()
	defer p.abort(nil)
	go func() {
		err := produce(ctx)
		if err == nil {
			err = p.flush(ctx)
		}
		if err == nil {
			err = p.enqueue(ctx, nil)
		}
		if err != nil {
			p.abort(err)
		}
	}()

	summary := &Summary{SkippedByReason: map[string]int64{}, RejectedByReason: map[string]int64{}}
	acks := acknowledger{acknowledge: p.config.Acknowledge}
	for {
		select {
		case <-ctx.Done():
			return summary, context.Cause(ctx)
		case batch := <-p.unsettled:
			if batch == nil && summary.UnreadableFiles > 0 {
				// The records that waited for the end of the input may be lost.
				return summary, nil
			} else if batch == nil {
				return summary, acks.acknowledgeSettledRecords()
			}
			if <-batch.done; batch.response == nil {
				return summary, context.Cause(ctx)
			}
			p.settleBatch(batch, summary)
			if err := p.advanceFiles(ctx, batch); err != nil {
				return summary, err
			}
			if err := acks.addBatch(batch); err != nil {
				return summary, err
			}
		}
	}
}

// addLine adds one JSON line, without its newline, from which the parser dropped
// droppedLinks links. Like the other add methods, it fails only when ctx ends.
func (p *pipeline) addLine(ctx context.Context, source recordSource, line []byte, droppedLinks int) error {
	if err := p.flushIfAbove(ctx, batchBytes-len(line)-len("\n")); err != nil {
		return err
	}
	return p.addRecord(ctx, source.file, source.getProgress(), func(batch *ingestBatch) {
		source.index = batch.recordCount
		batch.lineSources = append(batch.lineSources, source)
		batch.body = append(append(batch.body, line...), '\n')
		batch.droppedLinks += int64(droppedLinks)
	})
}

// addSeparateRequest sends body, one record in any input format, in a batch of its
// own, because a request has only one format.
func (p *pipeline) addSeparateRequest(ctx context.Context, source recordSource, body []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.flushLocked(ctx); err != nil {
		return err
	}
	p.pending.body, p.pending.lineSources, p.pending.recordCount = body, []recordSource{source}, 1
	p.pending.progressByFile[source.file] = source.getProgress()
	return p.flushLocked(ctx)
}

func (p *pipeline) addProblem(ctx context.Context, found problem) error {
	var progress fileProgress
	if found.reason != "" {
		progress = found.source.getProgress()
	}
	return p.addRecord(ctx, found.source.file, progress, func(batch *ingestBatch) {
		found.source.index = batch.recordCount
		batch.problems = append(batch.problems, found)
	})
}

func (p *pipeline) addSkip(ctx context.Context, source recordSource, reason string) error {
	return p.addRecord(ctx, source.file, source.getProgress(), func(batch *ingestBatch) { batch.skippedByReason[reason]++ })
}

// addProgress advances file once the records that were added before are settled.
func (p *pipeline) addProgress(ctx context.Context, file *inputFile, progress fileProgress) error {
	return p.addRecord(ctx, file, progress, func(*ingestBatch) {})
}

// addRecord adds a record that advances file by progress once its batch is settled.
func (p *pipeline) addRecord(ctx context.Context, file *inputFile, progress fileProgress, add func(*ingestBatch)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	add(p.pending)
	progress.addProgress(p.pending.progressByFile[file])
	p.pending.progressByFile[file] = progress
	p.pending.recordCount++
	if len(p.pending.body) < batchBytes && p.pending.recordCount < maxBatchRecords {
		return nil
	}
	return p.flushLocked(ctx)
}

func (p *pipeline) flush(ctx context.Context) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.flushLocked(ctx)
}

func (p *pipeline) flushPeriodically(ctx context.Context) {
	for ticks := time.Tick(flushInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			p.flushIfIdle(ctx)
		}
	}
}

// flushIfAbove sends the pending batch if its body has more than maxBodyBytes.
func (p *pipeline) flushIfAbove(ctx context.Context, maxBodyBytes int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pending.body) <= maxBodyBytes {
		return nil
	}
	return p.flushLocked(ctx)
}

// flushIfIdle sends a partial batch, unless it would wait for room: the batch can
// then grow in the meantime.
func (p *pipeline) flushIfIdle(ctx context.Context) {
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	if p.inFlightBytes.TryAcquire(batchBytes) {
		p.inFlightBytes.Release(batchBytes)
		// The only error is the end of ctx, which run reports.
		_ = p.flushLocked(ctx)
	}
}

// flushLocked starts the request of the pending batch once there is room for it.
func (p *pipeline) flushLocked(ctx context.Context) error {
	batch := p.pending
	if batch.recordCount == 0 {
		return context.Cause(ctx)
	}
	// A batch takes one slot, and a batch with a very long line takes several.
	weight := min(max(int64(len(batch.body))/batchBytes, 1)*batchBytes, p.maxInFlightBytes)
	if err := p.inFlightBytes.Acquire(ctx, weight); err != nil {
		return context.Cause(ctx)
	}
	select {
	case body := <-p.spareBodies:
		p.pending = newIngestBatch(body[:0])
	default:
		p.pending = newIngestBatch(make([]byte, 0, min(len(batch.body), batchBytes)*9/8))
	}
	batch.readBytes, batch.done = p.readBytes.Load(), make(chan struct{})
	go func() {
		defer close(batch.done)
		defer p.inFlightBytes.Release(weight)
		response, err := p.sendBatch(ctx, batch)
		if err != nil {
			p.abort(err)
			return
		}
		batch.body, batch.lineSources, batch.response = nil, nil, response
	}()
	return p.enqueue(ctx, batch)
}

func (p *pipeline) enqueue(ctx context.Context, batch *ingestBatch) error {
	select {
	case p.unsettled <- batch:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// sendBatch commits batch and adds the gateway's rejections to its problems.
func (p *pipeline) sendBatch(ctx context.Context, batch *ingestBatch) (*api.IngestResponse, error) {
	lineCount := int64(len(batch.lineSources))
	if lineCount == 0 {
		return &api.IngestResponse{}, nil
	}
	response, attemptCount, err := p.config.Send(ctx, batch.body)
	if err == nil && response.Committed > 0 {
		err = p.checkIndexID(response.IndexID)
	}
	if err != nil {
		return nil, err
	}
	// Exit code 0 promises that no record is lost, so every line must be accounted for.
	if accountedCount := response.Committed + response.Skipped + int64(len(response.Rejections)); accountedCount != lineCount {
		return nil, fmt.Errorf("the gateway accounted for %d of the %d lines of a request", accountedCount, lineCount)
	}
	for _, rejection := range response.Rejections {
		lineNumber := cmp.Or(rejection.Line, rejection.Record)
		if lineNumber < 1 || lineNumber > lineCount {
			return nil, fmt.Errorf("the gateway rejected line %d of a request of %d lines: %s", lineNumber, lineCount, rejection.Cause)
		}
		batch.problems = append(batch.problems, problem{source: batch.lineSources[lineNumber-1], reason: rejection.Reason, cause: rejection.Cause})
	}
	p.committedCount.Add(response.Committed)
	// The HTTP transport may still be reading the body of a failed attempt.
	if attemptCount == 1 && cap(batch.body) <= 2*batchBytes {
		select {
		case p.spareBodies <- batch.body:
		default:
		}
	}
	return response, nil
}

// checkIndexID fails unless indexID is the same as in all earlier calls.
func (p *pipeline) checkIndexID(indexID client.Timestamp) error {
	p.indexID.CompareAndSwap(0, uint64(indexID))
	if earlier := client.Timestamp(p.indexID.Load()); earlier != indexID {
		return fmt.Errorf("the cluster was replaced, restored or recovered, so index %s may lack the records that were committed to index %s; start again, with a new checkpoint if you use one", indexID, earlier)
	}
	return nil
}

// settleBatch prints the problems of a committed batch and adds it to summary.
func (p *pipeline) settleBatch(batch *ingestBatch, summary *Summary) {
	slices.SortFunc(batch.problems, func(left, right problem) int { return cmp.Compare(left.source.index, right.source.index) })
	for _, found := range batch.problems {
		message := fmt.Sprintf("%s: %s: %s (%s)", found.source.file.getName(), found.source.position, found.cause, found.reason)
		if found.reason == "" {
			message = found.source.file.getName() + ": " + found.cause
			summary.UnreadableFiles++
		} else {
			found.source.file.progress.RejectedCount += found.source.getProgress().RecordCount
			summary.Rejected++
			summary.RejectedByReason[found.reason]++
		}
		p.reportMessage(message)
	}
	for _, skippedByReason := range []map[string]int64{batch.skippedByReason, batch.response.SkippedByReason} {
		for reason, count := range skippedByReason {
			summary.Skipped += count
			summary.SkippedByReason[reason] += count
		}
	}
	summary.Committed += batch.response.Committed
	summary.Unchanged += batch.response.Unchanged
	summary.DroppedLinks += batch.droppedLinks + batch.response.DroppedLinks
	summary.CommitTimestamp = client.SelectLaterToken(summary.CommitTimestamp, batch.response.CommitTimestamp)
	p.settledBytes.Store(batch.readBytes)
}

func (p *pipeline) reportMessage(message string) {
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	p.config.Report(message)
}

// addClusterCheckpoint makes clusterCheckpoint cover next, which may be zero. A change of the
// timeline shows a possible rollback, which may have lost the records of either.
func (p *pipeline) addClusterCheckpoint(ctx context.Context, next client.Token) error {
	if known := p.clusterCheckpoint; !known.IsZero() && !next.IsZero() && !known.HasSameTimeline(next) {
		for _, token := range []client.Token{known, next} {
			if err := p.config.CheckCommits(ctx, token); err != nil {
				return fmt.Errorf("check the records that were committed earlier: %w", err)
			}
		}
	}
	p.clusterCheckpoint = client.SelectLaterToken(p.clusterCheckpoint, next)
	return nil
}

// advanceFiles adds a settled batch to the progress of its files and to the checkpoint.
// All files advance first, because saving one saves the others too.
func (p *pipeline) advanceFiles(ctx context.Context, batch *ingestBatch) error {
	if err := p.addClusterCheckpoint(ctx, batch.response.Checkpoint); err != nil || p.checkpoint == nil {
		return err
	}
	p.checkpoint.clusterCheckpoint = p.clusterCheckpoint
	for file, progress := range batch.progressByFile {
		progress.MayHaveBlocked = batch.response.SkippedByReason[api.SkipBlocked] > 0 || batch.response.BlocksUnchecked
		file.progress.addProgress(progress)
	}
	for file := range batch.progressByFile {
		if err := p.checkpoint.recordProgress(file); err != nil {
			return err
		}
	}
	return nil
}
