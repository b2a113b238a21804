package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/cli/workerversion"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestFinalVersionNeedsAllCoordinatorsAndRunningStores(t *testing.T) {
	newUsage := func(version uint32) *pb.ProcessUsage {
		return &pb.ProcessUsage{Build: &pb.Build{MaxClusterVersion: version}}
	}
	for _, testCase := range []struct {
		coordinatorState, storeState     string
		coordinatorVersion, storeVersion uint32
		expectedVersion                  uint32
		expectedError                    string
	}{
		{"follower", "live", 8, 8, 8, ""},
		{"follower", "suspect", 8, 7, 8, ""},
		{"follower", "live", 7, 7, 7, ""},
		{"down", "live", 7, 7, 0, "coordinator c is down"},
		{"follower", "draining", 8, 7, 0, "store s supports only version 7"},
		{"learner", "live", 7, 8, 0, "coordinator c supports only version 7"},
		{"down", "live", 8, 8, 0, "coordinator c is down"},
	} {
		version, err := SelectFinalVersion(&pb.ClusterStatus{
			History:      &pb.History{ClusterVersion: 7},
			Coordinators: []*pb.CoordinatorStatus{{Address: "c", State: testCase.coordinatorState, Usage: newUsage(testCase.coordinatorVersion)}},
			Stores:       []*pb.StoreStatus{{Store: &pb.StoreRecord{Name: "s"}, State: testCase.storeState, Usage: newUsage(testCase.storeVersion)}},
		}, workerversion.GetRequirements())
		require.Equal(t, testCase.expectedVersion, version, "%+v", testCase)
		if testCase.expectedError != "" {
			require.ErrorContains(t, err, testCase.expectedError)
		}
	}
}

func TestFinalVersionNeedsGatewaysButNoWorkers(t *testing.T) {
	oldBuild, newBuild := &pb.Build{MaxClusterVersion: 7}, &pb.Build{MaxClusterVersion: 8}
	oldWorker := &pb.WorkerStatus{Name: "old", Usage: &pb.ProcessUsage{Build: oldBuild}}
	coordinator := &pb.CoordinatorStatus{Address: "c", State: "leader", Usage: &pb.ProcessUsage{Build: newBuild}}
	cluster := &pb.ClusterStatus{
		History:      &pb.History{ClusterVersion: 7},
		Coordinators: []*pb.CoordinatorStatus{coordinator},
		Workers:      []*pb.WorkerStatus{oldWorker, {Name: "new", Usage: &pb.ProcessUsage{Build: newBuild}}},
		Gateways:     []*pb.GatewayReport{{Name: "old", Build: oldBuild}, {Name: "new", Build: newBuild}},
	}
	_, err := SelectFinalVersion(cluster, workerversion.GetRequirements())
	require.EqualError(t, err, "cluster version 8 needs all coordinators and all running stores and gateways: gateway old supports only version 7")

	// Workers and gateways do not raise the version.
	coordinator.Usage.Build = oldBuild
	version, err := SelectFinalVersion(cluster, workerversion.GetRequirements())
	require.NoError(t, err)
	require.EqualValues(t, 7, version)
}

func TestFinalVersionLeavesAWorkerOfTheLinkIndex(t *testing.T) {
	newUsage := &pb.ProcessUsage{Build: &pb.Build{MaxClusterVersion: 8}}
	cluster := &pb.ClusterStatus{
		History:      &pb.History{ClusterVersion: 7},
		Coordinators: []*pb.CoordinatorStatus{{Address: "c", State: "leader", Usage: newUsage}},
		Workers:      []*pb.WorkerStatus{{Name: "old", Observer: "links"}, {Name: "old", Observer: "application"}, {Name: "new", Observer: "application", Usage: newUsage}},
	}
	_, err := SelectFinalVersion(cluster, workerversion.GetRequirements())
	require.ErrorContains(t, err, "worker old supports only version 7")

	cluster.Workers = append(cluster.Workers, &pb.WorkerStatus{Name: "new", Observer: "links", Usage: newUsage})
	version, err := SelectFinalVersion(cluster, workerversion.GetRequirements())
	require.NoError(t, err)
	require.EqualValues(t, 8, version)
}
