package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/proto/pb"
)

// Failure: a batch that was claimed before finalize applies a later block without a digest, or
// another transaction of an earlier release is refused.
func TestFinalizedClusterRefusesPageRewriteByWorkerOfEarlierRelease(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		_, err := admin.New(cluster.NewClient()).FinalizeUpgrade(t.Context())
		require.NoError(t, err)
		router, err := routing.New(cluster.Coordinators(), cluster.NewDialOptions())
		require.NoError(t, err)
		defer router.Close()
		sendPrewrite := func(table, rowName string, maxVersion uint32, operation rowcodec.Operation, columns ...string) error {
			var mutations rowcodec.Mutations
			for _, column := range columns {
				mutations = mutations.Append(rowcodec.Mutation{Operation: operation, Column: []byte(column)})
			}
			timestamp, err := router.AllocateTimestamp(t.Context())
			require.NoError(t, err)
			row := rowcodec.EncodeRowKey(table, rowName)
			_, err = router.CallRow(t.Context(), row, &pb.Request{Body: &pb.Request_Prewrite{Prewrite: &pb.PrewriteRequest{
				StartTimestamp: timestamp, PrimaryRow: row, Rows: rowcodec.Batch{}.Append(nil, row, mutations),
				DrainedObservers: []string{"application", schema.ObserverName}, MaxClusterVersion: maxVersion,
			}}})
			return err
		}

		err = sendPrewrite(schema.PageTable, "blocked", 0, rowcodec.OperationSet, schema.IndexedColumn, schema.SourceColumn)
		require.ErrorContains(t, err, "needs a worker that supports cluster version 8")
		code, _ := routing.GetFailureCode(err)
		require.Equal(t, pb.Failure_OVERLOADED, code, "the rows must not be quarantined")

		require.NoError(t, sendPrewrite(schema.PageTable, "blocked", migration.MaxClusterVersion, rowcodec.OperationSet, schema.IndexedColumn, schema.SourceColumn))
		require.NoError(t, sendPrewrite(schema.PageTable, "submitted", 0, rowcodec.OperationSet, schema.SourceColumn))
		require.NoError(t, sendPrewrite(schema.PageTable, "swept", 0, rowcodec.OperationNotify, schema.SourceColumn))
		require.NoError(t, sendPrewrite(schema.PageTable, "repaired", 0, rowcodec.OperationDelete, schema.IndexedColumn, schema.SourceColumn))
		require.NoError(t, sendPrewrite("application", "row", 0, rowcodec.OperationSet, schema.IndexedColumn, schema.SourceColumn))
	})
}
