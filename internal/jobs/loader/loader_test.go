package loader

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
)

const testIndexID = 7

// windowRecordCount is the size of the pairing window.
const windowRecordCount = 16 << 10

// testLoad is a Config whose gateway records the lines that it gets.
type testLoad struct {
	Config
	mutex    sync.Mutex
	lines    map[string]bool
	messages []string
	// beforeSend may be nil.
	beforeSend func()
}

func newTestLoad(paths ...string) *testLoad {
	load := &testLoad{lines: map[string]bool{}}
	load.Config = Config{
		Paths: paths, Concurrency: 1,
		GetIndexID: func(context.Context) (client.Timestamp, error) { return testIndexID, nil },
		Report:     func(message string) { load.messages = append(load.messages, message) },
		Send: func(_ context.Context, body []byte) (*api.IngestResponse, int, error) {
			load.mutex.Lock()
			defer load.mutex.Unlock()
			if load.beforeSend != nil {
				load.beforeSend()
			}
			for line := range bytes.Lines(body) {
				load.lines[string(line)] = json.Valid(line)
			}
			return &api.IngestResponse{Committed: int64(bytes.Count(body, []byte("\n"))), IndexID: testIndexID}, 1, nil
		},
	}
	return load
}

// runLoad calls afterListing, unless it is nil, before any file is opened.
func (l *testLoad) runLoad(t *testing.T, afterListing func()) *Summary {
	t.Helper()
	loader, err := Open(t.Context(), l.Config)
	require.NoError(t, err)
	if afterListing != nil {
		afterListing()
	}
	summary, err := loader.Run(t.Context())
	require.NoError(t, err)
	require.NoError(t, loader.Close())
	return summary
}

func (l *testLoad) countValidLines() (lineCount int) {
	for _, isValid := range l.lines {
		if isValid {
			lineCount++
		}
	}
	return lineCount
}

// writeFile restores the modification time, as tar and cp -p do.
func writeFile(t *testing.T, path, content string) string {
	t.Helper()
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1_700_000_000, 0)))
	return path
}

func formatLines(lineCount int) string {
	var lines strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&lines, "{\"index\":%d}\n", index)
	}
	return lines.String()
}

func TestCheckpointHasNoProgressForFileThatIsBeingCopied(t *testing.T) {
	const lineCount = 50_000
	content := formatLines(lineCount)
	for _, isOpen := range []bool{false, true} {
		path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), content)
		load := newTestLoad(path)
		load.CheckpointPath = path + ".checkpoint"
		startCopy := sync.OnceFunc(func() { _ = os.Truncate(path, int64(len(content)*3/4)) })
		afterListing := startCopy
		if isOpen {
			// One request is in flight at a time, so most of the file is still unread.
			afterListing, load.beforeSend = nil, startCopy
		}
		firstSummary := load.runLoad(t, afterListing)
		require.Less(t, load.countValidLines(), lineCount)

		writeFile(t, path, content)
		require.True(t, load.runLoad(t, nil).Complete)
		require.Equal(t, lineCount, load.countValidLines())
		require.False(t, firstSummary.Complete)
		require.Contains(t, load.messages[0], "the file changed after it was listed")
		require.Zero(t, load.runLoad(t, nil).Committed)
	}
}

func TestCheckpointThatIsCutInsideItsHeaderStartsAgain(t *testing.T) {
	path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), formatLines(1))
	load := newTestLoad(path)
	load.CheckpointPath = path + ".checkpoint"
	header, err := json.Marshal(checkpointHeader{testIndexID})
	require.NoError(t, err)
	for length := range len(header) + 1 {
		writeFile(t, load.CheckpointPath, string(header[:length]))
		require.EqualValues(t, 1, load.runLoad(t, nil).Committed)
		require.EqualValues(t, 1, load.runLoad(t, nil).ResumedRecords)
	}
	writeFile(t, load.CheckpointPath, `{"url":`)
	_, err = Open(t.Context(), load.Config)
	require.ErrorContains(t, err, "is not a checkpoint")
}

func TestProgressOfEarlierReleaseIsIgnored(t *testing.T) {
	content := formatLines(3)
	path := writeFile(t, filepath.Join(t.TempDir(), "crawl.jsonl"), content)
	load := newTestLoad(path)
	load.CheckpointPath = writeFile(t, path+".checkpoint", fmt.Sprintf(`{"cutwater_index_id":"%d"}`+"\n"+
		`{"path":%q,"size":%d,"modified_unix_ns":1700000000000000000,"records":2,"rejected":0,"complete":false}`+"\n", testIndexID, path, len(content)))
	require.EqualValues(t, 3, load.runLoad(t, nil).Committed)
	require.EqualValues(t, 3, load.runLoad(t, nil).ResumedRecords)
}

func formatWARCRecord(fields, block string) string {
	return fmt.Sprintf("WARC/1.1\r\n%sWARC-Date: 2020-01-01T00:00:00Z\r\nWARC-Target-URI: https://example.com/\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n",
		fields, len(block), block)
}

