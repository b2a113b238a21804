package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/lsm"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/proto/pb"
)

// recordKind tells the records of one shard apart. The values are stored.
type recordKind uint64

const (
	recordCheckpoint recordKind = 1 + iota
	recordRuns
	recordTombstone
)

// catalog is the durable state of a store's replicas: for each its checkpoint and
// the names of its runs, and a tombstone for each that was destroyed.
//
// It is a second raftlog.Log, which already provides checksummed atomic writes and
// reclaims what they replace. Each record is a log with one entry.
type catalog struct {
	mutex sync.Mutex
	log   *raftlog.Log
	// runs retains the stored runs of each replica, by shard.
	runs map[uint64]lsm.Partitions
}

// catalogEdit is a set of changes that become durable together.
type catalogEdit struct {
	updates []raftlog.Update
	runs    map[uint64]lsm.Partitions
	removed []uint64
}

type storedMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

func getRecordID(shardID uint64, kind recordKind) raftlog.ID {
	return raftlog.ID{Group: shardID, Replica: uint64(kind)}
}

func openCatalog(n *node.Node, path string, directory *lsm.Directory) (c *catalog, err error) {
	c = &catalog{runs: map[uint64]lsm.Partitions{}}
	if c.log, err = n.OpenLog(restart.Catalog, path); err != nil {
		return nil, err
	}
	for _, shardID := range c.listShards(recordRuns) {
		var list pb.RunList
		if err = c.readRecord(shardID, recordRuns, &list); err == nil {
			c.runs[shardID], err = directory.OpenPartitions(decodeRuns(&list))
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open the runs of shard %d: %w", shardID, err), c.log.Close())
		}
	}
	return c, nil
}

func (c *catalog) close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.log.Close()
}

// listShards returns in order the shards that have a record of a kind.
func (c *catalog) listShards(kind recordKind) (shardIDs []uint64) {
	for _, id := range c.log.ListIDs() {
		if id == getRecordID(id.Group, kind) {
			shardIDs = append(shardIDs, id.Group)
		}
	}
	slices.Sort(shardIDs)
	return shardIDs
}

func (c *catalog) hasReplica(shardID uint64) bool {
	_, exists := c.log.GetState(getRecordID(shardID, recordCheckpoint))
	return exists
}

func (c *catalog) readRecord(shardID uint64, kind recordKind, record storedMessage) error {
	entries, err := c.log.GetEntries(getRecordID(shardID, kind), 1, 2, math.MaxUint64)
	if err != nil {
		return fmt.Errorf("read record %d of shard %d in the catalog: %w", kind, shardID, err)
	}
	return record.UnmarshalVT(entries[0].Data)
}

// getRuns returns the runs of a replica that is not running. The catalog holds
// their references.
func (c *catalog) getRuns(shardID uint64) lsm.Partitions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runs[shardID]
}

// commit makes an edit durable, and then releases the runs that it replaces.
func (c *catalog) commit(edit *catalogEdit) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A write that fails may still survive, so the new runs are retained in any case.
	for _, runs := range edit.runs {
		runs.Retain()
	}
	if err := c.log.Write(edit.updates, true); err != nil {
		return err
	}
	// Log entries and run files are deleted on the strength of this edit.
	if err := c.log.MarkTail(); err != nil {
		return err
	}
	for _, shardID := range slices.AppendSeq(edit.removed, maps.Keys(edit.runs)) {
		c.runs[shardID].Release()
		delete(c.runs, shardID)
	}
	maps.Copy(c.runs, edit.runs)
	return nil
}

func (e *catalogEdit) putRecord(shardID uint64, kind recordKind, record storedMessage) {
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Data: pb.MustMarshal(record)}
	e.updates = append(e.updates, raftlog.Update{ID: getRecordID(shardID, kind), Remove: true, Entries: []*raftpb.Entry{entry}})
}

func (e *catalogEdit) putRuns(shardID uint64, runs lsm.Partitions) *catalogEdit {
	if e.runs == nil {
		e.runs = map[uint64]lsm.Partitions{}
	}
	e.runs[shardID] = runs
	e.putRecord(shardID, recordRuns, encodeRuns(runs))
	return e
}

func (e *catalogEdit) putReplica(checkpoint *pb.Checkpoint, runs lsm.Partitions) *catalogEdit {
	e.putRecord(checkpoint.State.Shard.Id, recordCheckpoint, checkpoint)
	return e.putRuns(checkpoint.State.Shard.Id, runs)
}

// removeReplica must precede a putReplica of the same shard.
func (e *catalogEdit) removeReplica(shardID uint64, tombstone *pb.Tombstone) *catalogEdit {
	for _, kind := range []recordKind{recordCheckpoint, recordRuns} {
		e.updates = append(e.updates, raftlog.Update{ID: getRecordID(shardID, kind), Remove: true})
	}
	e.removed = append(e.removed, shardID)
	e.putRecord(shardID, recordTombstone, tombstone)
	return e
}

func encodeRuns(partitions lsm.Partitions) *pb.RunList {
	list := &pb.RunList{}
	var lower, upper []byte
	for _, partition := range partitions {
		for index, run := range partition.Runs {
			total, uncollected := run.Summary.Total, run.Summary.Uncollected
			stored := &pb.Run{
				FileNumber: run.FileNumber, KeyCount: total.KeyCount, ByteCount: total.ByteCount,
				UncollectedKeyCount: uncollected.KeyCount, UncollectedByteCount: uncollected.ByteCount,
			}
			if index == 0 {
				stored.PartitionLower = partition.Lower
			}
			if !bytes.Equal(run.Lower, lower) || !bytes.Equal(run.Upper, upper) {
				lower, upper = run.Lower, run.Upper
				stored.Lower, stored.Upper = lower, upper
			}
			list.Runs = append(list.Runs, stored)
		}
	}
	return list
}

// decodeRuns makes one partition of a list of format version 3, which names none.
func decodeRuns(list *pb.RunList) (partitions []lsm.PartitionDescriptor) {
	var lower, upper []byte
	for _, run := range list.Runs {
		if len(run.PartitionLower) > 0 || len(partitions) == 0 {
			partitions = append(partitions, lsm.PartitionDescriptor{Lower: run.PartitionLower})
		}
		if len(run.Upper) > 0 {
			lower, upper = run.Lower, run.Upper
		}
		last := &partitions[len(partitions)-1]
		last.Runs = append(last.Runs, lsm.RunDescriptor{FileNumber: run.FileNumber, Lower: lower, Upper: upper, Summary: lsm.Summary{
			Total:       lsm.Usage{KeyCount: run.KeyCount, ByteCount: run.ByteCount},
			Uncollected: lsm.Usage{KeyCount: run.UncollectedKeyCount, ByteCount: run.UncollectedByteCount},
		}})
	}
	return partitions
}
