package client

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A scan of changes requests up to changeScanWindow pages ahead, in up to
	// changeShardWindow shards.
	changeScanWindow, changeShardWindow = 16, 8
	// maxChangePages also counts the pages that later splits have moved out of the window.
	maxChangePages = changeScanWindow + changeShardWindow
)

// changePiece is a range of rows, of which one request reads the first page.
type changePiece struct {
	start, end []byte
	// startColumn is set if the piece continues inside the row start.
	startColumn *pb.ColumnAddress
	// isUnbounded is set unless a store has estimated that the piece is about one page.
	isUnbounded         bool
	isRequested, isDone bool

	// The request's goroutine sets these.
	changes rowcodec.Batch
	// remainingStarts cut the rows that the page lacks into pieces.
	remainingStarts [][]byte
	// resumeColumn is the startColumn of the first of them.
	resumeColumn *pb.ColumnAddress
	err          error
}

// readPage reads from whichever shard holds the start of the piece by now.
func (p *changePiece) readPage(ctx context.Context, source *reader, request *pb.ReadRequest) {
	if p.startColumn != nil {
		request = request.CloneVT()
		request.StartColumn = p.startColumn
	}
	response, coveredEnd, err := source.router.CallFirstShard(ctx, p.start, p.end, &pb.Request{Body: &pb.Request_Read{Read: request}})
	if err == nil {
		err = checkToken(ctx, source.router, source.checkedToken)
	}
	page := response.GetRead()
	p.changes, p.resumeColumn, p.err = page.GetChanges(), page.GetResumeColumn(), err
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

func (p *changePiece) listRemainingPieces() []*changePiece {
	pieces := make([]*changePiece, len(p.remainingStarts))
	for index, end := len(pieces)-1, p.end; index >= 0; index-- {
		pieces[index], end = &changePiece{start: p.remainingStarts[index], end: end, isUnbounded: p.isUnbounded && index == len(pieces)-1}, p.remainingStarts[index]
	}
	if p.resumeColumn != nil {
		pieces[0].startColumn = p.resumeColumn
	}
	return pieces
}

// selectPiecesToRequest selects the first piece even if pageCount, the number of pieces
// that have been requested, is at its limit.
func selectPiecesToRequest(pieces []*changePiece, pageCount int) (selected []*changePiece) {
	// An unbounded piece may split into many. Pages read beyond it would then stay in
	// memory, and leave those pieces to be read one at a time.
	isBeyondUnbounded := false
	for index, piece := range pieces[:min(len(pieces), changeScanWindow)] {
		isAllowed := pageCount+len(selected) < maxChangePages && (piece.isUnbounded || !isBeyondUnbounded)
		if !piece.isRequested && (index == 0 || isAllowed) {
			selected = append(selected, piece)
		}
		isBeyondUnbounded = isBeyondUnbounded || (piece.isUnbounded && !piece.isDone)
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
	// pieces cover the rows from the next page up to start.
	var pieces []*changePiece
	answered, pageCount := make(chan *changePiece, maxChangePages+1), 0
	for ctx.Err() == nil {
		for len(pieces) < changeShardWindow && bytes.Compare(start, end) < 0 {
			shardEnd, err := r.router.FindShardEnd(ctx, start)
			if err != nil {
				return err
			}
			piece := &changePiece{start: start, end: rowcodec.GetLesserRow(shardEnd, end), isUnbounded: true}
			pieces, start = append(pieces, piece), piece.end
		}
		if len(pieces) == 0 {
			return nil
		}
		for _, piece := range selectPiecesToRequest(pieces, pageCount) {
			piece.isRequested, pageCount = true, pageCount+1
			requests.Go(func() {
				piece.readPage(ctx, r, request)
				answered <- piece
			})
		}
		if first := pieces[0]; first.isDone && len(answered) == 0 {
			pieces, pageCount = slices.Delete(pieces, 0, 1), pageCount-1
			if len(first.changes) > 0 && !visit(first.changes) {
				return nil
			}
			continue
		}
		piece := <-answered
		piece.isDone = true
		if piece.err != nil {
			return piece.err
		}
		pieces = slices.Insert(pieces, slices.Index(pieces, piece)+1, piece.listRemainingPieces()...)
	}
	return context.Cause(ctx)
}
