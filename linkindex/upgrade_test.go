package linkindex

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const upgradeRedirectCount = 5

// beginUpgrade returns an index whose upgrade has backfilled nothing, and the cursor of
// the range that has its redirects.
func beginUpgrade(t *testing.T) (*fixture, client.Key) {
	f := newFixture(t)
	f.startWorker()
	var changes []*crawl.Change
	for index := range upgradeRedirectCount {
		changes = append(changes, newRedirect(t, index, "t", 1))
	}
	f.indexChanges(changes...)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(schema.SchemaVersionKey, []byte(schema.PreviousSchemaVersion))
		for _, change := range changes {
			transaction.Delete(schema.BuildRedirectKey(change.URL, change.RedirectTo))
		}
	})
	f.requireIncompleteUpgrade(f.takeSnapshot())
	_, _, err := metadata.AdvanceUpgrade(t.Context(), f.cluster)
	require.NoError(t, err)
	return f, client.Key{Table: MetadataTable, Row: metadata.UpgradeRowPrefix + "d", Column: schema.ValueColumn}
}

func (f *fixture) requireIncompleteUpgrade(snapshot *client.Snapshot) {
	f.t.Helper()
	_, err := GetRedirectTree(f.t.Context(), snapshot, formatSiteURL("t"))
	require.ErrorIs(f.t, err, ErrUpgradeIncomplete)
	require.Empty(f.t, f.verifyIndex().Differences)
}

func TestInterruptedUpgradeResumes(t *testing.T) {
	f, cursorKey := beginUpgrade(t)
	f.writeCells(func(transaction client.ReadWriter) {
		hasMore, err := metadata.BackfillRedirects(t.Context(), transaction, cursorKey, 2)
		require.NoError(t, err)
		require.True(t, hasMore)
	})
	interrupted := f.takeSnapshot()
	require.Len(t, requireRows(t, interrupted.Scan(t.Context(), client.Range{Table: schema.RedirectTable})), 2)
	f.requireIncompleteUpgrade(interrupted)

	var group errgroup.Group
	for range 3 {
		index, err := Open(t.Context(), f.cluster)
		require.NoError(t, err)
		group.Go(func() error { return index.UpgradeSchema(t.Context()) })
	}
	require.NoError(t, group.Wait())
	require.Len(t, f.getRedirectTree(f.takeSnapshot(), "t").Sources, upgradeRedirectCount)
	require.Empty(t, requireRows(t, f.takeSnapshot().Scan(t.Context(), client.NewPrefixRange(MetadataTable, metadata.UpgradeRowPrefix))))
	f.requireIncompleteUpgrade(interrupted)
}

func TestBackfillConflictsWithChangeOfItsRedirect(t *testing.T) {
	f, cursorKey := beginUpgrade(t)
	transaction, err := f.cluster.Begin(t.Context())
	require.NoError(t, err)
	_, err = metadata.BackfillRedirects(t.Context(), transaction, cursorKey, metadata.UpgradeBatchPages)
	require.NoError(t, err)
	f.indexChanges(newRedirect(t, 0, "other", 2))
	_, err = transaction.Commit(t.Context())
	require.ErrorIs(t, err, client.ErrConflict)

	require.NoError(t, f.index.UpgradeSchema(t.Context()))
	require.Len(t, f.getRedirectTree(f.takeSnapshot(), "t").Sources, upgradeRedirectCount-1)
	require.Empty(t, f.verifyIndex().Differences)
}

// A recovery can lose the redirects of a batch, and keep its cursor.
func TestRepairCorrectsRedirectsBehindTheCursorOfAnUpgrade(t *testing.T) {
	f, cursorKey := beginUpgrade(t)
	f.writeCells(func(transaction client.ReadWriter) { transaction.Delete(cursorKey) })
	f.repairIndex()
	require.NoError(t, f.index.UpgradeSchema(t.Context()))
	require.Len(t, f.getRedirectTree(f.takeSnapshot(), "t").Sources, upgradeRedirectCount)
}
