package mvcc

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cutwater/cutwater/proto/pb"
)

// maxGarbageCommandBytes bounds one command of a collection.
const maxGarbageCommandBytes = 256 << 10

// CollectGarbage finds the keys of the rows [start, end) that no read at or
// above safePoint needs, and passes their removal to emit as a sequence of
// commands. Every answer stays the same after each prefix of that sequence. It
// returns the usage of the rows before the removal.
//
// A counter whose sum is not zero may keep up to spareDeltaCount entries more than
// it needs. No lock below safePoint may exist in any shard, now or later.
func CollectGarbage(source pebble.Reader, start, end []byte, safePoint uint64, spareDeltaCount int, emit func(*pb.MaintenanceCommand) error) (*pb.Usage, error) {
	c := &collector{safePoint: safePoint, spareDeltaCount: spareDeltaCount, command: newGarbageCommand(), referenced: map[string]struct{}{}}
	usage := &pb.Usage{}
	flush := func() error {
		command := c.command
		c.command, c.commandBytes = newGarbageCommand(), 0
		if len(command.Deletes) == 0 && len(command.Sets) == 0 {
			return nil
		}
		return emit(command)
	}
	err := visitPositions(source, KeyspaceData.GetSpan(start, end), func(iterator *pebble.Iterator) (err error) {
		key, valueLength := dataKey(iterator.Key()), getValueLength(iterator)
		usage.Record(len(key), valueLength)
		var value []byte
		if key.getKind() != kindValue {
			if value, err = iterator.ValueAndErr(); err != nil {
				return err
			}
		}
		if c.visitKey(key, value, valueLength); c.commandBytes < maxGarbageCommandBytes {
			return nil
		}
		return flush()
	})
	if err != nil {
		return nil, err
	}
	c.finishColumn()
	return usage, flush()
}

func newGarbageCommand() *pb.MaintenanceCommand {
	return &pb.MaintenanceCommand{UsageChange: &pb.Usage{}}
}

// collector examines the versions of one column at a time, newest first.
type collector struct {
	safePoint       uint64
	spareDeltaCount int
	command         *pb.MaintenanceCommand
	commandBytes    int

	// newest is the newest key of the column at or below the safe point. It is
	// empty until there is one.
	newest            dataKey
	newestValueLength int
	// For a counter: its sum at the safe point, whether a rollup has completed
	// that sum, and the entries that wait for the new rollup that covers them.
	sum           Vector
	isSumComplete bool
	covered       []coveredEntry

	// referenced has the keys that the row's remaining references point to.
	referenced map[string]struct{}
	// hidesReferenced is set if newest hides an older version that has to stay.
	hidesReferenced bool
}

type coveredEntry struct {
	timestamp   uint64
	kind        kind
	valueLength int
}

// visitKey is not given the value of a cell or an outcome.
func (c *collector) visitKey(key dataKey, value []byte, valueLength int) {
	_, isReferenced := c.referenced[string(key)]
	if isReferenced {
		delete(c.referenced, string(key))
	}
	if key.getTimestamp() > c.safePoint {
		c.keepVersion(key, value)
		return
	}
	family := key.getFamily()
	if family == familyOutcome {
		// A transaction that started at the safe point can still prewrite.
		if key.getTimestamp() < c.safePoint {
			c.deleteKey(key, valueLength)
		}
		return
	}
	if len(c.newest) == 0 || !bytes.Equal(key.getColumnPrefix(), c.newest.getColumnPrefix()) {
		c.finishColumn()
		c.newest, c.newestValueLength = append(c.newest, key...), valueLength
		c.keepVersion(key, value)
		if family == FamilyCounter {
			c.sum, c.isSumComplete = c.sum[:0].AddEncoded(value), key.getKind() == kindRollup
		}
		return
	}
	if isReferenced {
		c.hidesReferenced = true
		return
	}
	if family == FamilyCell || c.isSumComplete {
		c.deleteKey(key, valueLength)
		return
	}
	c.sum, c.isSumComplete = c.sum.AddEncoded(value), key.getKind() == kindRollup
	c.covered = append(c.covered, coveredEntry{key.getTimestamp(), key.getKind(), valueLength})
}

// keepVersion protects what a version refers to. A reference that commits during
// the collection needs no protection: it points to a version that was readable at
// or above the safe point.
func (c *collector) keepVersion(key dataKey, value []byte) {
	if key.getKind() == kindReference {
		c.referenced[string(Reference(value).encodeKey(key))] = struct{}{}
	}
}

// finishColumn removes the newest version if it stands for nothing. That comes
// last, because until then it hides the older versions.
func (c *collector) finishColumn() {
	if len(c.newest) == 0 {
		return
	}
	isCounter := c.newest.getFamily() == FamilyCounter
	isEmpty := (c.newest.getKind() == kindTombstone && !c.hidesReferenced) || (isCounter && len(c.sum.Trim()) == 0)
	if len(c.covered) <= c.spareDeltaCount && !isEmpty {
		c.covered = c.covered[:0]
	}
	if len(c.covered) > 0 && !isEmpty {
		key := appendVersion(bytes.Clone(c.newest.getColumnPrefix()), c.newest.getTimestamp(), kindRollup)
		rollup := &pb.KeyValue{Key: key, Value: c.sum.AppendEncoded(nil)}
		c.command.Sets = append(c.command.Sets, rollup)
		c.command.UsageChange.Record(len(rollup.Key), len(rollup.Value))
		c.commandBytes += len(key)
	}
	// These deletions share a command, and so apply atomically.
	for _, entry := range c.covered {
		c.deleteKey(appendVersion(bytes.Clone(c.newest.getColumnPrefix()), entry.timestamp, entry.kind), entry.valueLength)
	}
	if isEmpty || len(c.covered) > 0 {
		c.deleteKey(c.newest, c.newestValueLength)
	}
	c.newest, c.covered, c.hidesReferenced = c.newest[:0], c.covered[:0], false
}

func (c *collector) deleteKey(key []byte, valueLength int) {
	c.command.Deletes = append(c.command.Deletes, bytes.Clone(key))
	c.command.UsageChange.KeyCount--
	c.command.UsageChange.ByteCount -= int64(len(key) + valueLength)
	c.commandBytes += len(key)
}

// FindMiddleRow returns the first row of (start, end) that has at least
// byteCount bytes of data below it, and the usage below it. The row is nil if
// there is none.
func FindMiddleRow(source pebble.Reader, start, end []byte, byteCount int64) (row []byte, below *pb.Usage, err error) {
	errFound := errors.New("row found")
	below = &pb.Usage{}
	var rowPrefix []byte
	err = visitPositions(source, KeyspaceData.GetSpan(start, end), func(iterator *pebble.Iterator) error {
		key := iterator.Key()
		if below.ByteCount < byteCount {
			below.Record(len(key), getValueLength(iterator))
			if below.ByteCount >= byteCount {
				rowPrefix = bytes.Clone(key[:getRowPrefixLength(key)])
			}
			return nil
		}
		if bytes.HasPrefix(key, rowPrefix) {
			below.Record(len(key), getValueLength(iterator))
			return nil
		}
		row = DecodeRow(key)
		return errFound
	})
	if row != nil {
		err = nil
	}
	return row, below, err
}
