package importing

import (
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/storage"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A file costs each replica about six fsyncs. Below minFileBytes, the log and the memtable are cheaper.
	minFileBytes = 512 << 10
	// A smaller group than minPipelinedBytes stays open until the previous one has committed. Otherwise
	// small files would queue for their fsyncs and round trips, which take longer than their build.
	minPipelinedBytes = 8 << 20
	// A group with maxGroupBytes takes no more requests, and is built beside the earlier ones.
	maxGroupBytes = 32 << 20
	// A group collects requests until none has arrived for idleTimeout, or for minGroupDelay plus
	// delayPerPartition for each partition of the shard, since its file may add a run to each.
	idleTimeout       = 25 * time.Millisecond
	minGroupDelay     = 250 * time.Millisecond
	delayPerPartition = 25 * time.Millisecond
	maxGroupDelay     = time.Second
	// After minSmallGroupDelay, a group that grows too slowly to become a file waits no longer.
	minSmallGroupDelay = 75 * time.Millisecond
	// Merges lag once a partition has laggingRunCount runs. A group below minPipelinedBytes is then written
	// to the log, since a flush makes one run of many groups. A wait would hold up every batch of a load.
	laggingRunCount = maxRunCount - 4
	// While a partition has maxRunCount runs, a group waits for merges, but for mergeTimeout at
	// most. With a few more runs, the followers would repeat those merges.
	maxRunCount       = storage.MaxImportedRunCount - 8
	mergeTimeout      = 10 * time.Second
	mergePollInterval = 20 * time.Millisecond
)

// request is a validated import. rows is its decoded batch.
type request struct {
	command *pb.ImportCommand
	rows    rowcodec.Batch
}

func (r request) countBytes() int64 { return int64(r.command.Chunk.SizeVT() + len(r.rows)) }

// group is the requests that one log entry commits.
type group struct {
	requests  []request
	byteCount int64
	// large is closed at minPipelinedBytes, full at maxGroupBytes, and done once err is set.
	large, full, done chan struct{}
	err               error
}

// shardImporter forms the groups of one leader.Leader.
type shardImporter struct {
	leader     *leader.Leader
	engine     *storage.Engine
	buildSlots chan struct{}
	replicator *replicator

	mutex sync.Mutex
	// open is the group that takes requests, or nil.
	open *group
	// lastDone is the channel done of the latest group, or nil.
	lastDone chan struct{}
}

// commitRequest adds a request to the open group. The first request of a group commits it.
func (s *shardImporter) commitRequest(added request) error {
	s.mutex.Lock()
	isFirst, previousDone := s.open == nil, s.lastDone
	if isFirst {
		s.open = &group{large: make(chan struct{}), full: make(chan struct{}), done: make(chan struct{})}
		s.lastDone = s.open.done
	}
	g := s.open
	if g.byteCount < minPipelinedBytes && g.byteCount+added.countBytes() >= minPipelinedBytes {
		close(g.large)
	}
	if g.requests, g.byteCount = append(g.requests, added), g.byteCount+added.countBytes(); g.byteCount >= maxGroupBytes {
		s.open = nil
		close(g.full)
	}
	s.mutex.Unlock()
	if isFirst {
		s.collectRequests(g, previousDone)
		g.err = s.commitGroup(g)
		close(g.done)
	}
	<-g.done
	return g.err
}

// collectRequests closes g once it is full, or once the delay has passed and the shard is ready for a file.
func (s *shardImporter) collectRequests(g *group, previousDone <-chan struct{}) {
	tree := s.leader.Replica.Storage.Tree
	delay := min(minGroupDelay+delayPerPartition*time.Duration(tree.GetStatus().PartitionCount), maxGroupDelay)
	if s.areMergesLagging() {
		delay = minSmallGroupDelay
	}
	for requestCount, elapsed := 0, time.Duration(0); elapsed < delay; elapsed += idleTimeout {
		previousCount, byteCount := requestCount, int64(0)
		requestCount, byteCount = s.measureGroup(g)
		if requestCount == previousCount || (elapsed >= minSmallGroupDelay && byteCount*int64(delay)/int64(elapsed) < minFileBytes/2) {
			break
		}
		select {
		case <-time.After(idleTimeout):
		case <-g.full:
		}
	}
	if previousDone != nil {
		select {
		case <-previousDone:
		case <-g.large:
		}
	}
	for deadline := time.Now().Add(mergeTimeout); tree.GetStatus().RunCount >= maxRunCount && time.Now().Before(deadline); {
		if rpc.Sleep(s.leader.Context, mergePollInterval) != nil {
			break
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.open == g {
		s.open = nil
	}
}

func (s *shardImporter) areMergesLagging() bool {
	return s.leader.Replica.Storage.Tree.GetStatus().RunCount >= laggingRunCount
}

func (s *shardImporter) measureGroup(g *group) (requestCount int, byteCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(g.requests), g.byteCount
}

func (s *shardImporter) commitGroup(g *group) error {
	runs, err := s.buildFiles(g)
	if err != nil {
		return err
	}
	defer runs.Release()
	if len(runs) > 0 {
		return s.replicator.commitFiles(listCommandsWithoutRows(g.requests), runs)
	}
	command := &pb.ImportGroupCommand{}
	for _, r := range g.requests {
		command.Imports = append(command.Imports, r.command)
	}
	return s.leader.Propose(&pb.Command{Effect: &pb.Command_ImportGroup{ImportGroup: command}})
}

// buildFiles returns no runs for a small group. The caller must release them.
func (s *shardImporter) buildFiles(g *group) (table.Runs, error) {
	if g.byteCount < minFileBytes || (g.byteCount < minPipelinedBytes && s.areMergesLagging()) {
		return nil, nil
	}
	l := s.leader
	if !queue.AcquireSlot(s.buildSlots, l.Context.Done()) {
		return nil, pb.ErrWrongStore
	}
	defer func() { <-s.buildSlots }()
	lower, upper := storage.GetDataSpan(l.Shard)
	restore := l.Replica.GetState().Restore
	runs, err := l.Replica.Storage.Tree.BuildRuns(l.Context, kv.Span{Lower: lower, Upper: upper}, func(tree *lsm.Tree) {
		for _, r := range g.requests {
			mvcc.ImportVersions(tree, r.command, r.rows, restore)
		}
	})
	return runs, s.engine.CheckError(err)
}

// listCommandsWithoutRows returns what a replica needs of requests beside their files: the
// notifications, and each distinct precondition.
func listCommandsWithoutRows(requests []request) (commands []*pb.ImportCommand) {
	for _, r := range requests {
		command := &pb.ImportCommand{BackupId: r.command.BackupId, HasCandidates: r.command.HasCandidates}
		if notifications := r.command.Chunk.GetNotifications(); len(notifications) > 0 {
			command.Chunk = &pb.BackupChunk{Notifications: notifications}
		}
		if !slices.ContainsFunc(commands, command.EqualVT) {
			commands = append(commands, command)
		}
	}
	return commands
}
