package linkindex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// referencedPageFields make a version large enough for Copy to store a reference.
const referencedPageFields = `"links":["https://first.example/page","https://second.example/page","https://third.example/page"]`

// requireVersion7SeenTime checks the only cell from which v0.4.0 reads the LastSeenAt of page.
func (f *fixture) requireVersion7SeenTime(reader client.Reader, page *crawl.Change) {
	f.t.Helper()
	cell, err := reader.Get(f.t.Context(), buildPageKey(page.URL, schema.NotModifiedColumn))
	require.NoError(f.t, err)
	var lastSeenAt time.Time
	if cell.Exists {
		seenAt, err := schema.DecodeFetchTime(cell.Value)
		require.NoError(f.t, err)
		require.Equal(f.t, schema.EncodePage(&crawl.Change{Kind: crawl.KindNotModified, FetchedAt: time.Unix(0, seenAt)}), cell.Value, "v0.4.0 fails on a tie with another form")
		if page.Kind != crawl.KindDeleted && seenAt > page.FetchedAt.UnixNano() {
			lastSeenAt = time.Unix(0, seenAt).UTC()
		}
	}
	require.Equal(f.t, page.LastSeenAt, lastSeenAt, page.URL)
}

// readOnlyPage returns the page of an index that has one.
func (f *fixture) readOnlyPage() *crawl.Change {
	f.t.Helper()
	pages := f.readViews(f.takeSnapshot()).pages
	require.Len(f.t, pages, 1)
	return pages[0]
}

func (f *fixture) listPageEvents(since *client.Snapshot) (pages []*crawl.Change) {
	f.t.Helper()
	handlers := ChangeHandlers{OnPage: func(page *crawl.Change) error {
		pages = append(pages, page)
		return nil
	}}
	require.NoError(f.t, f.index.VisitChanges(f.t.Context(), f.takeSnapshot(), since.Timestamp(), ChangeQuery{Views: PageChanges}, handlers))
	return pages
}

// revertRecord indexes pageURL with the fetch time 1, and reverts the not-modified record that it returns.
func (f *fixture) revertRecord(goodRecords ...*crawl.Change) (badRecord *crawl.Change, start *client.Snapshot) {
	f.startWorker()
	target := f.indexChanges(append(goodRecords, parseChange(f.t, pageURL, 1, referencedPageFields))...)
	badRecord = parseChange(f.t, pageURL, 5, notModifiedField)
	f.writeChanges(badRecord)
	start = f.takeSnapshot()
	_, err := f.index.RevertToSnapshot(f.t.Context(), Revert{Start: start}, target)
	require.NoError(f.t, err)
	return badRecord, start
}

func TestReplayOfRevokedRecordHasNoEffect(t *testing.T) {
	f := newFixture(t)
	goodRecord := parseChange(t, pageURL, 3, notModifiedField)
	badRecord, _ := f.revertRecord(goodRecord)
	reverted, expected := f.takeSnapshot(), f.readOnlyPage()
	require.Equal(t, goodRecord.FetchedAt, expected.LastSeenAt)
	requireNoEffect := func() {
		t.Helper()
		require.Equal(t, expected, f.readOnlyPage())
		require.Empty(t, f.listPageEvents(reverted))
	}
	for _, record := range []*crawl.Change{badRecord, goodRecord} {
		result := f.submitChanges(record)[0]
		require.NoError(t, result.Err)
		require.False(t, result.IsWritten)
		require.Equal(t, []bool{false}, f.writeChanges(record).IsWritten)
		f.requireVersion7SeenTime(f.takeSnapshot(), expected)
		requireNoEffect()
	}

	// This is the state after a replay by v0.4.0, or by a gateway that stops after its conditional write.
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(buildPageKey(pageURL, schema.NotModifiedColumn), schema.EncodePage(badRecord))
	})
	requireNoEffect()
	require.NoError(t, f.submitChanges(badRecord)[0].Err)
	f.requireVersion7SeenTime(f.takeSnapshot(), expected)

	require.True(t, f.submitChanges(parseChange(t, pageURL, 6, notModifiedField))[0].IsWritten)
	require.Equal(t, time.Unix(6, 0).UTC(), f.readOnlyPage().LastSeenAt)
	require.Len(t, f.listPageEvents(reverted), 1)
}

// The feed of v0.4.0 reports a page without a LastSeenAt only if its indexed version was written.
func TestLossOfLastSeenTimeRewritesIndexedVersion(t *testing.T) {
	source, follower := newFixture(t), newFixture(t)
	badRecord, revertStart := source.revertRecord()
	exported := source.readOnlyPage()
	follower.startWorker()
	follower.indexChanges(parseChange(t, pageURL, 1, referencedPageFields), badRecord)
	ingestStart := follower.takeSnapshot()
	require.True(t, follower.submitChanges(exported)[0].IsWritten)

	for f, since := range map[*fixture]*client.Snapshot{source: revertStart, follower: ingestStart} {
		indexed, err := f.takeSnapshot().Get(t.Context(), buildPageKey(pageURL, schema.IndexedColumn))
		require.NoError(t, err)
		require.Greater(t, indexed.Timestamp, since.Timestamp())
		require.NotZero(t, indexed.OriginalTimestamp, "the indexed version is a reference")
		require.Equal(t, []*crawl.Change{exported}, f.listPageEvents(since))
		f.requireVersion7SeenTime(f.takeSnapshot(), exported)
		require.Empty(t, f.verifyIndex().Differences)
	}
}

func TestInitialLoadReplacesRevokedRecord(t *testing.T) {
	source := newFixture(t)
	badRecord, _ := source.revertRecord(parseChange(t, pageURL, 3, notModifiedField))
	exported, laterRecord := source.readOnlyPage(), parseChange(t, pageURL, 6, notModifiedField)
	for record, expectedTime := range map[*crawl.Change]time.Time{badRecord: exported.LastSeenAt, laterRecord: laterRecord.FetchedAt} {
		f := newFixture(t)
		f.loadBatches([]*crawl.Change{record}, []*crawl.Change{exported})
		page := f.readOnlyPage()
		require.Equal(t, expectedTime, page.LastSeenAt)
		f.requireVersion7SeenTime(f.takeSnapshot(), page)
	}
}

// The feed of v0.4.0 may have reported the revoked time between the two writes of the replay.
func TestRemovalOfReplayedRecordRewritesIndexedVersion(t *testing.T) {
	f := newFixture(t)
	badRecord, _ := f.revertRecord()
	expected := f.readOnlyPage()
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(buildPageKey(pageURL, schema.NotModifiedColumn), schema.EncodePage(badRecord))
	})
	checkpoint := f.takeSnapshot()
	require.NoError(t, f.submitChanges(badRecord)[0].Err)

	indexed, err := f.takeSnapshot().Get(t.Context(), buildPageKey(pageURL, schema.IndexedColumn))
	require.NoError(t, err)
	require.Greater(t, indexed.Timestamp, checkpoint.Timestamp())
	require.Equal(t, []*crawl.Change{expected}, f.listPageEvents(checkpoint))
	f.requireVersion7SeenTime(f.takeSnapshot(), expected)
	require.Empty(t, f.verifyIndex().Differences)
}
