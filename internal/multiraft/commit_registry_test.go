package multiraft

import (
	"cmp"
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// One node returns to snapshots of its disk and its restart record, and so starts with a proof.
func TestRandomFaultsWithRestoredMemoryKeepOneHistory(t *testing.T) {
	runRandomFaults(t, func(s *simulation) {
		switch n := s.nodes[0]; s.random.IntN(8) {
		case 0:
			n.kill()
			n.saveOldDisk()
			n.otherMemory, n.savedIncarnation = n.copyMemory(n.memory), n.witnessedIncarnation
			n.start()
		case 1, 2:
			n.kill()
			s.withMutex(func() { n.disk = n.oldDisk.copyDisk(0) })
			n.memory, n.witnessedIncarnation = n.copyMemory(n.otherMemory), max(n.savedIncarnation, 1)
			n.start()
		default:
			s.injectFault()
		}
	})
}

func TestRandomFaultsWithIncompleteRecordKeepOneHistory(t *testing.T) {
	runRandomFaults(t, (*simulation).injectFault, func(s *simulation) { s.registry.staysIncomplete = true })
}

func (n *simulatedNode) copyMemory(source *vfs.MemFS) *vfs.MemFS {
	memory := vfs.NewMem()
	_, err := vfs.Clone(source, memory, "/", "/")
	require.NoError(n.simulation.t, err)
	return memory
}

// memoryRegistry is the CommitRegistry of one group.
type memoryRegistry struct {
	mutex  sync.Mutex
	record *pb.ShardCommit
	// staysIncomplete makes replicas recover from their peers.
	staysIncomplete bool
}

func (r *memoryRegistry) registerCommits(requests []*pb.CommitRegistration) (records []*pb.ShardCommit, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range requests {
		if r.record.Admits(request) {
			isComplete := !r.staysIncomplete && (r.record.GetIsComplete() || request.Index != 0)
			r.record = r.record.NewSuccessor(request)
			r.record.IsComplete = isComplete
		}
		records = append(records, cmp.Or(r.record, &pb.ShardCommit{ShardId: request.ShardId}))
	}
	return records, nil
}

// getCommitRegistry returns nil if the simulation has none.
func (s *simulation) getCommitRegistry(ctx context.Context) CommitRegistry {
	if s.registry == nil {
		return nil
	}
	return func(requests []*pb.CommitRegistration) ([]*pb.ShardCommit, error) {
		_ = rpc.Sleep(ctx, time.Duration(s.registryDelay.Load()))
		records, err := s.registry.registerCommits(requests)
		return records, cmp.Or(err, rpc.Sleep(ctx, time.Duration(s.registryDelay.Load())))
	}
}
