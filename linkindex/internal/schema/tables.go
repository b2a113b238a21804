package schema

import (
	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/scheduler"
)

// MetadataTable has the schema version and the suffix list. It is all that Open writes.
const MetadataTable = "linkindex"

// NewScheduler returns the scheduler of the index's jobs. Its rows do not keep a cluster from counting as empty.
func NewScheduler(cluster *client.Client) *scheduler.Scheduler {
	return scheduler.New(cluster, MetadataTable)
}

// The other tables, and the columns. Names are short because every cell carries them.
const (
	PageTable          = "pg"
	InlinkTable        = "ln"
	ClusterMemberTable = "cm"
	ClusterSizeTable   = "cs"
	DomainTable        = "dm"
	RedirectTable      = "rd"
	HiddenLinkTable    = "hl"
	// BlockTable sorts next to MetadataTable, and so shares its shard.
	BlockTable = MetadataTable + "_blocks"

	SourceColumn      = "s"
	IndexedColumn     = "i"
	NotModifiedColumn = "t"
	// RestoredRecordColumn precedes NotModifiedColumn, on which an initial load relies.
	RestoredRecordColumn = "n"
	// DigestColumn has the last indexed tombstone of a block, with its digest. It needs cluster version 8.
	DigestColumn = "e"
	// declarationColumn, in ClusterMemberTable, has only tombstones.
	declarationColumn = "d"
	// ValueColumn holds the values of every table but PageTable.
	ValueColumn = "v"
)

// URLKeyBoundaries starts the first shards of a table of URL keys. "com" is by far the largest
// top-level domain, so one boundary is inside it. The rows also hold the replicas of the block
// list's fences, so every process must have the same ones.
var URLKeyBoundaries = []string{"", "com.m", "d"}

// RepairMarkerKey is written by every transaction of a repair. A counter is corrected by
// its error at a snapshot, which indexing leaves unchanged and another repair does not.
// So a transaction commits only if no other repair has committed since that snapshot.
var RepairMarkerKey = client.Key{Table: MetadataTable, Row: "repair", Column: ValueColumn}
