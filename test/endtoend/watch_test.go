//go:build unix

package endtoend

import (
	"bufio"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/feedcopy"
)

func (c *cluster) readExport(t *testing.T, arguments ...string) *feedcopy.Copy {
	t.Helper()
	directory, contentByFile := t.TempDir(), map[string][]byte{}
	snapshot := decodeJSON[api.Snapshot](t, c.runClient(t, nil, append([]string{"export", "--output-dir", directory}, arguments...)...))
	for _, fileName := range api.ListExportFiles() {
		content, err := os.ReadFile(filepath.Join(directory, fileName))
		require.NoError(t, err)
		contentByFile[fileName] = content
	}
	views, err := feedcopy.New(snapshot.Token, contentByFile)
	require.NoError(t, err)
	return views
}

// changeBoundaries splits the shards at rows, or merges them there.
func changeBoundaries(t *testing.T, router *routing.Router, rows []string, isMerge bool) {
	t.Helper()
	for _, row := range rows {
		waitUntil(t, "the boundary at "+row+" has changed", func() bool {
			shards, err := router.ListShards(t.Context(), nil, []byte(row+"\x00"))
			if err != nil || len(shards) < 2 {
				return false
			}
			left, right := shards[len(shards)-2], shards[len(shards)-1]
			if (string(right.Start) != row) == isMerge {
				return true
			}
			if isMerge {
				_, _ = router.CallRow(t.Context(), left.Start, &pb.Request{Body: &pb.Request_Merge{Merge: &pb.MergeRequest{Right: right}}})
			} else {
				_, _ = router.CallRow(t.Context(), []byte(row), &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}})
			}
			return false
		})
	}
}

func TestExportPlusFeedEqualsLaterExportThroughFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	manifest := c.readManifest(t)
	router, err := routing.New(manifest.Coordinators, nil)
	require.NoError(t, err)
	defer router.Close()
	background := c.startLoad(t, *seedFlag, 0)
	background.waitForProgress(t, 2*progressChangeCount)
	actual := c.readExport(t)

	feed, err := os.Create(filepath.Join(t.TempDir(), "feed.jsonl"))
	require.NoError(t, err)
	defer feed.Close()
	watch := newCommand(t.Context(), "watch", "--json", "--endpoint", c.endpoint, "--since", actual.Checkpoint.String(), "--interval", "100ms", "--views", strings.Join(api.ListFeedViews(), ","))
	watch.Stdout, watch.Stderr = feed, t.Output()
	require.NoError(t, watch.Start())
	defer func() {
		_ = watch.Process.Signal(syscall.SIGTERM)
		_ = watch.Wait()
	}()

	boundaries := []string{"ln:com.f", "ln:org", "cm:8", "cs:8", "dm:m", "pg:org"}
	for index, name := range []string{"store-1", "gateway", "store-2", "coordinator-1"} {
		changeBoundaries(t, router, boundaries, index%2 == 1)
		background.waitForProgress(t, progressChangeCount)
		killed := slices.DeleteFunc(c.readManifest(t).Processes, func(process launcher.Process) bool { return !strings.HasPrefix(process.Name, name) })
		require.Len(t, killed, 1, name)
		killProcesses(t, killed)
		c.waitForRestart(t, killed)
		background.waitForProgress(t, progressChangeCount)
	}
	background.stopLoad(t)
	end := decodeJSON[api.WaitResponse](t, c.runClient(t, nil, "wait")).Token

	input, err := os.Open(feed.Name())
	require.NoError(t, err)
	defer input.Close()
	for lines := bufio.NewReader(input); actual.Checkpoint.Timestamp() < end.Timestamp(); {
		var line []byte
		waitUntil(t, "watch prints a line", func() bool {
			part, err := lines.ReadBytes('\n')
			line = append(line, part...)
			return err == nil
		})
		require.NoError(t, actual.ApplyLine(line))
	}
	t.Logf("events: %v", actual.EventCounts)
	require.Subset(t, slices.Collect(maps.Keys(actual.EventCounts)), []string{api.EventLinkAdded, api.EventLinkRemoved, api.EventCount, api.EventCluster, api.EventDomain, api.EventPage})
	require.Empty(t, actual.FormatDifferences(c.readExport(t, "--snapshot", actual.Checkpoint.String())))
	c.requireVerified(t)
}
