package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/patch"
)

// storedPatch is the value of a version of kindPatch: the commit timestamp of its base, and then
// a patch. The base is the preceding version of the column, and has a value of its own.
type storedPatch []byte

func (p storedPatch) getBaseTimestamp() uint64 { return binary.BigEndian.Uint64(p) }

// appendBasePrefix appends the version prefix of the base, given any key of its column.
func (p storedPatch) appendBasePrefix(buffer []byte, key dataKey) []byte {
	return appendTimestamp(append(buffer, key.getColumnPrefix()...), p.getBaseTimestamp())
}

func (p storedPatch) applyTo(buffer, base []byte) ([]byte, error) {
	return patch.Apply(buffer, base, p[timestampLength:])
}

// patchChain rebuilds a value from its patch, those of its bases, and the last base.
type patchChain struct {
	// patches has the newest first, and starts has the offset of each.
	patches []byte
	starts  []int
	// These are reused buffers.
	basePrefix, value, spareValue []byte
}

var patchChainPool = sync.Pool{New: func() any { return new(patchChain) }}

func (c *patchChain) addPatch(stored storedPatch) {
	c.starts, c.patches = append(c.starts, len(c.patches)), append(c.patches, stored...)
}

// applyTo returns a value that is valid until the next call.
func (c *patchChain) applyTo(base []byte) (_ []byte, err error) {
	end := len(c.patches)
	for _, start := range slices.Backward(c.starts) {
		if base, err = storedPatch(c.patches[start:end]).applyTo(c.spareValue, base); err != nil {
			return nil, err
		}
		c.value, c.spareValue, end = base, c.value, start
	}
	return base, nil
}

// loadValue returns the whole value of the version at iterator, whose kind must have one, and the
// number of patches that it has applied. It moves iterator to the last base. The value is valid
// until the next read.
func (r *Reader) loadValue(iterator *lsm.Iterator) (value []byte, patchCount int) {
	if dataKey(iterator.GetKey()).getKind() != kindPatch {
		return iterator.GetValue(), 0
	}
	if r.chain == nil {
		r.chain = patchChainPool.Get().(*patchChain)
	}
	c := r.chain
	c.patches, c.starts = c.patches[:0], c.starts[:0]
	for dataKey(iterator.GetKey()).getKind() == kindPatch {
		c.addPatch(iterator.GetValue())
		c.basePrefix = storedPatch(iterator.GetValue()).appendBasePrefix(c.basePrefix[:0], iterator.GetKey())
		if iterator.Next(); !r.checkVersion(iterator, c.basePrefix) {
			return nil, 0
		}
	}
	value, err := c.applyTo(iterator.GetValue())
	if err != nil {
		r.err = cmp.Or(r.err, fmt.Errorf("version after %q: %w", c.basePrefix, err))
	}
	return value, len(c.starts)
}

// loadVersion returns the whole value of the version with versionPrefix, which is valid until
// the next read. During a scan it does not move r.iterator.
func (r *Reader) loadVersion(versionPrefix []byte) []byte {
	iterator := r.iterator
	if r.isScanning {
		if r.referenceIterator == nil {
			r.referenceIterator = r.view.NewIterator(r.span)
		}
		iterator = r.referenceIterator
	}
	r.seekKey = append(append(r.seekKey[:0], versionPrefix...), byte(kindValue))
	if iterator.SeekVersion(r.seekKey, len(r.seekKey)-versionLength); !r.checkVersion(iterator, dataKey(r.seekKey).getVersionPrefix()) {
		return nil
	}
	value, _ := r.loadValue(iterator)
	return value
}

// loadScannedValue returns the value of the cell version at which a scan stands, without moving
// r.iterator. The version is not a tombstone, and the value is valid until the next read.
func (r *Reader) loadScannedValue() []byte {
	switch key := r.getKey(); key.getKind() {
	case kindReference:
		return r.followReference()
	case kindPatch:
		return r.loadVersion(key.getVersionPrefix())
	default:
		return r.getValue()
	}
}

// followReference returns the value that the current version refers to, as loadVersion does.
func (r *Reader) followReference() []byte {
	return r.loadVersion(appendReferencedPrefix(r.seekKey[:0], r.getValue(), r.getKey()))
}

// checkVersion fails the reader unless iterator is at a value with versionPrefix.
func (r *Reader) checkVersion(iterator *lsm.Iterator, versionPrefix []byte) bool {
	if iterator.IsValid() && bytes.HasPrefix(iterator.GetKey(), versionPrefix) && dataKey(iterator.GetKey()).getKind().hasValue() {
		return true
	}
	r.err = cmp.Or(r.err, fmt.Errorf("%w: %q", ErrDanglingReference, versionPrefix))
	return false
}
