package mvcc

import (
	"bytes"
	"encoding/binary"

	"github.com/cutwater/cutwater/internal/invariants"
	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/lsm/compaction"
	"github.com/cutwater/cutwater/internal/rowcodec"
)

// NewGarbageFilter returns a filter that keeps what reads at or above safePoint
// need, and replaces each counter's entries up to there by one rollup.
//
// The view must have every write to its shard up to some log index at which the
// safe point was at least safePoint. Later writes then need nothing that the filter
// drops: they commit above the safe point, and refer to what was readable there.
//
// The result does not depend on which earlier collections the view has been through,
// so replicas that collect at different times can still be compared.
func NewGarbageFilter(safePoint uint64) compaction.Filter {
	filter := func(view *lsm.View, emit lsm.Visitor) error {
		c := &collector{safePoint: safePoint, emit: emit, referenced: map[string]struct{}{}}
		if err := view.Visit(lsm.IteratorOptions{}, c.visitEntry); err != nil {
			return err
		}
		return c.finishColumn()
	}
	if invariants.Enabled {
		return newCheckedFilter(filter, safePoint)
	}
	return filter
}

// IsOutcomeBelow reports whether key is the outcome record of a transaction that started
// below timestamp.
func IsOutcomeBelow(key []byte, timestamp uint64) bool {
	return dataKey(key).getTimestamp() < timestamp && dataKey(key).getFamily() == familyOutcome
}

// IsPrunable implements compaction.Collector.IsPrunable. A tombstone must stay while the versions that
// it hides do, and a counter's entries can only be replaced together.
func IsPrunable(key []byte) bool {
	versionKind := dataKey(key).getKind()
	return versionKind == kindValue || versionKind == kindReference
}

// collector examines the versions of one column at a time, newest first.
type collector struct {
	safePoint uint64
	emit      lsm.Visitor

	// newest is the newest key of the column at or below the safe point. It is
	// empty until there is one.
	newest dataKey
	// isTombstonePending is set while newest is a tombstone that hides nothing kept.
	isTombstonePending bool
	// For a counter: its sum at the safe point, and whether a rollup has completed it.
	sum           rowcodec.Vector
	isSumComplete bool
	encodedSum    []byte

	// referenced has the keys that the row's remaining references point to.
	referenced map[string]struct{}
}

func (c *collector) visitEntry(rawKey, value []byte) error {
	key := dataKey(rawKey)
	isReferenced := false
	if len(c.referenced) > 0 {
		_, isReferenced = c.referenced[string(key)]
		delete(c.referenced, string(key))
	}
	if len(c.newest) > 0 {
		if bytes.Equal(key.getColumnPrefix(), c.newest.getColumnPrefix()) {
			return c.visitOlderEntry(key, value, isReferenced)
		}
		if err := c.finishColumn(); err != nil {
			return err
		}
	}
	switch versionKind := key.getKind(); {
	case key.getTimestamp() > c.safePoint:
	case versionKind == kindValue && key.getFamily() == familyOutcome:
		// A transaction that started at the safe point can still prewrite, and one that
		// committed above it can still be settled.
		if key.getTimestamp() < c.safePoint && binary.BigEndian.Uint64(value) <= c.safePoint {
			return nil
		}
	default:
		c.newest, c.isTombstonePending, c.isSumComplete = append(c.newest, key...), versionKind == kindTombstone, false
		if versionKind.isCounter() {
			return c.visitOlderEntry(key, value, false)
		} else if c.isTombstonePending {
			return nil
		}
	}
	if key.getKind() == kindReference {
		c.referenced[string(encodeReferencedKey(value, key))] = struct{}{}
	}
	return c.emit(key, value)
}

func (c *collector) visitOlderEntry(key dataKey, value []byte, isReferenced bool) error {
	if key.getKind().isCounter() && !c.isSumComplete {
		c.sum, c.isSumComplete = c.sum.AddEncoded(value), key.getKind() == kindRollup
	}
	if !isReferenced {
		return nil
	}
	if c.isTombstonePending {
		if err := c.emit(c.newest, nil); err != nil {
			return err
		}
		c.isTombstonePending = false
	}
	return c.emit(key, value)
}

// finishColumn writes the rollup of a counter, unless its sum is zero.
func (c *collector) finishColumn() (err error) {
	if c.encodedSum = c.sum.AppendEncoded(c.encodedSum[:0]); len(c.encodedSum) > 0 {
		c.newest[len(c.newest)-1] = byte(kindRollup)
		err = c.emit(c.newest, c.encodedSum)
	}
	c.newest, c.sum = c.newest[:0], c.sum[:0]
	return err
}
