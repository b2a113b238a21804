// Package admission decides whether a store has the memory and the disk space for a request.
package admission

import (
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/diskspace"
	"github.com/cutwater/cutwater/internal/memory"
	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxWriteBytes bounds the writes that a store is serving concurrently, under the default
// memory budget. The last one may exceed it, so that any size is admitted.
const maxWriteBytes = 256 << 20

// Engine is what a Controller measures of the storage engine.
type Engine interface {
	// IsOpen must hold for calls of GetMemtableBytes and GetOverheadBytes.
	IsOpen() bool
	GetMemtableBytes() int64
	GetOverheadBytes() int64
	GetFileUsage() (dataBytes, runFileCount int64)
	GetUnexaminedBytes() (byteCount int64, isKnown bool)
	IsCompactionLagging() bool
}

// Config has the dependencies of a Controller.
type Config struct {
	StoreName    string
	Disk         *diskspace.Budget
	MemoryBudget memory.Budget
	Engine       Engine
}

// Controller admits the requests of one store. It is safe for concurrent use.
type Controller struct {
	Config
	// limitingDisk is that of the last pb.HeartbeatResponse.
	limitingDisk            atomic.Pointer[pb.DiskStatus]
	diskReservations        diskReservations
	lockBudget              lockBudget
	writeBytes, unsentBytes atomic.Int64
	readSlots               chan struct{}
}

// NewController returns a controller without reservations.
func NewController(config Config) *Controller {
	return &Controller{Config: config, readSlots: make(chan struct{}, config.MemoryBudget.Scale(maxEngineReads))}
}

func countWriteBytes(request *pb.Request) int64 {
	return int64(len(request.GetPrewrite().GetRows()) + len(request.GetConditionalWrite().GetRows()))
}

// ReserveWriteMemory reports whether the rows that request writes, if any, fit in memory.
// ReleaseWriteMemory must follow in either case.
func (c *Controller) ReserveWriteMemory(request *pb.Request) bool {
	byteCount := countWriteBytes(request)
	return byteCount == 0 || c.writeBytes.Add(byteCount)-byteCount < c.MemoryBudget.Scale(maxWriteBytes)
}

// ReleaseWriteMemory undoes ReserveWriteMemory.
func (c *Controller) ReleaseWriteMemory(request *pb.Request) {
	if byteCount := countWriteBytes(request); byteCount > 0 {
		c.writeBytes.Add(-byteCount)
	}
}

// GetWriteBytes returns the size of the writes that are being served.
func (c *Controller) GetWriteBytes() int64 { return c.writeBytes.Load() }

// CheckWriteSpace returns an OVERLOADED failure if the disks have no space for rows. usesReserve is
// the client's statement that the write finishes accepted work or frees space, and freesSpace that
// it does the latter.
func (c *Controller) CheckWriteSpace(rows mvcc.Batch, usesReserve, freesSpace bool) error {
	err := c.CheckDisks(pb.DiskStatus_FULL)
	if err != nil && (usesReserve || !HasMutation(rows, addsData)) {
		if err = c.CheckDisks(pb.DiskStatus_EXHAUSTED); freesSpace && c.HasSpaceForDeletions() {
			return nil
		}
	}
	return err
}

// AdmitBulkWork is the admission of a restore's chunks and a backfill's steps.
func (c *Controller) AdmitBulkWork() error {
	if c.Engine.IsCompactionLagging() {
		return c.NewCompactionLagFailure()
	}
	return c.CheckDisks(pb.DiskStatus_FULL)
}

func addsData(_ []byte, mutation mvcc.Mutation) bool {
	return mutation.Operation != mvcc.OperationDelete && mutation.Operation != mvcc.OperationReadLock
}

// HasMutation reports whether matches holds for a mutation of rows.
func HasMutation(rows mvcc.Batch, matches func(row []byte, mutation mvcc.Mutation) bool) bool {
	for row, mutations := range rows.All() {
		for mutation := range mutations.All() {
			if matches(row, mutation) {
				return true
			}
		}
	}
	return false
}

// NewCompactionLagFailure returns the failure of a write that is rejected while compactions lag.
func (c *Controller) NewCompactionLagFailure() error {
	return pb.NewFailure(pb.Failure_OVERLOADED, "compactions on store %q are lagging", c.StoreName)
}
