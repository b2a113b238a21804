package linkindex

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/workerclient"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestOpenRecreatesOnlyTheLostMetadata(t *testing.T) {
	for lostKey, expectedDomain := range map[client.Key]string{schema.SuffixListKey: "example.com", schema.SchemaVersionKey: "b.example.com"} {
		t.Run(lostKey.Row, func(t *testing.T) {
			runBlockTest(t, func(t *testing.T, f *fixture) {
				f.writeCells(func(transaction client.ReadWriter) {
					transaction.Set(schema.SuffixListKey, []byte("com\nexample.com\n"))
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
		f := openFixture(t, cluster)
		f.writeCells(func(transaction client.ReadWriter) {
			transaction.Delete(schema.SchemaVersionKey)
			transaction.Delete(schema.SuffixListKey)
		})
		f.recoverCluster(cluster)
		f.repairIndex()
	})
}

// recoverCluster replaces the cluster by a recovered one, and opens its index.
func (f *fixture) recoverCluster(nodes *clustertest.Cluster) {
	nodes.Recover(nodes.StoreNodes...)
	*f = *openFixture(f.t, nodes)
}

// dropNotification clears the notifications of the page url without indexing it.
func (f *fixture) dropNotification(url string) {
	f.t.Helper()
	ctx, subscription := f.t.Context(), client.Subscription{Observer: ObserverName, Table: schema.PageTable, Column: schema.SourceColumn}
	storeIDs, err := workerclient.New(f.cluster).ListStores(ctx)
	require.NoError(f.t, err)
	claim, err := workerclient.New(f.cluster).ClaimRows(ctx, storeIDs[0], subscription, schema.MaxBatchPages)
	require.NoError(f.t, err)
	defer claim.Finish()
	require.NoError(f.t, claim.Report(ctx, []workerclient.RowResult{{Row: schema.EncodeURLKey(url), ProcessedThrough: f.takeSnapshot().Timestamp()}}))
}

// The earlier notification of another page holds the watermark below the lost one.
func TestVerifyAndRepairFindLostNotificationBehindABacklog(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		f := openFixture(t, cluster)
		f.writeChanges(parseChange(t, sourceA+"backlog", 1, `"links":[]`))
		f.writeChanges(parseChange(t, sourceA, 1, linksToSpam))
		f.dropNotification(sourceA)
		f.recoverCluster(cluster)
		report := f.verifyIndex()
		require.Len(t, report.Differences, 1)
		require.Equal(t, sourceA, report.Differences[0].Row)
		require.EqualValues(t, 1, report.PendingPages)
		require.EqualValues(t, 1, f.repairIndex().PendingPages)
		f.startWorker()
		f.waitUntilIndexed(f.takeSnapshot().Timestamp())
		require.Len(t, f.listVerifiedLinks(), 3)
	})
}

// While the inherited lock lives, it holds the stable timestamp below the page, so the verification cannot tell that
// the notification is lost. Once the lock has expired, the verification finds that difference.
func TestRepairNotifiesInheritedPageBehindOlderLock(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isLockRenewed         bool
		expectedRepairedCount int64
	}{"renewed lock": {true, 0}, "expired lock": {false, 1}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
				f := openFixture(t, cluster)
				newWriter := func() undecidedWriter {
					router, err := routing.New(cluster.Coordinators(), cluster.NewDialOptions())
					require.NoError(t, err)
					t.Cleanup(func() { router.Close() })
					return undecidedWriter{t: t, router: router}
				}
				row, timestamp := newWriter().lockCell(buildPageKey(sourceA+"locked", schema.SourceColumn), nil)
				f.writeChanges(parseChange(t, sourceA, 1, linksToSpam))
				f.dropNotification(sourceA)
				f.recoverCluster(cluster)
				renewalContext, stopRenewals := context.WithCancel(t.Context())
				defer stopRenewals()
				if test.isLockRenewed {
					// The new cluster refuses the first writer.
					go newWriter().renewLock(renewalContext, row, timestamp)
				}
				verification, err := f.index.BeginVerification(t.Context())
				require.NoError(t, err)
				defer verification.Close()
				stopRenewals()
				var result RepairReport
				require.NoError(t, f.index.verifier.RepairVerification(t.Context(), verification, &result))
				require.Equal(t, test.expectedRepairedCount, result.RepairedCount)
				f.startWorker()
				f.waitUntilIndexed(f.takeSnapshot().Timestamp())
				require.Len(t, f.listVerifiedLinks(), 3)
			})
		})
	}
}

func TestVerifyAcceptsInheritedPageThatIsIndexedAfterItsSnapshot(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)})
		f := openFixture(t, cluster)
		f.writeChanges(parseChange(t, sourceA, 1, linksToSpam))
		f.recoverCluster(cluster)
		verification, err := f.index.BeginVerification(t.Context())
		require.NoError(t, err)
		defer verification.Close()
		f.startWorker()
		f.waitUntilIndexed(f.takeSnapshot().Timestamp())
		report, err := verification.RunUntil(t.Context(), time.Time{})
		require.NoError(t, err)
		require.Empty(t, report.Differences)
		require.EqualValues(t, 1, report.PendingPages)
	})
}
