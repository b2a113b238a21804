package revisit

import (
	"cmp"
	"context"
	"io"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/internal/pairing"
	"github.com/cutwater/cutwater/crawl/warc"
)

// IndexRequests reads an input for FindRequest. No input may be indexed twice.
func (r *Resolver) IndexRequests(ctx context.Context, reader io.Reader) error {
	return r.scanInput(ctx, reader, r.requests, func(*warc.Record) (string, error) { return "", nil })
}

// FindRequest is the input.Options.FindRequest for the inputs that IndexRequests has read.
func (r *Resolver) FindRequest(response *warc.Exchange) (warc.RequestKinds, error) {
	return r.requests.FindRequest(response, r.overrides.AssumesGET)
}

// FindLinkedRequest is FindRequest for an input that IndexRequests could read only in part. It
// returns zero unless an ID links response to a request.
func (r *Resolver) FindLinkedRequest(response *warc.Exchange) warc.RequestKinds {
	return r.requests.FindLinkedRequest(response)
}

// GetRequestIndex returns the input.SharedRequests.Index of a stream, whose records FindRequest then covers too.
func (r *Resolver) GetRequestIndex() *input.RequestIndex { return r.requests }

// pairedOriginal is the item of a record in a pairing window. rank is empty unless it is an original.
type pairedOriginal struct {
	rank     string
	exchange *warc.Exchange
}

// visitFunc takes a record. If it returns a rank, the result of the record's pairing is stored for it.
type visitFunc func(*warc.Record) (rank string, err error)

// inputScan pairs the records of one input.
type inputScan struct {
	resolver *Resolver
	visit    visitFunc
	window   pairing.Window[pairedOriginal]
	// err is the first failure. Later records are ignored.
	err error
}

// newInputScan returns a scan that calls visit with each record, and adds the unlinked ones to index.
func (r *Resolver) newInputScan(index *pairing.Index, visit visitFunc) *inputScan {
	return &inputScan{resolver: r, visit: visit, window: pairing.Window[pairedOriginal]{
		VisitUnlinked: index.AddUnlinked, VisitNonAdjacent: index.AddRequestIDs,
	}}
}

// addRecord returns s.err.
func (s *inputScan) addRecord(record *warc.Record) error {
	original := pairedOriginal{exchange: warc.DescribeExchange(record)}
	if s.err == nil {
		original.rank, s.err = s.visit(record)
	}
	if s.err == nil {
		s.window.PushItem(original, 0, original.exchange, original.rank != "")
		s.storePairings()
	}
	return s.err
}

func (s *inputScan) storePairings() {
	for original := range s.window.PopItems() {
		if original.rank != "" && original.exchange != nil && original.exchange.Role == warc.RoleResponse {
			s.err = cmp.Or(s.err, s.resolver.storePairing(original))
		}
	}
}

// finishInput returns s.err.
func (s *inputScan) finishInput() error {
	s.window.FinishStream()
	s.storePairings()
	return s.err
}

// scanInput passes all of reader to a newInputScan.
func (r *Resolver) scanInput(ctx context.Context, reader io.Reader, index *pairing.Index, visit visitFunc) error {
	scan := r.newInputScan(index, visit)
	if err := input.ScanWARC(ctx, reader, input.Options{Overrides: r.overrides}, scan.addRecord); err != nil {
		return err
	}
	return scan.finishInput()
}

// storePairing combines the results for all copies of a record, so that the order of the inputs
// does not matter.
func (r *Resolver) storePairing(original pairedOriginal) error {
	r.rankMutex.Lock()
	defer r.rankMutex.Unlock()
	combined := *original.exchange
	var earlier warc.Exchange
	if _, err := r.loadValue(pairingPrefix+original.rank, &earlier); err != nil {
		return err
	}
	combined.Request |= earlier.Request
	combined.FallbackRequest |= earlier.FallbackRequest
	combined.ExpectsRequest = combined.ExpectsRequest || earlier.ExpectsRequest
	combined.IsAmongRequests = combined.IsAmongRequests || earlier.IsAmongRequests
	combined.NamesItsRequest = combined.NamesItsRequest || earlier.NamesItsRequest
	return r.storeValue(pairingPrefix+original.rank, combined)
}
