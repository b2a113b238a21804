// Package revisit resolves the revisit records of a set of WARC or WAT inputs against
// their originals: the records whose content they repeat, wherever those are in the set.
//
// A first pass over the inputs ingests everything else and collects the revisits. Only if
// there are any, a second pass picks out their originals. The package also indexes the
// requests of a set of files. State that grows with the input is in temporary files.
// For a pipe or upload, those hold all pages, other text and request headers, compressed, in up
// to half of the free space. Past that, only an input that has revisits of pages fails.
package revisit

import (
	"bytes"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/internal/pairing"
	"github.com/cutwater/cutwater/crawl/internal/tempfile"
	"github.com/cutwater/cutwater/crawl/warc"
)

// The key prefixes of a Resolver's table.
const (
	// revisitPrefix and a sequence number map to a storedRevisit.
	revisitPrefix = "r"
	// referencePrefix and a key of warc.ListRevisitKeys are present if a deferred revisit has that key.
	// The value is empty, or the greatest rank among the originals with the key, or ambiguousRank.
	referencePrefix = "k"
	// directivesPrefix and a URL are present if a deferred revisit of that URL needs the header of its
	// original. The value is empty, or that of addDirectives.
	directivesPrefix = "d"
	// pairingPrefix and a rank map to that original's warc.Exchange.
	pairingPrefix = "m"
	// originalPrefix and a rank map to a WARC record.
	originalPrefix = "o"
)

type storedRevisit struct {
	InputIndex int
	Position   input.Position
	Record     []byte
	Request    warc.RequestKinds
}

// Resolver resolves the revisits of one set of inputs. It creates no
// file until it needs one. Its phases are in this order:
//
//  1. AddRevisit, the streams of RetainStream, IndexRequests, FindRequest and FindLinkedRequest, concurrently.
//  2. FindOriginals, for each input that can be read again, concurrently.
//  3. ReadRecords.
//
// Close may be called at any time, and makes the calls in progress fail. A failure of a
// temporary file wraps input.ErrTemporaryFile.
type Resolver struct {
	// HasUnreadInput may be set before phase 3. A revisit then takes only a body, and only by its
	// digest or from a response that an ID links to its request.
	HasUnreadInput bool

	overrides input.Overrides
	// requests is filled in phase 1, and originalRequests in the later ones.
	requests, originalRequests *pairing.Index
	table                      tempfile.Table
	spool                      tempfile.Spool
	revisitCount, streamCount  atomic.Int64
	// needsDirectives reports that the table has a key with directivesPrefix.
	needsDirectives atomic.Bool
	// rankMutex makes the comparison and replacement of a rank or a request kind atomic.
	rankMutex sync.Mutex
}

// NewResolver returns a Resolver for inputs that are read with overrides.
func NewResolver(overrides input.Overrides) *Resolver {
	return &Resolver{overrides: overrides, requests: pairing.NewIndex(nil), originalRequests: pairing.NewIndex(nil)}
}

// ReadStream is input.ReadRecords for a set of one input. It delivers the revisits of
// pages after all other records.
func ReadStream(ctx context.Context, reader io.Reader, budget *input.Budget, overrides input.Overrides, handle func(input.Record) error) error {
	resolver := NewResolver(overrides)
	defer resolver.Close()
	options := input.Options{Budget: budget, Overrides: overrides}
	resolver.RetainStream(&options)
	err := input.ReadRecords(ctx, reader, options, func(record input.Record) error {
		if record.Revisit != nil {
			return resolver.AddRevisit(0, record)
		}
		return handle(record)
	})
	if err != nil {
		return err
	}
	return resolver.ReadRecords(ctx, budget, func(_ int, record input.Record) error { return handle(record) })
}

