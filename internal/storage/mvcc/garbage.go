package mvcc

import (
	"encoding/binary"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/compaction"
)

// NewCollector returns the definition of garbage at safePoint.
func NewCollector(safePoint uint64) compaction.Collector {
	return compaction.Collector{
		Timestamp: safePoint, StaleTimestamp: safePoint, Filter: NewGarbageFilter(safePoint), NewGarbageDigest: newGarbageDigest,
		PruningFilter: newFilter(safePoint, false), IsPrunable: isPrunable,
	}
}

// NewGarbageFilter returns a filter that keeps what reads at or above safePoint
// need. Up to there, it replaces each counter's entries by one rollup, and each patch and its
// bases by an expanded version.
//
// The view must have every write to its shard up to some log index at which the
// safe point was at least safePoint. Later writes then need nothing that the filter
// drops: they commit above the safe point, and refer to what was readable there.
//
// The result does not depend on which earlier collections the view has been through,
// so replicas that collect at different times can still be compared.
func NewGarbageFilter(safePoint uint64) compaction.Filter { return newFilter(safePoint, true) }

// newFilter keeps patches and all their bases unless expandsPatches is set.
func newFilter(safePoint uint64, expandsPatches bool) compaction.Filter {
	return func(view *lsm.View, emit lsm.Visitor) error {
		c := &collector{safePoint: safePoint, expandsPatches: expandsPatches, emit: emit, needs: map[string]need{}}
		if err := view.Visit(lsm.IteratorOptions{}, c.visitEntry); err != nil {
			return err
		}
		return c.finishColumn()
	}
}

// IsOutcomeBelow reports whether key is the outcome record of a transaction that started
// below timestamp.
func IsOutcomeBelow(key []byte, timestamp uint64) bool {
	return dataKey(key).getTimestamp() < timestamp && dataKey(key).isOutcome()
}

// isPrunable implements compaction.Collector.IsPrunable. A tombstone must stay while the versions that
// it hides do, and a counter's entries can only be replaced together.
func isPrunable(key []byte) bool {
	versionKind := dataKey(key).getKind()
	return versionKind.hasValue() || versionKind == kindReference
}

// need is the reason to keep a version.
type need uint8

const (
	needNone need = iota
	// needExpansion ends once the patches that depend on the version are expanded.
	needExpansion
	needRead
)

// collector examines the versions of one column at a time, newest first.
type collector struct {
	safePoint      uint64
	expandsPatches bool
	emit           lsm.Visitor

	// newest is the newest key of the column at or below the safe point. It is
	// empty until there is one.
	newest dataKey
	// isTombstonePending is set while newest is a tombstone that hides nothing kept.
	isTombstonePending bool
	// For a counter: its sum at the safe point, and whether a rollup has completed it.
	sum           rowcodec.Vector
	isSumComplete bool
	encodedSum    []byte

	// needs has the version prefixes that the row's remaining references and patches point to.
	needs        map[string]need
	targetPrefix []byte
	expander     expander
}

func (c *collector) visitEntry(rawKey, value []byte) error {
	key := dataKey(rawKey)
	keyNeed := needNone
	if len(c.needs) > 0 {
		keyNeed = c.needs[string(key.getVersionPrefix())]
		delete(c.needs, string(key.getVersionPrefix()))
	}
	if len(c.newest) > 0 {
		if key.hasSameColumn(c.newest) {
			return c.visitOlderEntry(key, value, keyNeed)
		}
		if err := c.finishColumn(); err != nil {
			return err
		}
	}
	switch versionKind := key.getKind(); {
	case key.getTimestamp() > c.safePoint:
	case key.isOutcome():
		// A transaction that started at the safe point can still prewrite, and one that
		// committed above it can still be settled.
		if key.getTimestamp() < c.safePoint && binary.BigEndian.Uint64(value) <= c.safePoint {
			return nil
		}
	default:
		c.newest, c.isTombstonePending, c.isSumComplete = append(c.newest, key...), versionKind == kindTombstone, versionKind == kindRollup
		if versionKind == kindDelta {
			return c.visitOlderEntry(key, value, needNone)
		} else if c.isTombstonePending || (c.isSumComplete && len(value) == 0) {
			return nil
		}
	}
	return c.keepEntry(key, value, needRead)
}

// keepEntry records what an entry points to, and emits it now or once its chain of patches has reached a whole value.
func (c *collector) keepEntry(key dataKey, value []byte, keyNeed need) error {
	isHeld := len(c.expander.versions) > 0
	if versionKind := key.getKind(); versionKind == kindReference {
		c.addNeed(appendReferencedPrefix(c.targetPrefix[:0], value, key), needRead)
	} else if versionKind == kindPatch {
		baseNeed := needRead
		if c.expandsPatches && key.getTimestamp() <= c.safePoint {
			baseNeed, isHeld = needExpansion, true
		}
		c.addNeed(storedPatch(value).appendBasePrefix(c.targetPrefix[:0], key), baseNeed)
	}
	if !isHeld {
		return c.emit(key, value)
	}
	if c.expander.holdVersion(key, value, keyNeed == needExpansion); key.getKind() == kindPatch {
		return nil
	}
	return c.expander.emitVersions(key.getColumnPrefix(), c.emit)
}

func (c *collector) addNeed(targetPrefix []byte, added need) {
	c.targetPrefix = targetPrefix
	c.needs[string(targetPrefix)] = max(c.needs[string(targetPrefix)], added)
}

func (c *collector) visitOlderEntry(key dataKey, value []byte, keyNeed need) error {
	if key.getKind().isCounter() && !c.isSumComplete {
		c.sum, c.isSumComplete = c.sum.AddEncoded(value), key.getKind() == kindRollup
	}
	if keyNeed == needNone {
		return nil
	}
	if c.isTombstonePending {
		if err := c.emit(c.newest, nil); err != nil {
			return err
		}
		c.isTombstonePending = false
	}
	return c.keepEntry(key, value, keyNeed)
}

// finishColumn writes the held patches of a cell, which lack their base, or the rollup of a counter unless its sum is zero.
func (c *collector) finishColumn() (err error) {
	if len(c.expander.versions) > 0 {
		err = c.expander.emitVersions(c.newest.getColumnPrefix(), c.emit)
	} else if c.encodedSum = c.sum.AppendEncoded(c.encodedSum[:0]); len(c.encodedSum) > 0 {
		c.newest[len(c.newest)-1] = byte(kindRollup)
		err = c.emit(c.newest, c.encodedSum)
	}
	c.newest, c.sum = c.newest[:0], c.sum[:0]
	return err
}
