package rollback

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/replication/fixture"
)

// Failure: until its next heartbeat, a fenced store runs and registers the membership of the discarded
// history. The replicas that this membership lacks never recover.
func TestSecondRebuildRefusesShardRegistrationsOfOmittedStores(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		var dropsHeartbeats atomic.Bool
		var omittedNames []string
		f := fixture.Start(t, clustertest.Options{}, grpc.WithChainUnaryInterceptor(func(
			ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
		) error {
			if heartbeat, _ := request.(*pb.HeartbeatRequest); dropsHeartbeats.Load() && slices.Contains(omittedNames, heartbeat.GetStore().GetName()) {
				return fixture.ErrDropped
			}
			return invoke(ctx, method, request, response, connection, options...)
		}))
		disks, omitted := addLaterStores(f)
		current := f.StoreNodes[:len(disks)]
		fixture.StopNodes(omitted)
		rebuildFromCopies(f, disks)
		expected := f.GetShard(fixture.LeftRow)
		stopAndRebuild(f, len(f.StoreNodes))
		for _, store := range omitted {
			store.Memory, omittedNames = vfs.NewMem(), append(omittedNames, store.Name)
			store.Start()
		}
		f.AdvanceTime(10 * time.Second)
		dropsHeartbeats.Store(true)
		fixture.StartNodes(current)
		f.AdvanceTime(10 * time.Second)
		dropsHeartbeats.Store(false)

		f.ConnectClients()
		registered, err := routing.CallCoordinator(f.NewDeadline(time.Minute), f.Router, pb.CoordinatorClient.RegisterShards, &pb.RegisteredShards{Shards: []*pb.ShardDescriptor{expected}})
		require.NoError(t, err)
		require.Equal(t, expected.Membership.Version, registered.Shards[0].Membership.Version, "the registry has the membership of the discarded history")
		requireCurrentHistory(f, current, omitted)
	})
}

// Failure: a paused store registers a position of the discarded history, which no current replica has.
func TestCoordinatorsRefuseCommitRegistrationOfDiscardedHistory(t *testing.T) {
	t.Parallel()
	// Each function discards the last commit of the sender, calls stopRecording first, and returns the current stores.
	for name, discardHistory := range map[string]func(f *fixture.Fixture, stopRecording func()) []*clustertest.Node{
		"omitted_store": func(f *fixture.Fixture, stopRecording func()) []*clustertest.Node {
			disks, omitted := addLaterStores(f)
			stopRecording()
			fixture.StopNodes(omitted)
			rebuildFromCopies(f, disks)
			return f.StoreNodes[:len(disks)]
		},
		"original_of_copy": func(f *fixture.Fixture, stopRecording func()) []*clustertest.Node {
			disks := commitAfterCopies(f, f.StoreNodes)
			stopRecording()
			rebuildFromCopies(f, disks)
			return f.StoreNodes
		},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				var lastCommit atomic.Pointer[pb.RegisterCommitsRequest]
				f := fixture.Start(t, clustertest.Options{}, grpc.WithChainUnaryInterceptor(func(
					ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
				) error {
					if commits, _ := request.(*pb.RegisterCommitsRequest); slices.ContainsFunc(commits.GetRegistrations(), func(r *pb.CommitRegistration) bool { return r.Index != 0 }) {
						lastCommit.Store(commits.CloneVT())
					}
					return invoke(ctx, method, request, response, connection, options...)
				}))
				var delayed *pb.RegisterCommitsRequest
				current := discardHistory(f, func() { delayed = lastCommit.Load() })
				requireRefusedRegistrations(f, delayed)
				requireCurrentHistory(f, current, nil)
			})
		})
	}
}

func requireRefusedRegistrations(f *fixture.Fixture, request *pb.RegisterCommitsRequest) {
	f.T.Helper()
	response, err := f.Router.RegisterCommits(f.Ctx, request)
	require.NoError(f.T, err)
	for index, registration := range request.Registrations {
		require.False(f.T, response.Commits[index].IsResultOf(registration), "the registry has a position of the discarded history")
	}
}

// Failure: as above, for a store that an accepted loss has fenced.
func TestCoordinatorsRefuseCommitRegistrationOfFencedStore(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := fixture.Start(t, clustertest.Options{})
		rolledBack, lost := f.StoreNodes[:2], f.StoreNodes[2]
		disks, nodeID := commitAfterCopies(f, rolledBack), f.GetStoreID(lost)
		lost.Stop()
		acceptLossOfCopies(f, rolledBack, disks, lost)
		commitInNewHistory(f)
		const laterTerm = 1000
		requireRefusedRegistrations(f, &pb.RegisterCommitsRequest{Registrations: []*pb.CommitRegistration{{
			ShardId: fixture.FirstShardID, Nonce: 1, Term: laterTerm, Index: 2, PreviousTerm: laterTerm, PreviousIndex: 1, SenderNodeId: nodeID,
		}}})
		requireCurrentHistory(f, rolledBack, nil)
	})
}