func TestLoadContinuesWithoutTemporaryDirectory(t *testing.T) {
	const fileCount, recordCount = 100, 10
	directory := t.TempDir()
	t.Setenv("TMPDIR", filepath.Join(directory, "absent"))
	request := formatWARCRecord("WARC-Type: request\r\n", "GET / HTTP/1.1\r\n\r\n")
	// Together, the records that the files leave undelivered exceed the shared budget.
	path := writeFile(t, filepath.Join(directory, "crawl.warc"), request+formatWARCRecord("WARC-Type: revisit\r\n", "")+
		strings.Repeat(formatWARCRecord("WARC-Type: metadata\r\n", strings.Repeat(" ", 1<<20)), recordCount))
	load := newTestLoad(append(slices.Repeat([]string{path}, fileCount), writeFile(t, filepath.Join(directory, "last.jsonl"), formatLines(1)))...)
	require.EqualValues(t, fileCount, load.runLoad(t, nil).UnreadableFiles)
	require.Equal(t, 1, load.countValidLines())
}

func TestRequestIsFoundAtAnyDistanceAndInAnyFile(t *testing.T) {
	const page = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
	distance := strings.Repeat(formatWARCRecord("WARC-Type: metadata\r\n", ""), windowRecordCount)
	for method, expectedCount := range map[string]int64{"GET": 1, "HEAD": 0} {
		for _, fields := range [][2]string{
			{"WARC-Record-ID: <urn:a>\r\n", "WARC-Concurrent-To: <urn:a>\r\n"},
			{"WARC-Concurrent-To: <urn:a>\r\n", "WARC-Record-ID: <urn:a>\r\n"},
			{"", ""},
		} {
			response, request := formatWARCRecord("WARC-Type: response\r\n"+fields[0], page), formatWARCRecord("WARC-Type: request\r\n"+fields[1], method+" / HTTP/1.1\r\n\r\n")
			for _, contents := range [][]string{{response, request}, {request, response}, {response + distance + request}, {request + distance + response}} {
				var paths []string
				for _, content := range contents {
					paths = append(paths, writeFile(t, filepath.Join(t.TempDir(), "crawl.warc"), content))
				}
				summary := newTestLoad(paths...).runLoad(t, nil)
				require.Equal(t, []int64{expectedCount, 1 - expectedCount}, []int64{summary.Committed, summary.SkippedByReason["non_get"]}, "%s, %q", method, fields)
			}
		}
	}
}

func TestCheckpointRetriesResponseWhoseRequestArrivesInLaterFile(t *testing.T) {
	const request = "GET / HTTP/1.1\r\n\r\n"
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, "1.warc"),
		strings.Replace(formatWARCRecord("WARC-Type: request\r\n", request), "example.com", "example.org", 1)+
			formatWARCRecord("WARC-Type: response\r\nWARC-Concurrent-To: <urn:a>\r\n", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"))
	load := newTestLoad(directory)
	load.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
	require.EqualValues(t, 1, load.runLoad(t, nil).RejectedByReason[crawl.ReasonMissingRequest])
	writeFile(t, filepath.Join(directory, "2.warc"), formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", request))
	require.EqualValues(t, 1, load.runLoad(t, nil).Committed)
	require.Zero(t, load.runLoad(t, nil).Committed)
}

func TestCheckpointRetriesRevisitWhoseRequestArrivesInLaterFile(t *testing.T) {
	const request, header = "GET / HTTP/1.1\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
	directory := t.TempDir()
	writeFile(t, filepath.Join(directory, "0.warc"), formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:original>\r\n", header+"<html>"))
	writeFile(t, filepath.Join(directory, "2.warc"),
		formatWARCRecord("WARC-Type: revisit\r\nWARC-Refers-To: <urn:original>\r\nWARC-Concurrent-To: <urn:a>\r\n", header)+
			strings.Replace(formatWARCRecord("WARC-Type: request\r\n", request), "example.com", "example.org", 1))
	load := newTestLoad(directory)
	load.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
	require.EqualValues(t, 1, load.runLoad(t, nil).RejectedByReason[crawl.ReasonMissingRequest])
	writeFile(t, filepath.Join(directory, "1.warc"), formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", request))
	require.EqualValues(t, 1, load.runLoad(t, nil).Committed)
	require.Zero(t, load.runLoad(t, nil).Committed)
}

// Each pipe stays open until the line of the last one is sent.
func TestEveryPipeIsReadWhileOthersAreOpen(t *testing.T) {
	var paths []string
	var writers []*os.File
	for index := range maxParallelFiles + 1 {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		_, err = fmt.Fprintf(writer, "{\"index\":%d}\n", index)
		require.NoError(t, err)
		paths, writers = append(paths, fmt.Sprint("/dev/fd/", reader.Fd())), append(writers, writer)
	}
	closeWriters := sync.OnceFunc(func() {
		for _, writer := range writers {
			_ = writer.Close()
		}
	})
	load := newTestLoad(paths...)
	send, timeout := load.Send, time.AfterFunc(30*time.Second, closeWriters)
	load.Send = func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
		if bytes.Contains(body, fmt.Appendf(nil, ":%d}", maxParallelFiles)) {
			assert.True(t, timeout.Stop(), "the last pipe was read only after the others had ended")
			closeWriters()
		}
		return send(ctx, body)
	}
	require.EqualValues(t, len(paths), load.runLoad(t, nil).Committed)
}
