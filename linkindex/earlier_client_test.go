package linkindex

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/proto/pb"
)

// startVersion7Cluster returns a router to a cluster of version 7. finalizeUpgrade returns at the
// commit of the coordinators, so in virtual time the store has not yet learned the new version.
func startVersion7Cluster(t *testing.T, network *memnet.Network) (_ *routing.Router, finalizeUpgrade func()) {
	var reportedVersion atomic.Uint32
	reportVersion := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if identity, _ := response.(*pb.IdentifyResponse); identity.GetUsage().GetBuild() != nil {
			identity.Usage.Build.MaxClusterVersion = reportedVersion.Load()
		}
		return err
	}
	cluster := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, Network: network, GetDialOptions: func(string) []grpc.DialOption {
		return []grpc.DialOption{grpc.WithChainUnaryInterceptor(reportVersion)}
	}})
	router, err := routing.New(cluster.Coordinators(), cluster.NewDialOptions())
	require.NoError(t, err)
	t.Cleanup(func() { router.Close() })
	return router, func() {
		reportedVersion.Store(migration.MaxClusterVersion)
		require.Eventually(t, func() bool {
			_, err := routing.CallCoordinator(t.Context(), router, pb.CoordinatorClient.FinalizeUpgrade, &pb.Empty{})
			return err == nil
		}, time.Minute, time.Second)
	}
}

// Failure: v0.4.0 expires, reverts, repairs or partitions by its own rules after finalize, or loses another read.
func TestFinalizeRefusesRestrictedReadsOfEarlierRelease(t *testing.T) {
	markerRow := schema.RepairMarkerKey.Row
	for name, testCase := range map[string]struct {
		// A case with a row is a get.
		table, row, column string
		isChangeScan       bool
		partitionCount     uint32
		isRestricted       bool
	}{
		"expiry":                    {table: schema.PageTable, column: schema.SourceColumn, isRestricted: true},
		"revert":                    {table: schema.PageTable, column: schema.SourceColumn, isChangeScan: true, isRestricted: true},
		"repair":                    {table: schema.MetadataTable, row: markerRow, column: schema.RepairMarkerKey.Column, isRestricted: true},
		"partitioned referrer feed": {table: ranking.ReferrerCountTable, column: schema.ValueColumn, isChangeScan: true, partitionCount: 2, isRestricted: true},
		"whole referrer feed":       {table: ranking.ReferrerCountTable, column: schema.ValueColumn, isChangeScan: true, partitionCount: 1},
		"partitioned feature feed":  {table: ranking.TargetTable, column: schema.ValueColumn, isChangeScan: true, partitionCount: 2},
		"page feed":                 {table: schema.PageTable, column: schema.IndexedColumn, isChangeScan: true},
		"scan of pages":             {table: schema.PageTable},
		"get of a page":             {table: schema.PageTable, row: "page", column: schema.SourceColumn},
		"get of other metadata":     {table: schema.MetadataTable, row: markerRow + "2", column: schema.ValueColumn},
		"scan of another table":     {table: schema.PageTable + "2", column: schema.SourceColumn},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				router, finalizeUpgrade := startVersion7Cluster(t, new(memnet.Network))
				sendRead := func(maxVersion uint32) error {
					timestamp, err := router.AllocateTimestamp(t.Context())
					require.NoError(t, err)
					row := rowcodec.EncodeRowKey(testCase.table, testCase.row)
					read := &pb.ReadRequest{Timestamp: timestamp, Column: []byte(testCase.column), PartitionCount: testCase.partitionCount, MaxClusterVersion: maxVersion}
					if testCase.row != "" {
						read.Keys, read.Column = []*pb.Cell{{Row: row, Column: read.Column}}, nil
					} else if testCase.isChangeScan {
						read.SinceTimestamp = timestamp - 1
					}
					_, err = router.CallRow(t.Context(), row, &pb.Request{Body: &pb.Request_Read{Read: read}})
					return err
				}
				require.NoError(t, sendRead(0))
				finalizeUpgrade()
				if err := sendRead(0); testCase.isRestricted {
					require.ErrorContains(t, err, "upgrade this gateway or program")
					code, _ := routing.GetFailureCode(err)
					require.Equal(t, pb.Failure_INVALID, code, "v0.4.0 must not retry")
				} else {
					require.NoError(t, err)
				}
				require.NoError(t, sendRead(migration.MaxClusterVersion))
			})
		})
	}
}

func TestRestrictedReadBeforeFinalizeSucceedsOnSlowLinkToCoordinators(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		network := new(memnet.Network)
		router, _ := startVersion7Cluster(t, network)
		network.AddDelay([]string{"coordinator-1", "coordinator-2", "coordinator-3"}, []string{"store-1"}, 1200*time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		timestamp, err := router.AllocateTimestamp(ctx)
		require.NoError(t, err)
		read := &pb.ReadRequest{Timestamp: timestamp, Column: []byte(schema.SourceColumn)}
		_, err = router.CallRow(ctx, rowcodec.EncodeRowKey(schema.PageTable, ""), &pb.Request{Body: &pb.Request_Read{Read: read}})
		require.NoError(t, err)
	})
}
