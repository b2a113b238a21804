package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: the worker writes block tombstones without a digest, or status counts it although it indexes nothing.
func TestFinalizedClusterAssignsNoPagesToWorkerOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		requestStores := func(workerID uint64, observer string, maxVersion uint32) *pb.AssignmentResponse {
			response, err := routing.CallCoordinator(f.ctx, f.router, pb.CoordinatorClient.AssignStores, &pb.AssignmentRequest{
				WorkerId: workerID, Observer: observer, Usage: &pb.ProcessUsage{Build: &pb.Build{MaxClusterVersion: maxVersion}},
			})
			require.NoError(t, err)
			return response
		}
		_, err := admin.New(f.client).FinalizeUpgrade(f.ctx)
		require.NoError(t, err)

		response := requestStores(1, linkindex.ObserverName, migration.FirstClusterVersion)
		require.Empty(t, response.StoreNodeIds)
		require.Positive(t, response.DelayMilliseconds)
		status, err := admin.New(f.client).GetStatus(f.ctx)
		require.NoError(t, err)
		require.Empty(t, status.Workers)
		require.Len(t, status.OutdatedWorkers, 1)
		upgradeStatus, err := admin.New(f.client).GetUpgradeStatus(f.ctx)
		require.NoError(t, err)
		require.Contains(t, upgradeStatus.Nodes, admin.NodeBuild{Role: "worker", IsRunning: true, MaxClusterVersion: migration.FirstClusterVersion})
		f.waitUntil("the report of the outdated worker has expired", func() bool {
			status, err := admin.New(f.client).GetStatus(f.ctx)
			return err == nil && len(status.OutdatedWorkers) == 0
		})

		require.NotEmpty(t, requestStores(1, "application", migration.FirstClusterVersion).StoreNodeIds)
		require.NotEmpty(t, requestStores(2, linkindex.ObserverName, migration.MaxClusterVersion).StoreNodeIds)
	})
}

// Failure: a worker that has kept its assignment indexes pages.
func TestFinalizedClusterGrantsNoClaimToWorkerOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		_, err := admin.New(f.client).FinalizeUpgrade(f.ctx)
		require.NoError(t, err)
		for _, observer := range []string{linkindex.ObserverName, "application"} {
			require.NoError(t, f.client.Subscribe(f.ctx, client.Subscription{Observer: observer, Table: "t", Column: column}))
		}
		_, err = f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(parseKey("t:a"), []byte("1"))
			return nil
		})
		require.NoError(t, err)
		countClaimedRows := func(request *pb.ClaimRequest) (rowCount int) {
			for _, member := range f.findShard("t:a").Membership.Members {
				response, err := f.router.CallStore(f.ctx, member.NodeId, &pb.Request{Body: &pb.Request_Claim{Claim: request}})
				require.NoError(t, err)
				rowCount += len(response.Claim.GetRows())
			}
			return rowCount
		}

		require.Equal(t, 1, countClaimedRows(&pb.ClaimRequest{Observer: "application"}))
		require.Zero(t, countClaimedRows(&pb.ClaimRequest{Observer: linkindex.ObserverName, Timestamp: f.allocateTimestamp()}))
		require.Zero(t, countClaimedRows(&pb.ClaimRequest{Observer: linkindex.ObserverName}))
		require.Equal(t, 1, countClaimedRows(&pb.ClaimRequest{Observer: linkindex.ObserverName, MaxClusterVersion: migration.MaxClusterVersion}))
	})
}
