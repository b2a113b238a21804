package linkindex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestGreaterRevisionReplacesPageWithSameFetchTime(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	original := parseChange(t, pageURL, 1, `"links":["http://z.com/"]`)
	corrected := parseChange(t, pageURL, 1, `"revision":1,"links":["http://b.com/"]`)
	require.True(t, f.submitChanges(original)[0].IsWritten)
	require.True(t, f.submitChanges(corrected)[0].IsWritten)
	require.False(t, f.submitChanges(corrected)[0].IsWritten)
	replay := f.submitChanges(original)[0]
	require.False(t, replay.IsWritten)
	page, err := GetPage(t.Context(), f.waitUntilIndexed(replay.Timestamp), pageURL)
	require.NoError(t, err)
	require.Equal(t, corrected, page.Indexed)
	require.True(t, f.submitChanges(parseChange(t, pageURL, 2, `"deleted":true`))[0].IsWritten)
}

func TestBlockAndExpiryRecordTheirDeletionReasons(t *testing.T) {
	f := newFixture(t)
	f.startWorker()
	const blockedURL, expiredURL = "http://blocked.com/", "http://expired.com/"
	f.indexChanges(parseChange(t, blockedURL, 1, `"revision":2,"links":[]`), parseChange(t, expiredURL, 1, `"links":[]`))
	require.NoError(t, f.index.AddBlock(t.Context(), Block{Kind: BlockDomain, Pattern: "blocked.com"}))
	_, err := f.index.ExpirePages(t.Context(), Expiry{NotSeenSince: time.Unix(5, 0), PageLimit: 10})
	require.NoError(t, err)
	// Neither an earlier revision nor a tombstone without a reason replaces that of the block.
	for _, fields := range []string{`"revision":1,"links":[]`, `"revision":2,"deleted":true`} {
		require.False(t, f.submitChanges(parseChange(t, blockedURL, 1, fields))[0].IsWritten, fields)
	}
	for url, expectedReason := range map[string]string{blockedURL: "blocked", expiredURL: "expired"} {
		page, err := GetPage(t.Context(), f.takeSnapshot(), url)
		require.NoError(t, err)
		require.Equal(t, expectedReason, page.Indexed.GetDeletionReasonName())
	}
}

func TestUpgradeFromSchemaVersion2KeepsTombstonesAndRedirects(t *testing.T) {
	f := newFixture(t)
	f.writeCells(func(transaction client.ReadWriter) {
		transaction.Set(schema.SchemaVersionKey, []byte("2"))
		transaction.Set(buildPageKey(pageURL, schema.SourceColumn), []byte("\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"))
	})
	require.Empty(t, f.getRedirectTree(f.takeSnapshot(), "t").Sources)
	require.NoError(t, f.index.UpgradeSchema(t.Context()))
	version, err := f.takeSnapshot().Get(t.Context(), schema.SchemaVersionKey)
	require.NoError(t, err)
	require.Equal(t, SchemaVersion, string(version.Value))
	// The tombstone may be that of a 404 or of a PDF.
	for _, step := range []struct {
		reason    string
		isWritten bool
	}{{"gone", false}, {"non_html", true}, {"gone", false}} {
		replay := f.submitChanges(parseChange(t, pageURL, 0, `"deleted":true,"deletion_reason":"`+step.reason+`"`))[0]
		require.NoError(t, replay.Err)
		require.Equal(t, step.isWritten, replay.IsWritten, step.reason)
	}
}
