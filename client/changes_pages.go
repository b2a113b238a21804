package client

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A scan of changes requests up to changeScanWindow pages ahead, in up to
	// changeShardWindow shards.
	changeScanWindow, changeShardWindow = 16, 8
	// maxChangePages also counts the pages that later splits have moved out of the window.
	maxChangePages = changeScanWindow + changeShardWindow
)

// changeRange is a range of rows, of which one request reads the first page.
type changeRange struct {
	start, end []byte
	// startColumn is set if the subrange continues inside the row start.
	startColumn *pb.ColumnAddress
	// isUnbounded is set unless a store has estimated that the subrange is about one page.
	isUnbounded         bool
	isRequested, isDone bool

	// The request's goroutine sets these.
	changes rowcodec.Batch
	// isLarge is set once a page has been dropped. The subrange is then requested only as the first.
	isLarge bool
	// remainingStarts cut the rows that the page lacks into subranges.
	remainingStarts [][]byte
	// resumeColumn is the startColumn of the first of them.
	resumeColumn *pb.ColumnAddress
	err          error
}

// readPage reads from whichever shard holds the start of the subrange by now.
func (p *changeRange) readPage(ctx context.Context, source *reader, request *pb.ReadRequest, isReadAhead bool) {
	if p.startColumn != nil {
		request = request.CloneVT()
		request.StartColumn = p.startColumn
	}
	response, coveredEnd, err := source.router.CallFirstShard(ctx, p.start, p.end, &pb.Request{Body: &pb.Request_Read{Read: request}})
	if err == nil {
		err = checkToken(ctx, source.router, source.checkedToken)
	}
	page := response.GetRead()
	if p.isLarge = err == nil && isReadAhead && len(page.GetChanges()) > maxReadAheadBytes; p.isLarge {
		return
	}
	p.changes, p.resumeColumn, p.err = page.GetChanges(), page.GetResumeColumn().CloneVT(), err
	if previous := page.GetResumeRow(); len(previous) > 0 {
		p.remainingStarts = append(p.remainingStarts, bytes.Clone(previous))
		for _, row := range page.SplitRows {
			if bytes.Compare(previous, row) < 0 && bytes.Compare(row, coveredEnd) < 0 {
				p.remainingStarts, previous = append(p.remainingStarts, bytes.Clone(row)), row
			}
		}
	}
	if bytes.Compare(coveredEnd, p.end) < 0 {
		p.remainingStarts = append(p.remainingStarts, coveredEnd)
	}
}

func (p *changeRange) listRemainingSubranges() []*changeRange {
	subranges := make([]*changeRange, len(p.remainingStarts))
	for index, end := len(subranges)-1, p.end; index >= 0; index-- {
		subranges[index], end = &changeRange{start: p.remainingStarts[index], end: end, isUnbounded: p.isUnbounded && index == len(subranges)-1}, p.remainingStarts[index]
	}
	if p.resumeColumn != nil {
		subranges[0].startColumn = p.resumeColumn
	}
	return subranges
}

// selectSubrangesToRequest selects the first subrange even if pageCount, the number of subranges
// that have been requested, is at its limit.
func selectSubrangesToRequest(subranges []*changeRange, pageCount int) (selected []*changeRange) {
	// An unbounded subrange may split into many. Pages read beyond it would then stay in
	// memory, and leave those subranges to be read one at a time.
	isBeyondUnbounded := false
	for index, subrange := range subranges[:min(len(subranges), changeScanWindow)] {
		isAllowed := pageCount+len(selected) < maxChangePages && (subrange.isUnbounded || !isBeyondUnbounded)
		if !subrange.isRequested && (index == 0 || (isAllowed && !subrange.isLarge)) {
			selected = append(selected, subrange)
		}
		isBeyondUnbounded = isBeyondUnbounded || (subrange.isUnbounded && !subrange.isDone)
	}
	return selected
}

// visitChangePages passes the pages of [start, end) that are not empty to visit, in
// order, until it returns false. It requests the next pages in parallel, in one shard too.
func (r *reader) visitChangePages(ctx context.Context, start, end []byte, request *pb.ReadRequest, visit func(rowcodec.Batch) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	// subranges cover the rows from the next page up to start.
	var subranges []*changeRange
	answered, pageCount := make(chan *changeRange, maxChangePages+1), 0
	for ctx.Err() == nil {
		for len(subranges) < changeShardWindow && bytes.Compare(start, end) < 0 {
			shardEnd, err := r.router.FindShardEnd(ctx, start)
			if err != nil {
				return err
			}
			subrange := &changeRange{start: start, end: rowcodec.GetLesserRow(shardEnd, end), isUnbounded: true}
			subranges, start = append(subranges, subrange), subrange.end
		}
		if len(subranges) == 0 {
			return nil
		}
		for _, subrange := range selectSubrangesToRequest(subranges, pageCount) {
			subrange.isRequested, pageCount = true, pageCount+1
			isReadAhead := subrange != subranges[0]
			requests.Go(func() {
				subrange.readPage(ctx, r, request, isReadAhead)
				answered <- subrange
			})
		}
		if first := subranges[0]; first.isDone && len(answered) == 0 {
			subranges, pageCount = slices.Delete(subranges, 0, 1), pageCount-1
			if len(first.changes) > 0 && !visit(first.changes) {
				return nil
			}
			continue
		}
		subrange := <-answered
		if subrange.isLarge {
			subrange.isRequested, pageCount = false, pageCount-1
			continue
		}
		subrange.isDone = true
		if subrange.err != nil {
			return subrange.err
		}
		subranges = slices.Insert(subranges, slices.Index(subranges, subrange)+1, subrange.listRemainingSubranges()...)
	}
	return context.Cause(ctx)
}
