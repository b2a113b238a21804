package revisit

import (
	"context"
	"errors"
	"io"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/warc"
)

// maxRecordsBeforeRequest is where the search of another input ends if it has had no
// request. A crawler that records requests does so from its first fetch on.
const maxRecordsBeforeRequest = 100

var errNoRequests = errors.New("input has no request records")

// IndexRequests reads an input for the requests that are not next to their responses, so
// that FindRequest knows them. Unless isExhaustive, it stops if the input starts without requests.
func (r *Resolver) IndexRequests(ctx context.Context, reader io.Reader, isExhaustive bool) error {
	recordCount := 0
	err := r.scanInput(ctx, reader, false, func(_ *warc.Record, exchange *warc.Exchange) (string, error) {
		isExhaustive = isExhaustive || exchange != nil && exchange.GetRequestKind().IsKnown()
		if recordCount++; !isExhaustive && recordCount >= maxRecordsBeforeRequest {
			return "", errNoRequests
		}
		return "", nil
	})
	if errors.Is(err, errNoRequests) {
		return nil
	}
	return err
}

// FindRequest is the input.Options.FindRequest for the inputs that IndexRequests has read.
func (r *Resolver) FindRequest(response *warc.Exchange) (warc.RequestKind, error) {
	for _, key := range response.ListIndexKeys() {
		if kind, err := r.loadRequestKind(requestPrefix + key); kind.IsKnown() || err != nil {
			return kind, err
		}
	}
	return warc.RequestUnrecorded, nil
}

// scanInput calls visit with each record of reader, and indexes the distant requests. If
// visit returns a rank, the kind of the record's request is stored for it.
func (r *Resolver) scanInput(ctx context.Context, reader io.Reader, hasTrustedFraming bool, visit func(*warc.Record, *warc.Exchange) (rank string, err error)) error {
	// The table keeps its first error, which storeKinds returns.
	pairer := warc.Pairer[string]{HasOtherInputs: true, VisitDistant: func(request *warc.Exchange) {
		for _, key := range request.ListIndexKeys() {
			_ = r.storeRequestKind(requestPrefix+key, request.GetRequestKind())
		}
	}}
	storeKinds := func() error {
		for rank, pairing, ok := pairer.PopItem(); ok; rank, pairing, ok = pairer.PopItem() {
			if rank != "" && pairing.Request >= warc.RequestMissing {
				_ = r.storeRequestKind(originalRequestPrefix+rank, pairing.Request)
			}
			if rank != "" && pairing.VoidingCandidate.IsKnown() {
				_ = r.storeRequestKind(voidingCandidatePrefix+rank, pairing.VoidingCandidate)
			}
		}
		return r.table.getError()
	}
	err := input.ScanWARC(ctx, reader, hasTrustedFraming, func(record *warc.Record) error {
		exchange := warc.DescribeExchange(record)
		rank, err := visit(record, exchange)
		if err != nil {
			return err
		}
		pairer.PushItem(rank, 0, exchange, rank != "")
		return storeKinds()
	})
	if err != nil {
		return err
	}
	pairer.FinishStream(false)
	return storeKinds()
}

// storeRequestKind keeps the greatest kind, so that the order of the inputs does not matter.
func (r *Resolver) storeRequestKind(key string, kind warc.RequestKind) error {
	r.rankMutex.Lock()
	defer r.rankMutex.Unlock()
	if storedKind, err := r.loadRequestKind(key); err != nil || storedKind >= kind {
		return err
	}
	return r.table.setValue(key, []byte{byte(kind)})
}

func (r *Resolver) loadRequestKind(key string) (warc.RequestKind, error) {
	value, found, err := r.table.getValue(key)
	if !found {
		return warc.RequestUnrecorded, err
	}
	return warc.RequestKind(value[0]), nil
}
