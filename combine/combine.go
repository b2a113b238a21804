// Package combine maintains user-defined aggregates that many transactions update at
// once. It uses only the public client and observer packages.
//
// A counter already sums integers without conflicts. A Queue is for any other
// commutative operation, and for reacting to the result: a transaction appends updates,
// which conflicts with nothing, and an observer later folds them into one value for
// each key. That observer deletes an update in the transaction that applies it, so each
// counts exactly once.
package combine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/observer"
)

const (
	defaultBucketCount = 32
	// maxBatchSegments bounds the scans of one transaction, which run one after another.
	maxBatchSegments = 8
	// A segment has the updates to one bucket whose transactions started within one
	// segmentDuration. Deleted updates slow a scan until garbage collection, so a scan
	// of a whole bucket would cost as much as the retention period's traffic.
	segmentDuration = 4 * time.Second
	// A run reads cells of updates until it has maxRunBytes, and applies at most maxRunKeys
	// keys and about maxRunBytes of values. The rest of a transaction is for OnChange.
	maxRunBytes = 8 << 20
	maxRunKeys  = 16 << 10

	segmentTerminator = "\x00"
	updateTableSuffix = "_updates"
	// valueColumn holds values and updates. notifiedColumn is only notified, so that
	// deleting an update causes no further run.
	valueColumn, notifiedColumn = "v", "n"
)

// Queue is a map from keys to aggregates. It holds no state, so each process declares
// its own.
type Queue[Value any] struct {
	// Name is that of the observer and of the table of values. Pending updates are in the
	// table Name+"_updates", so Name has at most 24 characters.
	Name  string
	Codec Codec[Value]
	// Combine folds a key's stored value, if any, and its updates into the next value,
	// or returns false to remove the key. The result must not depend on their order, or on
	// how they are divided among calls.
	Combine func(values []Value) (combined Value, exists bool)
	// OnChange, if set, gets the keys whose value changes, in ascending order. Its writes
	// commit together with those values. As an observer, it may be called again.
	OnChange func(ctx context.Context, transaction client.ReadWriter, changes []Change[Value]) error
	// BucketCount is the number of parts into which keys are hashed, to be combined in
	// parallel. The default is 32, and it may change at any time.
	BucketCount int
}

// Change is a key's step from one value to the next. An absent value is zero.
type Change[Value any] struct {
	Key             string
	Old, New        Value
	Existed, Exists bool
}

// Entry is a key with its value.
type Entry[Value any] struct {
	Key   string
	Value Value
}

// Add appends an update for each key. They take effect after the transaction has
// committed, once a worker runs the queue's observer.
func (q Queue[Value]) Add(transaction client.ReadWriter, updates map[string]Value) error {
	if q.BucketCount < 0 {
		return fmt.Errorf("queue %q: BucketCount is %d, expected a positive number", q.Name, q.BucketCount)
	}
	buckets := map[uint64][]byte{}
	for key, update := range updates {
		// The observer could never store such a key, and would fail the whole segment.
		if len(key) > client.MaxRowLength {
			return fmt.Errorf("queue %q: %w: key %.100q has %d bytes; the limit is %d", q.Name, client.ErrInvalidKey, key, len(key), client.MaxRowLength)
		}
		encoded, err := q.Codec.Encode(update)
		if err != nil {
			return fmt.Errorf("queue %q: encode the update of key %.100q: %w", q.Name, key, err)
		}
		bucket := xxhash.Sum64String(key) % uint64(cmp.Or(q.BucketCount, defaultBucketCount))
		buckets[bucket] = appendUpdate(buckets[bucket], key, encoded)
	}
	start := transaction.StartTimestamp()
	// The random part separates the calls of one transaction.
	table, suffix := q.Name+updateTableSuffix, fmt.Sprintf("%s%s-%x", segmentTerminator, start, rand.Uint64())
	for bucket, packed := range buckets {
		segment := fmt.Sprintf("%04d-%d", bucket, start.Time().Truncate(segmentDuration).Unix())
		transaction.Set(client.Key{Table: table, Row: segment + suffix, Column: valueColumn}, packed)
		transaction.Notify(client.Key{Table: table, Row: segment, Column: notifiedColumn})
	}
	return nil
}

// Get returns the value of a key, without the updates that are pending.
func (q Queue[Value]) Get(ctx context.Context, reader client.Reader, key string) (value Value, exists bool, err error) {
	cell, err := reader.Get(ctx, q.getValueKey(key))
	if err != nil || !cell.Exists {
		return value, false, err
	}
	value, err = q.decodeValue(key, cell.Value)
	return value, err == nil, err
}

