package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/cutwater/cutwater/internal/invariants"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/compaction"
	"github.com/cutwater/cutwater/internal/lsm/kv"
	"github.com/cutwater/cutwater/internal/rowcodec"
)

// checkDataKey panics unless key has the layout of the package comment.
func checkDataKey(key dataKey) {
	isValid := len(key) > versionLength && Keyspace(key[0]) == KeyspaceData && bytes.Count(key.getColumnPrefix(), []byte{0}) == 2 && key[len(key)-versionLength-1] == 0
	if !isValid || key.getKind() > kindPatch || key.getKind().isCounter() != (key.getFamily() == rowcodec.FamilyCounter) {
		invariants.Fail("data key %q is malformed", []byte(key))
	}
}

// checkDisjoint panics if the transaction of added already holds one of its rows.
func (t LockTable) checkDisjoint(added *Lock) {
	isHeld := map[string]bool{}
	for _, lock := range t[added.StartTimestamp] {
		if lock.Overlaps(added.FirstRow, rowcodec.GetSuccessor(added.LastRow)) {
			for row := range lock.Rows.All() {
				isHeld[string(row)] = true
			}
		}
	}
	for row := range added.Rows.All() {
		if isHeld[string(row)] {
			invariants.Fail("transaction %d locks row %q twice", added.StartTimestamp, row)
		}
	}
}

// newCheckedFilter returns a filter that panics if filter changes the result of a read at or
// above safePoint.
func newCheckedFilter(filter compaction.Filter, safePoint uint64) compaction.Filter {
	return func(view *lsm.View, emit lsm.Visitor) error {
		input, output := newReadableDigest(safePoint), newReadableDigest(safePoint)
		err := filter(view, func(key, value []byte) error { return cmp.Or(output.visitEntry(key, value), emit(key, value)) })
		uncounted := *view
		uncounted.Visited, uncounted.Balance = nil, nil
		if err == nil && uncounted.Visit(lsm.IteratorOptions{}, input.visitEntry) == nil {
			invariants.Check(input.finishColumn() == output.finishColumn(), "a collection changes what is readable at its safe point %d", safePoint)
		}
		return err
	}
}

// readableDigest hashes what reads at or above a safe point can find in a sequence of entries.
type readableDigest struct {
	safePoint uint64
	digest    kv.Digest
	// isReferenced has the version prefixes to which readable references point.
	isReferenced map[string]bool
	// patchedReads has the readable patches, by the version prefix of the base that each needs next.
	patchedReads map[string][]*patchedRead

	// column is the prefix of the last key at or below the safe point. Its older keys are hidden
	// once isComplete is set, and sum is its value if it is a counter.
	column     []byte
	isComplete bool
	sum        rowcodec.Vector
}

func newReadableDigest(safePoint uint64) *readableDigest {
	return &readableDigest{safePoint: safePoint, isReferenced: map[string]bool{}, patchedReads: map[string][]*patchedRead{}}
}

type patchedRead struct {
	versionPrefix string
	patchChain
}

func (d *readableDigest) visitEntry(key, value []byte) error {
	versionPrefix, versionKind := string(dataKey(key).getVersionPrefix()), dataKey(key).getKind()
	reads := d.patchedReads[versionPrefix]
	switch isReadable := d.recordVersion(key, value) || d.isReferenced[versionPrefix]; {
	case !isReadable:
	case versionKind == kindPatch:
		reads = append(reads, &patchedRead{versionPrefix: versionPrefix})
	default:
		if d.digest.AddEntry(key, value); versionKind == kindReference {
			d.isReferenced[string(appendReferencedPrefix(nil, value, key))] = true
		}
	}
	delete(d.isReferenced, versionPrefix)
	delete(d.patchedReads, versionPrefix)
	for _, read := range reads {
		d.continueRead(read, key, value)
	}
	return nil
}

// continueRead takes the next base of read. After the last, it adds the expanded version.
func (d *readableDigest) continueRead(read *patchedRead, key dataKey, value []byte) {
	if key.getKind() == kindPatch {
		read.addPatch(value)
		basePrefix := string(storedPatch(value).appendBasePrefix(nil, key))
		d.patchedReads[basePrefix] = append(d.patchedReads[basePrefix], read)
	} else if expanded, err := read.applyTo(value); err == nil {
		d.digest.AddEntry(append([]byte(read.versionPrefix), byte(kindExpanded)), expanded)
	}
}

// recordVersion updates the column, and reports whether a read can return the version by itself.
func (d *readableDigest) recordVersion(key dataKey, value []byte) (isReadable bool) {
	if key.getTimestamp() > d.safePoint {
		return true
	} else if key.getFamily() == familyOutcome {
		return key.getTimestamp() == d.safePoint || binary.BigEndian.Uint64(value) > d.safePoint
	}
	if !bytes.Equal(key.getColumnPrefix(), d.column) {
		d.finishColumn()
		d.column, d.isComplete = append(d.column[:0], key.getColumnPrefix()...), false
	}
	if d.isComplete {
		return false
	}
	if d.isComplete = key.getKind() != kindDelta; key.getKind().isCounter() {
		d.sum = d.sum.AddEncoded(value)
		return false
	}
	return key.getKind() != kindTombstone
}

// finishColumn adds a counter's sum unless it is zero, and returns the digest so far.
func (d *readableDigest) finishColumn() kv.Digest {
	if encoded := d.sum.AppendEncoded(nil); len(encoded) > 0 {
		d.digest.AddEntry(d.column, encoded)
	}
	d.sum = nil
	return d.digest
}
