package loader

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/tokentest"
)

// newCheckpointedLoad returns a load of three lines, whose responses pass through editResponse.
func newCheckpointedLoad(t *testing.T, editResponse func(*api.IngestResponse)) *testLoad {
	path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), formatLines(3))
	load := newTestLoad(path)
	send := load.Send
	load.CheckpointPath, load.CheckCommits = path+".checkpoint", func(context.Context, client.Token) error { return nil }
	load.Send = func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
		response, attemptCount, err := send(ctx, body)
		editResponse(response)
		return response, attemptCount, err
	}
	return load
}

func TestDamagedCheckpointEntryIsIgnored(t *testing.T) {
	load := newCheckpointedLoad(t, func(*api.IngestResponse) {})
	load.runLoad(t, nil)
	intact, err := os.ReadFile(load.CheckpointPath)
	require.NoError(t, err)
	require.Contains(t, string(intact), `"records":3`)
	writeFile(t, load.CheckpointPath, string(bytes.ReplaceAll(intact, []byte(`"records":3`), []byte(`"records":7`))))
	summary := load.runLoad(t, nil)
	require.Equal(t, []int64{3, 0}, []int64{summary.Committed, summary.ResumedRecords})
}

func TestCheckpointWithHeaderOfZerosStartsAgain(t *testing.T) {
	load := newCheckpointedLoad(t, func(*api.IngestResponse) {})
	writeFile(t, load.CheckpointPath, strings.Repeat("\x00", 43))
	require.EqualValues(t, 3, load.runLoad(t, nil).Committed)
}

func TestTokenOfResumedLoadCoversEarlierRuns(t *testing.T) {
	load := newCheckpointedLoad(t, func(response *api.IngestResponse) {
		response.CommitTimestamp, response.Checkpoint = tokentest.NewToken(1, 5), tokentest.NewToken(1, 6)
	})
	first, resumed := load.runLoad(t, nil), load.runLoad(t, nil)
	require.Zero(t, resumed.Committed)
	require.GreaterOrEqual(t, resumed.CommitTimestamp.Timestamp(), first.CommitTimestamp.Timestamp())
}

func TestFileWithUncheckedPagesIsReadAgainAfterBlockListChanges(t *testing.T) {
	version := "1"
	load := newCheckpointedLoad(t, func(response *api.IngestResponse) { response.BlocksUnchecked = version == "1" })
	load.GetBlockListVersion = func(context.Context) string { return version }
	require.EqualValues(t, 3, load.runLoad(t, nil).Committed)
	require.EqualValues(t, 3, load.runLoad(t, nil).ResumedRecords)
	version = "2"
	require.EqualValues(t, 3, load.runLoad(t, nil).Committed)
	version = "3"
	require.EqualValues(t, 3, load.runLoad(t, nil).ResumedRecords)
}

func TestFileWithBlockedPagesIsReadAgainAfterBlockListChanges(t *testing.T) {
	version := "1"
	load := newCheckpointedLoad(t, func(response *api.IngestResponse) {
		if version == "1" {
			response.Committed, response.Skipped, response.SkippedByReason = response.Committed-1, 1, map[string]int64{api.SkipBlocked: 1}
		}
	})
	load.GetBlockListVersion = func(context.Context) string { return version }
	require.EqualValues(t, 2, load.runLoad(t, nil).Committed)
	require.EqualValues(t, 3, load.runLoad(t, nil).ResumedRecords)
	version = "2"
	require.EqualValues(t, 3, load.runLoad(t, nil).Committed)
	version = "3"
	require.EqualValues(t, 3, load.runLoad(t, nil).ResumedRecords)
}