// Scan yields the entries whose key starts with prefix, in ascending order. It ends
// after yielding an error.
func (q Queue[Value]) Scan(ctx context.Context, reader client.Reader, prefix string) iter.Seq2[Entry[Value], error] {
	return func(yield func(Entry[Value], error) bool) {
		rows := client.NewPrefixRange(q.Name, prefix)
		rows.Column = valueColumn
		for cell, err := range reader.Scan(ctx, rows) {
			entry := Entry[Value]{Key: cell.Row}
			if err == nil {
				entry.Value, err = q.decodeValue(cell.Row, cell.Value)
			}
			if !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// Observer returns the observer that applies the updates. upstream has the observers
// that call Add, if any, for observer.Wait.
//
// It needs no ack: two runs for one update both write its cell, so at most one commits. Its
// backfill finds the updates that were added while it was not registered.
func (q Queue[Value]) Observer(upstream ...observer.Observer) observer.Observer {
	return observer.Observer{
		Name: q.Name, Table: q.Name + updateTableSuffix, Column: notifiedColumn, Backfill: true, BackfillColumn: valueColumn,
		Weak: true, Upstream: upstream, MaxBatchRows: maxBatchSegments, Observe: q.applySegments,
	}
}

func (q Queue[Value]) applySegments(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	// The backfill notifies the row of an update, which starts with its segment.
	segments := make([]string, len(rows))
	for index, row := range rows {
		segments[index] = getSegment(row)
	}
	// The oldest updates come first, so that no steady backlog of later ones holds back the watermark.
	segments = slices.Compact(segments)
	slices.SortStableFunc(segments, compareSegmentTimes)
	updateCells, unreadSegments, err := q.readUpdateCells(ctx, transaction, segments)
	if err != nil {
		return err
	}
	updates, keys, err := q.decodeUpdates(updateCells)
	if err != nil {
		return err
	}
	cells, err := q.readValues(ctx, transaction, keys)
	if err != nil {
		return err
	}
	var changes []Change[Value]
	for byteCount := 0; len(cells) > 0 && byteCount < maxRunBytes; cells = cells[1:] {
		change, writtenBytes, err := q.applyUpdates(transaction, cells[0], updates[cells[0].Row])
		if err != nil {
			return err
		}
		if delete(updates, cells[0].Row); writtenBytes > 0 {
			changes, byteCount = append(changes, change), byteCount+writtenBytes
		}
	}
	retainedSegments := retainUpdates(transaction, updateCells, func(key string) bool { return updates[key] != nil })
	if q.OnChange != nil && len(changes) > 0 {
		slices.SortFunc(changes, func(first, second Change[Value]) int { return strings.Compare(first.Key, second.Key) })
		if err := q.OnChange(ctx, transaction, changes); err != nil {
			return err
		}
	}
	// A segment covers only segmentDuration, so its partial progress would hardly raise the watermark.
	incompleteRows := map[string]client.Timestamp{}
	for _, row := range rows {
		if segment := getSegment(row); retainedSegments[segment] || slices.Contains(unreadSegments, segment) {
			incompleteRows[row] = 0
		}
	}
	if len(incompleteRows) > 0 {
		return &observer.IncompleteError{ProcessedThrough: incompleteRows}
	}
	return nil
}

// getSegment returns the segment of a row of the table of updates.
func getSegment(row string) string {
	segment, _, _ := strings.Cut(row, segmentTerminator)
	return segment
}

// compareSegmentTimes compares the decimal Unix times that follow the buckets.
func compareSegmentTimes(first, second string) int {
	_, firstTime, _ := strings.Cut(first, "-")
	_, secondTime, _ := strings.Cut(second, "-")
	return cmp.Or(cmp.Compare(len(firstTime), len(secondTime)), strings.Compare(firstTime, secondTime))
}

// readUpdateCells returns the first cells of updates in segments, and the segments that may have others.
func (q Queue[Value]) readUpdateCells(ctx context.Context, reader client.Reader, segments []string) (cells []client.Cell, unreadSegments []string, _ error) {
	byteCount := 0
	for index, segment := range segments {
		for cell, err := range reader.Scan(ctx, client.NewPrefixRange(q.Name+updateTableSuffix, segment+segmentTerminator)) {
			if err != nil || byteCount >= maxRunBytes {
				return cells, segments[index:], err
			}
			cells, byteCount = append(cells, cell), byteCount+len(cell.Row)+len(cell.Value)
		}
	}
	return cells, nil, nil
}

// decodeUpdates returns the updates of cells by key, and the keys in the order of their first update.
func (q Queue[Value]) decodeUpdates(cells []client.Cell) (updates map[string][]Value, keys []string, _ error) {
	updates = map[string][]Value{}
	for _, cell := range cells {
		// A decoded update may share these bytes, and Combine may modify it.
		for packed := bytes.Clone(cell.Value); len(packed) > 0; {
			key, encoded, rest, isValid := cutUpdate(packed)
			if !isValid {
				return nil, nil, fmt.Errorf("queue %q: the updates in cell %s are malformed", q.Name, cell.Key)
			}
			update, err := q.decodeValue(key, encoded)
			if err != nil {
				return nil, nil, err
			}
			if updates[key] == nil {
				keys = append(keys, key)
			}
			updates[key], packed = append(updates[key], update), rest
		}
	}
	return updates, keys, nil
}

// readValues returns the cells of as many of the first keys as one run can apply.
func (q Queue[Value]) readValues(ctx context.Context, reader client.Reader, keys []string) ([]client.Cell, error) {
	valueKeys := make([]client.Key, min(len(keys), maxRunKeys))
	for index := range valueKeys {
		valueKeys[index] = q.getValueKey(keys[index])
	}
	for ; ; valueKeys = valueKeys[:len(valueKeys)/2] {
		if cells, err := reader.BatchGet(ctx, valueKeys); !errors.Is(err, client.ErrTooLarge) || len(valueKeys) <= 1 {
			return cells, err
		}
	}
}

// retainUpdates removes from cells, which decodeUpdates has accepted, the updates whose key
// is not pending. It deletes a cell that has no other, and returns the segments of the remaining cells.
func retainUpdates(transaction client.ReadWriter, cells []client.Cell, isPending func(key string) bool) map[string]bool {
	retainedSegments := map[string]bool{}
	for _, cell := range cells {
		var retained []byte
		for packed := cell.Value; len(packed) > 0; {
			key, encoded, rest, _ := cutUpdate(packed)
			if packed = rest; isPending(key) {
				retained = appendUpdate(retained, key, encoded)
			}
		}
		if len(retained) == 0 {
			transaction.Delete(cell.Key)
			continue
		}
		if retainedSegments[getSegment(cell.Row)] = true; len(retained) < len(cell.Value) {
			transaction.Set(cell.Key, retained)
		}
	}
	return retainedSegments
}

// applyUpdates writes the next value of cell, unless it is the same. writtenBytes is then zero.
func (q Queue[Value]) applyUpdates(transaction client.ReadWriter, cell client.Cell, values []Value) (change Change[Value], writtenBytes int, err error) {
	change = Change[Value]{Key: cell.Row, Existed: cell.Exists}
	if cell.Exists {
		if change.Old, err = q.decodeValue(cell.Row, cell.Value); err != nil {
			return change, 0, err
		}
		// Combine gets a value of its own, which it may modify.
		stored, _ := q.decodeValue(cell.Row, bytes.Clone(cell.Value))
		values = slices.Insert(values, 0, stored)
	}
	combined, exists := q.Combine(values)
	if !exists {
		if cell.Exists {
			transaction.Delete(cell.Key)
			writtenBytes = len(cell.Row) + 1
		}
		return change, writtenBytes, nil
	}
	encoded, err := q.Codec.Encode(combined)
	if err != nil {
		return change, 0, fmt.Errorf("queue %q: encode the value of key %.100q: %w", q.Name, cell.Row, err)
	}
	if cell.Exists && bytes.Equal(encoded, cell.Value) {
		return change, 0, nil
	}
	transaction.Set(cell.Key, encoded)
	change.New, change.Exists = combined, true
	return change, len(cell.Row) + len(encoded) + 1, nil
}

func (q Queue[Value]) getValueKey(key string) client.Key {
	return client.Key{Table: q.Name, Row: key, Column: valueColumn}
}

func (q Queue[Value]) decodeValue(key string, encoded []byte) (Value, error) {
	value, err := q.Codec.Decode(encoded)
	if err != nil {
		err = fmt.Errorf("queue %q: decode a value of key %.100q: %w", q.Name, key, err)
	}
	return value, err
}
