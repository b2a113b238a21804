package admission

import (
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/proto/pb"
)

// maxWriteBytes bounds the writes that a store is serving concurrently, under the default
// memory budget. The last one may exceed it, so that any size is admitted.
const maxWriteBytes = 256 << 20

// getWriteLimit reduces maxWriteBytes with the square of a smaller budget, down to 8 MiB. A write is in
// memory about six times, from its request to its log record, and what has no share takes a
// quarter of the least budget. journal/decisions/memory-budget.md has the profile.
func (c *Controller) getWriteLimit() int64 {
	const minWriteBytes = 8 << 20
	return max(c.MemoryBudget.Scale(c.MemoryBudget.Scale(maxWriteBytes)), minWriteBytes)
}

// Class orders writes by how long they are admitted while the disks fill.
type Class int

// The classes, in the order in which they are rejected.
const (
	// Bulk is a chunk of a restore or a step of a backfill. It is also rejected while compactions lag.
	Bulk Class = iota
	// Normal is a client's write. It is rejected once a disk is full.
	Normal
	// Indexing completes accepted writes, and may use the reserve.
	Indexing
	// Reclaim frees space, and may use the headroom.
	Reclaim
)

// Request describes a write.
type Request struct {
	Class Class
	// ByteCount is the size of the encoded rows.
	ByteCount int64
	// KeyBytes is the size of the whole row key of each mutation. The encoded rows omit shared prefixes.
	KeyBytes      int64
	Notifications Notifications
	// Transaction is zero unless the request is a prewrite.
	Transaction Transaction
	// AdmitToShard, if not nil, applies the limits of the request's shard. It may wait.
	AdmitToShard func() error
}

// Notifications measures the notifications that a commit of some rows creates.
type Notifications struct {
	// ThrottledCounts counts those of each observer that throttles writes.
	ThrottledCounts map[string]int64
	// UnthrottledCount counts those of all other observers.
	UnthrottledCount       int64
	MemoryBytes, DiskBytes int64
}

// Engine is what a Controller measures of the storage engine.
type Engine interface {
	// IsOpen must hold for calls of GetFlushBytes and GetOverheadBytes.
	IsOpen() bool
	GetFlushBytes() int64
	GetOverheadBytes() int64
	GetFileUsage() (dataBytes, runFileCount int64)
	IsCompactionLagging() bool
}

// Config has the dependencies of a Controller.
type Config struct {
	StoreName    string
	Disk         *diskspace.Budget
	MemoryBudget memory.Budget
	Engine       Engine
	// Scheduler, which may be nil, divides the CPU between the admitted reads and other work.
	Scheduler *timeslice.Scheduler
	// FindShardID returns zero if the shard of row, on any store, is unknown. It must not block.
	FindShardID func(row []byte) uint64
	// ListLockingTransactions returns the start timestamps of the locks in the led shards.
	ListLockingTransactions func() map[uint64]bool
}

// Controller admits the requests of one store. It is safe for concurrent use.
type Controller struct {
	Config
	// IndexingReadSlots is for claims and writes, so that queries cannot delay them.
	// SumReadSlots is for point reads of counters, whose results are small under any budget.
	QueryReadSlots, IndexingReadSlots, SumReadSlots ReadSlots
	// LargeGetSlots is acquired before QueryReadSlots by a get of many keys, which on a slow disk keeps
	// its slot for seconds.
	LargeGetSlots ReadSlots
	// ReadMemory is for the large blocks, indexes and results of all reads of the engine.
	ReadMemory *memory.Pool
	// UnconfirmedCallCount counts the calls that wait for a confirmation of leadership without a timeout.
	UnconfirmedCallCount atomic.Int64
	// diskQuota is the last argument of SetDiskQuota.
	diskQuota                               atomic.Pointer[pb.DiskQuota]
	diskReservations                        diskReservations
	backlogs                                backlogs
	backlogReservation                      backlogReservation
	lockBudget                              lockBudget
	writeBytes, unsentBytes                 atomic.Int64
	queryRequestBytes, indexingRequestBytes atomic.Int64
}

// NewController returns a controller without reservations.
func NewController(config Config) *Controller {
	readCount := config.MemoryBudget.Scale(maxEngineReads)
	return &Controller{
		Config: config, backlogs: backlogs{byObserver: map[string]backlog{}},
		QueryReadSlots: make(ReadSlots, readCount), IndexingReadSlots: make(ReadSlots, max(readCount, minIndexingReads)), SumReadSlots: make(ReadSlots, maxEngineReads),
		LargeGetSlots: make(ReadSlots, max(readCount/readsPerLargeGet, 1)), ReadMemory: memory.NewPool(config.MemoryBudget.Scale(maxReadBufferBytes)),
	}
}

// Reservation is the memory and the disk space of an admitted write. The zero value holds none.
type Reservation struct {
	controller             *Controller
	memoryBytes, diskBytes int64
}

// Admit reserves what request needs. It returns pb.ErrPending if the request must be repeated after
// RetryDelay, once others have released their reservations, and any other failure for the client.
func (c *Controller) Admit(request Request) (Reservation, error) {
	reservation, err := Reservation{controller: c, memoryBytes: request.ByteCount}, error(pb.ErrPending)
	if c.writeBytes.Add(request.ByteCount)-request.ByteCount < c.getWriteLimit() {
		err = c.checkLimits(&request)
	}
	if err != nil {
		reservation.Release()
		return Reservation{}, err
	}
	reservation.diskBytes = request.countRowDiskBytes() + countDiskBytes(0, request.Notifications)
	c.diskReservations.admittedBytes.Add(reservation.diskBytes)
	return reservation, nil
}

// checkLimits ends with the limits that record the request.
func (c *Controller) checkLimits(request *Request) error {
	quotaBytes, err := c.checkDiskSpace(request)
	if err != nil {
		return err
	}
	// Merges that have no space resume only after deletions.
	freesMergeSpace := request.Class == Reclaim && c.Disk.GetSpareBytes(diskspace.Background) < 0
	if (request.Class == Bulk || request.Notifications.MemoryBytes > 0) && !freesMergeSpace && c.Engine.IsCompactionLagging() {
		return pb.NewFailure(pb.Failure_OVERLOADED, "compactions on store %q are lagging", c.StoreName)
	}
	if request.AdmitToShard != nil {
		if err := request.AdmitToShard(); err != nil {
			return err
		}
	}
	if err := c.admitTransaction(request, quotaBytes); err != nil {
		return err
	}
	c.backlogs.addRows(request.Notifications, request.ByteCount)
	return nil
}

// IsAdmitting reports whether Admit would admit a write of class whose size is negligible.
func (c *Controller) IsAdmitting(class Class) bool {
	return c.checkLimits(&Request{Class: class}) == nil
}

// Release is called once, when the write has been applied or has failed. Its disk space stays
// reserved until the quota reflects the write.
func (r Reservation) Release() {
	if r.controller != nil {
		r.controller.writeBytes.Add(-r.memoryBytes)
		r.controller.diskReservations.releasedBytes.Add(r.diskBytes)
	}
}

// GetWriteBytes returns the size of the writes that are being served.
func (c *Controller) GetWriteBytes() int64 { return c.writeBytes.Load() }
