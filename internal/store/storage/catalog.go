package storage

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
	"github.com/cutwater/cutwater/internal/lsm/kv"
	"github.com/cutwater/cutwater/internal/lsm/table"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/proto/pb"
)

// RecordKind tells the records of one shard apart. The values are stored.
type RecordKind uint64

// The records hold a pb.Checkpoint, a pb.RunList and a pb.Tombstone.
const (
	RecordCheckpoint RecordKind = 1 + iota
	RecordRuns
	RecordTombstone
)

// Catalog is the durable state of a store's replicas: for each its checkpoint and
// the names of its runs, and a tombstone for each that was destroyed.
//
// It is a second raftlog.Log, which already provides checksummed atomic writes and
// reclaims what they replace. Each record is a log with one entry.
type Catalog struct {
	mutex sync.Mutex
	log   *raftlog.Log
	// runs retains the stored runs of each replica, by shard.
	runs map[uint64]lsm.Partitions
}

// CatalogEdit is a set of changes that become durable together.
type CatalogEdit struct {
	updates []raftlog.Update
	runs    map[uint64]lsm.Partitions
	removed []uint64
}

type storedMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

func getRecordID(shardID uint64, kind RecordKind) raftlog.ID {
	return raftlog.ID{Group: shardID, Replica: uint64(kind)}
}

func openCatalog(log *raftlog.Log, directory *lsm.Directory) (c *Catalog, err error) {
	c = &Catalog{log: log, runs: map[uint64]lsm.Partitions{}}
	for _, shardID := range c.ListShards(RecordRuns) {
		var list pb.RunList
		if err = c.ReadRecord(shardID, RecordRuns, &list); err == nil {
			c.runs[shardID], err = directory.OpenPartitions(DecodeRuns(&list))
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("open the runs of shard %d: %w", shardID, err), c.log.Close())
		}
	}
	return c, nil
}

func (c *Catalog) close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.log.Close()
}

// ListShards returns in order the shards that have a record of a kind.
func (c *Catalog) ListShards(kind RecordKind) (shardIDs []uint64) {
	for _, id := range c.log.ListIDs() {
		if id == getRecordID(id.Group, kind) {
			shardIDs = append(shardIDs, id.Group)
		}
	}
	slices.Sort(shardIDs)
	return shardIDs
}

// HasReplica reports whether the shard has a checkpoint.
func (c *Catalog) HasReplica(shardID uint64) bool {
	_, exists := c.log.GetState(getRecordID(shardID, RecordCheckpoint))
	return exists
}

// ReadRecord decodes a record that must exist.
func (c *Catalog) ReadRecord(shardID uint64, kind RecordKind, record storedMessage) error {
	entries, err := c.log.GetEntries(getRecordID(shardID, kind), 1, 2, math.MaxUint64)
	if err != nil {
		return fmt.Errorf("read record %d of shard %d in the catalog: %w", kind, shardID, err)
	}
	return record.UnmarshalVT(entries[0].Data)
}

// GetRuns returns the runs of a replica that is not running. The catalog holds
// their references.
func (c *Catalog) GetRuns(shardID uint64) lsm.Partitions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.runs[shardID]
}

// Commit makes an edit durable, and then releases the runs that it replaces.
func (c *Catalog) Commit(edit *CatalogEdit) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A write that fails may still survive, so the new runs are retained in any case.
	for _, runs := range edit.runs {
		runs.Retain()
	}
	if err := c.log.Write(edit.updates, true); err != nil {
		return err
	}
	// Log entries and run files are deleted once this edit is committed.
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

func (e *CatalogEdit) putRecord(shardID uint64, kind RecordKind, record storedMessage) {
	entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(uint64(1)), Data: pb.MustMarshal(record)}
	e.updates = append(e.updates, raftlog.Update{ID: getRecordID(shardID, kind), Remove: true, Entries: []*raftpb.Entry{entry}})
}

// PutRuns replaces the runs of a shard.
func (e *CatalogEdit) PutRuns(shardID uint64, runs lsm.Partitions) *CatalogEdit {
	if e.runs == nil {
		e.runs = map[uint64]lsm.Partitions{}
	}
	e.runs[shardID] = runs
	e.putRecord(shardID, RecordRuns, EncodeRuns(runs))
	return e
}

// PutReplica replaces the checkpoint and the runs of a shard.
func (e *CatalogEdit) PutReplica(checkpoint *pb.Checkpoint, runs lsm.Partitions) *CatalogEdit {
	e.putRecord(checkpoint.State.Shard.Id, RecordCheckpoint, checkpoint)
	return e.PutRuns(checkpoint.State.Shard.Id, runs)
}

// RemoveReplica must precede a PutReplica of the same shard.
func (e *CatalogEdit) RemoveReplica(shardID uint64, tombstone *pb.Tombstone) *CatalogEdit {
	for _, kind := range []RecordKind{RecordCheckpoint, RecordRuns} {
		e.updates = append(e.updates, raftlog.Update{ID: getRecordID(shardID, kind), Remove: true})
	}
	e.removed = append(e.removed, shardID)
	e.putRecord(shardID, RecordTombstone, tombstone)
	return e
}

// EncodeRuns returns the form in which the catalog and snapshots hold partitions.
func EncodeRuns(partitions lsm.Partitions) *pb.RunList {
	list := &pb.RunList{}
	var lower, upper []byte
	for _, partition := range partitions {
		for index, run := range partition.Runs {
			total, uncollected := run.Summary.Total, run.Summary.Uncollected
			stored := &pb.Run{
				FileNumber: run.FileNumber, KeyCount: total.KeyCount, ByteCount: total.ByteCount,
				UncollectedKeyCount: uncollected.KeyCount, UncollectedByteCount: uncollected.ByteCount, Digest: uint64(run.Digest),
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

// DecodeRuns makes one partition of a list of format version 3, which names none.
func DecodeRuns(list *pb.RunList) (partitions []lsm.PartitionDescriptor) {
	var lower, upper []byte
	for _, run := range list.Runs {
		if len(run.PartitionLower) > 0 || len(partitions) == 0 {
			partitions = append(partitions, lsm.PartitionDescriptor{Lower: run.PartitionLower})
		}
		if len(run.Upper) > 0 {
			lower, upper = run.Lower, run.Upper
		}
		last := &partitions[len(partitions)-1]
		last.Runs = append(last.Runs, table.RunDescriptor{FileNumber: run.FileNumber, Lower: lower, Upper: upper, Digest: kv.Digest(run.Digest), Summary: kv.Summary{
			Total:       kv.Usage{KeyCount: run.KeyCount, ByteCount: run.ByteCount},
			Uncollected: kv.Usage{KeyCount: run.UncollectedKeyCount, ByteCount: run.UncollectedByteCount},
		}})
	}
	return partitions
}
