package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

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
		{"follower", "live", 10, 10, 10, ""},
		{"follower", "suspect", 10, 9, 10, ""},
		{"follower", "live", 9, 9, 9, ""},
		{"down", "live", 9, 9, 0, "coordinator c is down"},
		{"follower", "draining", 10, 9, 0, "store s supports only version 9"},
		{"learner", "live", 9, 10, 0, "coordinator c supports only version 9"},
		{"down", "live", 10, 10, 0, "coordinator c is down"},
	} {
		version, err := SelectFinalVersion(&pb.ClusterStatus{
			History:      &pb.History{ClusterVersion: 9},
			Coordinators: []*pb.CoordinatorStatus{{Address: "c", State: testCase.coordinatorState, Usage: newUsage(testCase.coordinatorVersion)}},
			Stores:       []*pb.StoreStatus{{Store: &pb.StoreRecord{Name: "s"}, State: testCase.storeState, Usage: newUsage(testCase.storeVersion)}},
		})
		require.Equal(t, testCase.expectedVersion, version, "%+v", testCase)
		if testCase.expectedError != "" {
			require.ErrorContains(t, err, testCase.expectedError)
		}
	}
}

func TestFinalVersionNeedsGatewaysButNoWorkers(t *testing.T) {
	oldBuild, newBuild := &pb.Build{MaxClusterVersion: 9}, &pb.Build{MaxClusterVersion: 10}
	oldWorker := &pb.WorkerStatus{Name: "old", Usage: &pb.ProcessUsage{Build: oldBuild}}
	coordinator := &pb.CoordinatorStatus{Address: "c", State: "leader", Usage: &pb.ProcessUsage{Build: newBuild}}
	cluster := &pb.ClusterStatus{
		History:      &pb.History{ClusterVersion: 9},
		Coordinators: []*pb.CoordinatorStatus{coordinator},
		Workers:      []*pb.WorkerStatus{oldWorker, {Name: "new", Usage: &pb.ProcessUsage{Build: newBuild}}},
		Gateways:     []*pb.GatewayReport{{Name: "old", Build: oldBuild}, {Name: "new", Build: newBuild}},
	}
	_, err := SelectFinalVersion(cluster)
	require.EqualError(t, err, "cluster version 10 needs all coordinators and all running stores and gateways: "+
		"gateway old supports only version 9")

	// Workers and gateways do not raise the version.
	coordinator.Usage.Build = oldBuild
	version, err := SelectFinalVersion(cluster)
	require.NoError(t, err)
	require.EqualValues(t, 9, version)
}
