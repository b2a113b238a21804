package mvcc

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// garbageDigest implements compaction.GarbageDigest by the rules of reads. It is the check of the
// garbage filter, and so must share no decision and no state with that.
//
// What reads find has one canonical form: a patch counts as its expanded version, and a counter at the
// safe point as one rollup. Most entries have that form, and are not hashed.
type garbageDigest struct {
	safePoint uint64
	// removed covers the entries that are hidden or not canonical, and added the canonical forms of the latter.
	removed, added kv.Digest
	// referenced has the hashes of the version prefixes to which readable references point.
	referenced map[uint64]struct{}

	// newest is the first key of the current column at or below the safe point. isSumming is set
	// while that is a delta and no rollup has followed.
	newest    dataKey
	isSumming bool
	sum       rowcodec.Vector

	// patches has a readable patch and those of its bases that are patches. basePrefix is the version
	// prefix of the next base.
	patches    []pendingPatch
	basePrefix []byte
	// These are reused buffers.
	key, value, spareValue []byte
}

type pendingPatch struct {
	timestamp  uint64
	stored     storedPatch
	isReadable bool
}

func newGarbageDigest(safePoint uint64) compaction.GarbageDigest {
	return &garbageDigest{safePoint: safePoint, referenced: map[uint64]struct{}{}}
}

func (d *garbageDigest) AddEntry(rawKey, value []byte) {
	key := dataKey(rawKey)
	isReadable, versionKind := d.recordVersion(key, value), key.getKind()
	if count := len(d.referenced); count > 0 {
		delete(d.referenced, xxh3.Hash(key.getVersionPrefix()))
		if !isReadable && len(d.referenced) < count && versionKind.hasValue() {
			// This term records that a newer version hides it in its own column.
			d.added.AddEntry(nil, key.getVersionPrefix())
			isReadable = true
		}
	}
	if !isReadable || versionKind == kindPatch {
		d.removed.AddEntry(key, value)
	} else if versionKind == kindReference {
		d.key = appendReferencedPrefix(d.key[:0], value, key)
		d.referenced[xxh3.Hash(d.key)] = struct{}{}
	}
	switch isBase := len(d.patches) > 0 && bytes.Equal(key.getVersionPrefix(), d.basePrefix); {
	case versionKind == kindPatch && isBase:
		d.addPatch(key, value, isReadable)
	case versionKind == kindPatch && isReadable:
		d.patches = d.patches[:0]
		d.addPatch(key, value, isReadable)
	case isBase && versionKind.hasValue():
		d.applyPatches(key.getColumnPrefix(), value)
	}
}

// recordVersion updates the column, and reports whether a read can return the version by itself.
func (d *garbageDigest) recordVersion(key dataKey, value []byte) (isReadable bool) {
	if key.getTimestamp() > d.safePoint {
		return true
	} else if key.isOutcome() {
		return key.getTimestamp() == d.safePoint || binary.BigEndian.Uint64(value) > d.safePoint
	}
	versionKind := key.getKind()
	if !key.hasSameColumn(d.newest) {
		d.finishSum()
		d.newest, d.isSumming = append(d.newest[:0], key...), versionKind == kindDelta
		isReadable = versionKind != kindDelta && versionKind != kindTombstone && (versionKind != kindRollup || len(value) > 0)
	}
	if d.isSumming {
		d.sum, d.isSumming = d.sum.AddEncoded(value), versionKind == kindDelta
	}
	return isReadable
}

func (d *garbageDigest) finishSum() {
	if len(d.sum) == 0 {
		return
	}
	if d.value, d.sum = d.sum.AppendEncoded(d.value[:0]), d.sum[:0]; len(d.value) > 0 {
		d.added.AddEntry(append(d.newest.getVersionPrefix(), byte(kindRollup)), d.value)
	}
}

func (d *garbageDigest) addPatch(key dataKey, stored storedPatch, isReadable bool) {
	d.patches = slices.Grow(d.patches, 1)[:len(d.patches)+1]
	added := &d.patches[len(d.patches)-1]
	*added = pendingPatch{key.getTimestamp(), append(added.stored[:0], stored...), isReadable}
	d.basePrefix = stored.appendBasePrefix(d.basePrefix[:0], key)
}

// applyPatches stops at an invalid patch, since the reads of that and of the newer ones fail.
func (d *garbageDigest) applyPatches(columnPrefix, base []byte) {
	for _, pending := range slices.Backward(d.patches) {
		var err error
		if base, err = pending.stored.applyTo(d.spareValue, base); err != nil {
			break
		}
		if d.value, d.spareValue = base, d.value; pending.isReadable {
			d.key = appendVersion(append(d.key[:0], columnPrefix...), pending.timestamp, kindExpanded)
			d.added.AddEntry(d.key, base)
		}
	}
	d.patches = d.patches[:0]
}

func (d *garbageDigest) Finish() kv.Digest {
	d.finishSum()
	return d.removed - d.added
}
