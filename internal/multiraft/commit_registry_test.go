package multiraft

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/rpc"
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
	}, (*simulation).enableCommitRegistry)
}

func (n *simulatedNode) copyMemory(source *vfs.MemFS) *vfs.MemFS {
	memory := vfs.NewMem()
	_, err := vfs.Clone(source, memory, "/", "/")
	require.NoError(n.simulation.t, err)
	return memory
}

func (s *simulation) enableCommitRegistry() { s.registeredCommit = &pb.ShardCommit{ShardId: 1} }

// getCommitRegistry returns nil unless it is enabled.
func (s *simulation) getCommitRegistry(ctx context.Context) (registry CommitRegistry) {
	if s.getRegisteredCommit() == nil {
		return nil
	}
	return func(requests []*pb.CommitRegistration) (records []*pb.ShardCommit, err error) {
		_ = rpc.Sleep(ctx, time.Duration(s.registryDelay.Load()))
		s.withMutex(func() {
			for _, request := range requests {
				if s.registeredCommit.Admits(request) {
					s.registeredCommit = s.registeredCommit.NewSuccessor(request)
				}
				records = append(records, s.registeredCommit)
			}
		})
		return records, rpc.Sleep(ctx, time.Duration(s.registryDelay.Load()))
	}
}

func (s *simulation) getRegisteredCommit() (stored *pb.ShardCommit) {
	s.withMutex(func() { stored = s.registeredCommit })
	return stored
}
