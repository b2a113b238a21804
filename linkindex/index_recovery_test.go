package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
)

func TestOpenRecreatesOnlyTheLostMetadata(t *testing.T) {
	for lostKey, expectedDomain := range map[client.Key]string{suffixListKey: "example.com", schemaVersionKey: "b.example.com"} {
		t.Run(lostKey.Row, func(t *testing.T) {
			runBlockTest(t, func(t *testing.T, f *fixture) {
				f.writeCells(func(transaction client.ReadWriter) {
					transaction.Set(suffixListKey, []byte("com\nexample.com\n"))
					transaction.Delete(lostKey)
				})
				index, err := Open(t.Context(), f.cluster)
				require.NoError(t, err)
				require.Equal(t, expectedDomain, index.GetDomain("a.b.example.com"))
				require.Empty(t, f.verifyIndex().Differences)
			})
		})
	}
}

func TestRepairRecreatesMetadataThatANewHistoryLacks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		f := &fixture{t: t, cluster: cluster.NewClient()}
		var err error
		f.index, err = Open(t.Context(), f.cluster)
		require.NoError(t, err)
		f.writeCells(func(transaction client.ReadWriter) {
			transaction.Delete(schemaVersionKey)
			transaction.Delete(suffixListKey)
		})
		cluster.RebuildCoordinators()
		f.repairIndex()
	})
}
