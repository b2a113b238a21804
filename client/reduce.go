package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"iter"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/protocol/reduce"
	"github.com/cutwater/cutwater/proto/pb"
)

// ReduceFunction computes a small result from consecutive pages, each of which is valid
// until the next. It must read the first page, may stop after any, and must be safe for
// concurrent use.
type ReduceFunction func(pages iter.Seq[RowPage]) ([]byte, error)

// Reducer is a computation over rows. It runs in the stores if it is linked into their
// binary, so that no row crosses the network, and otherwise in the client.
type Reducer struct {
	name    string
	factory reduce.Factory
}

// RegisterReducer must be called during package initialization. name must change whenever
// the meaning of the argument or of the result does.
func RegisterReducer(name string, newFunction func(argument []byte) (ReduceFunction, error)) *Reducer {
	reducer := &Reducer{name, func(argument []byte) (reduce.Function, error) {
		reducePages, err := newFunction(argument)
		return func(batches iter.Seq[[]byte]) ([]byte, error) {
			return reducePages(func(yield func(RowPage) bool) {
				batches(func(batch []byte) bool { return yield(RowPage{batch}) })
			})
		}, err
	}}
	reduce.RegisterFactory(name, reducer.factory)
	return reducer
}

// Reduction is a Reducer with its argument and snapshot. It is safe for concurrent use.
type Reduction struct {
	snapshot         *Snapshot
	name             string
	argument         []byte
	argumentHash     [sha256.Size]byte
	getLocalFunction func() (reduce.Function, error)
}

// NewReduction sends no request. Stores cache argument, so it may be large.
func (s *Snapshot) NewReduction(reducer *Reducer, argument []byte) *Reduction {
	return &Reduction{s, reducer.name, argument, sha256.Sum256(argument), sync.OnceValues(func() (reduce.Function, error) { return reducer.factory(argument) })}
}

// ReduceFirstRows reduces as many of the first rows of a range, which must not be empty,
// as a store reads in a fraction of a second. It reads them as ScanRowPages does. reduced
// is the range that result stands for: the rest starts at its End, unless that is rows.End.
func (r *Reduction) ReduceFirstRows(ctx context.Context, rows Range) (result []byte, reduced SizedRange, err error) {
	start, end, err := rows.getSpan()
	if err != nil {
		return nil, reduced, err
	}
	sendRequest := func(argument []byte) (*pb.BulkScanResponse, error) {
		return r.snapshot.sendBulkScan(ctx, start, end, &pb.BulkScanRequest{
			Timestamp: uint64(r.snapshot.Timestamp()), Reducer: r.name, ArgumentHash: r.argumentHash[:], Argument: argument,
		})
	}
	response, err := sendRequest(nil)
	for err == nil && response.NeedsArgument {
		response, err = sendRequest(r.argument)
	}
	if err != nil {
		return nil, reduced, err
	}
	if reduced = (SizedRange{rows, response.ByteCount}); !bytes.Equal(response.End, end) {
		reduced.End = decodeKey(response.End, nil).Row
	}
	if response.IsReduced {
		return response.Content, reduced, nil
	}
	reducePages, err := r.getLocalFunction()
	if err == nil {
		result, err = reducePages(slices.Values([][]byte{response.Content}))
	}
	return result, reduced, err
}
