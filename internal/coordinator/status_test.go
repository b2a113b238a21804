package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestDescribeStoreState(t *testing.T) {
	for _, testCase := range []struct {
		expected                             string
		state                                placement.StoreState
		isDraining, hasReplicas, isLeaderNew bool
	}{
		{expected: "draining", state: placement.StoreDraining, isDraining: true, hasReplicas: true},
		{expected: "dead", state: placement.StoreDead, isDraining: true, hasReplicas: true},
		{expected: "drained", state: placement.StoreDraining, isDraining: true},
		{expected: "drained", state: placement.StoreDead, isDraining: true},
		{expected: "dead", state: placement.StoreDead},
		{expected: "suspect", state: placement.StoreSuspect, hasReplicas: true},
		{expected: "unknown", state: placement.StoreSuspect, hasReplicas: true, isLeaderNew: true},
		{expected: "live", state: placement.StoreLive, hasReplicas: true, isLeaderNew: true},
	} {
		actual := describeStoreState(&pb.StoreRecord{IsDraining: testCase.isDraining}, testCase.state, testCase.hasReplicas, testCase.isLeaderNew)
		require.Equal(t, testCase.expected, actual, "%+v", testCase)
	}
}
