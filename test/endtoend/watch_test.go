//go:build unix

package endtoend

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/routing"
	"github.com/cutwater/cutwater/proto/pb"
)

type jsonRow = map[string]any

// exportCopy holds the rows of each export file by their key.
type exportCopy map[string]map[string]jsonRow

var keyFieldsByFile = map[string][]string{
	api.FileInlinks: {"target", "source"}, api.FileInlinkCounts: {"target"}, api.FileClusters: {"content_hash"},
	api.FileDomains: {"domain"}, api.FilePages: {"url"},
}

func formatRowKey(fileName string, row jsonRow) (key string) {
	for _, field := range keyFieldsByFile[fileName] {
		key += fmt.Sprintf("%q ", row[field])
	}
	return key
}

func (c *cluster) readExport(t *testing.T, arguments ...string) (exportCopy, client.Timestamp) {
	t.Helper()
	directory, files := t.TempDir(), exportCopy{}
	snapshot := decodeJSON[api.Snapshot](t, c.runClient(t, nil, append([]string{"export", "--output-dir", directory}, arguments...)...))
	for fileName := range keyFieldsByFile {
		content, err := os.ReadFile(filepath.Join(directory, fileName))
		require.NoError(t, err)
		files[fileName] = map[string]jsonRow{}
		for line := range strings.Lines(string(content)) {
			row := decodeJSON[jsonRow](t, line)
			files[fileName][formatRowKey(fileName, row)] = row
		}
	}
	return files, snapshot.Timestamp
}

// applyEvent follows docs/change-feed.md.
func (e exportCopy) applyEvent(t *testing.T, eventType string, event jsonRow) {
	setRow := func(fileName string, exists bool) (hasExisted bool) {
		key := formatRowKey(fileName, event)
		_, hasExisted = e[fileName][key]
		if delete(e[fileName], key); exists {
			e[fileName][key] = event
		}
		return hasExisted
	}
	addDeltas := func(fileName string, deltas jsonRow) {
		old, exists := e[fileName][formatRowKey(fileName, event)], false
		for field, delta := range deltas {
			oldValue, _ := old[field].(float64)
			event[field] = oldValue + delta.(float64)
			exists = exists || event[field] != 0.0
		}
		delete(event, "delta")
		setRow(fileName, exists)
	}
	switch eventType {
	case api.EventLinkAdded, api.EventLinkChanged, api.EventLinkRemoved:
		require.Equal(t, eventType != api.EventLinkAdded, setRow(api.FileInlinks, eventType != api.EventLinkRemoved), "%s %v", eventType, event)
	case api.EventCount:
		addDeltas(api.FileInlinkCounts, jsonRow{"count": event["delta"]})
	case api.EventDomain:
		addDeltas(api.FileDomains, event["delta"].(jsonRow))
	case api.EventCluster:
		setRow(api.FileClusters, event["size"] != 0.0)
	case api.EventPage:
		setRow(api.FilePages, true)
	}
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
	actual, checkpoint := c.readExport(t)

	feed, err := os.Create(filepath.Join(t.TempDir(), "feed.jsonl"))
	require.NoError(t, err)
	defer feed.Close()
	watch := newCommand(t.Context(), "watch", "--json", "--endpoint", c.endpoint, "--since", checkpoint.String(), "--interval", "100ms", "--views", strings.Join(api.ListFeedViews(), ","))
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
	end := decodeJSON[api.WaitResponse](t, c.runClient(t, nil, "wait")).Timestamp

	eventCounts := map[string]int{}
	input, err := os.Open(feed.Name())
	require.NoError(t, err)
	defer input.Close()
	for lines := bufio.NewReader(input); checkpoint < end; {
		var line []byte
		waitUntil(t, "watch prints a line", func() bool {
			part, err := lines.ReadBytes('\n')
			line = append(line, part...)
			return err == nil
		})
		var event jsonRow
		require.NoError(t, json.Unmarshal(line, &event), "%s", line)
		eventType := event["type"].(string)
		delete(event, "type")
		eventCounts[eventType]++
		switch eventType {
		case api.EventBegin:
			require.Equal(t, checkpoint.String(), event["since"])
		case api.EventCheckpoint:
			require.NoError(t, checkpoint.UnmarshalText([]byte(event["checkpoint"].(string))))
		default:
			actual.applyEvent(t, eventType, event)
		}
	}
	t.Logf("events: %v", eventCounts)
	require.Subset(t, slices.Collect(maps.Keys(eventCounts)), []string{api.EventLinkAdded, api.EventLinkRemoved, api.EventCount, api.EventCluster, api.EventDomain, api.EventPage})
	expected, _ := c.readExport(t, "--snapshot", checkpoint.String())
	for fileName, rows := range expected {
		for key, row := range rows {
			require.Equal(t, row, actual[fileName][key], "row %s of %s", key, fileName)
		}
		require.Equal(t, len(rows), len(actual[fileName]), "rows of %s", fileName)
	}
	c.requireVerified(t)
}