// AddRevisit defers record, whose Revisit is set. inputIndex is the caller's name for its input.
func (r *Resolver) AddRevisit(inputIndex int, record input.Record) error {
	var keys []string
	for _, key := range warc.ListRevisitKeys(record.Revisit) {
		keys = append(keys, referencePrefix+key)
	}
	if directives := warc.DescribeDirectives(record.Revisit); !directives.HasHeader {
		keys = append(keys, directivesPrefix+directives.URL)
		r.needsDirectives.Store(true)
	}
	for _, key := range keys {
		if err := r.table.SetValue(key, nil); err != nil {
			return err
		}
	}
	stored := storedRevisit{inputIndex, record.Position, record.Revisit.AppendTo(nil), record.Request}
	return r.storeValue(formatRevisitKey(r.revisitCount.Add(1)-1), stored)
}

// HasRevisits reports whether AddRevisit was called. If not, the later phases are needless.
func (r *Resolver) HasRevisits() bool { return r.revisitCount.Load() > 0 }

// GetError returns the failure of a temporary file after which no revisit can be resolved.
func (r *Resolver) GetError() error { return r.table.GetError() }

// FindOriginals reads an input for the records that the revisits refer to.
func (r *Resolver) FindOriginals(ctx context.Context, reader io.Reader) error {
	return r.scanInput(ctx, reader, r.originalRequests, r.addCandidate)
}

// ReadRecords calls handle with the outcome of each revisit, at the position and in the
// order of AddRevisit. One without an original keeps warc.SkipUnresolvedRevisit.
func (r *Resolver) ReadRecords(ctx context.Context, budget *input.Budget, handle func(inputIndex int, record input.Record) error) error {
	if !r.HasRevisits() {
		return nil
	} else if err := r.findRetainedOriginals(ctx); err != nil {
		return err
	}
	// The resolved records form a WARC stream, so that they are parsed like any other.
	reader, writer := io.Pipe()
	defer func() { _ = reader.Close() }()
	go func() { writer.CloseWithError(r.writeResolved(writer)) }()
	var sequenceNumber int64
	// It is called just before the record is delivered.
	findRequest := func(*warc.Exchange) (warc.RequestKinds, error) {
		revisit, err := r.loadRevisit(sequenceNumber)
		return revisit.Request, err
	}
	err := input.ReadRecords(ctx, reader, input.Options{Budget: budget, FindRequest: findRequest, HasTrustedFraming: true}, func(record input.Record) error {
		revisit, err := r.loadRevisit(sequenceNumber)
		if err != nil {
			return err
		}
		sequenceNumber++
		record.Position = revisit.Position
		return handle(revisit.InputIndex, record)
	})
	if revisitCount := r.revisitCount.Load(); err == nil && sequenceNumber != revisitCount {
		return fmt.Errorf("resolved records gave %d outcomes for %d revisits", sequenceNumber, revisitCount)
	}
	return err
}

// writeResolved writes exactly one record for each revisit.
func (r *Resolver) writeResolved(writer io.Writer) error {
	var buffer []byte
	for sequenceNumber := range r.revisitCount.Load() {
		revisit, err := r.loadRevisit(sequenceNumber)
		if err != nil {
			return err
		}
		resolved, err := r.resolveRevisit(revisit)
		if err != nil {
			return err
		}
		buffer = resolved.AppendTo(buffer[:0])
		if _, err := writer.Write(buffer); err != nil {
			return err
		}
	}
	return nil
}

func (r *Resolver) loadRevisit(sequenceNumber int64) (revisit storedRevisit, err error) {
	_, err = r.loadValue(formatRevisitKey(sequenceNumber), &revisit)
	return revisit, err
}

func (r *Resolver) storeValue(key string, value any) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(value); err != nil {
		return err
	}
	return r.table.SetValue(key, encoded.Bytes())
}

// loadValue leaves target unchanged if the value of key is absent or empty.
func (r *Resolver) loadValue(key string, target any) (found bool, err error) {
	value, found, err := r.table.GetValue(key)
	if len(value) > 0 {
		err = gob.NewDecoder(bytes.NewReader(value)).Decode(target)
	}
	return found, err
}

// Close deletes the temporary files.
func (r *Resolver) Close() {
	r.table.Close()
	r.spool.Close()
	r.requests.Close()
	r.originalRequests.Close()
}

func formatRevisitKey(sequenceNumber int64) string {
	return fmt.Sprintf("%s%016x", revisitPrefix, sequenceNumber)
}
