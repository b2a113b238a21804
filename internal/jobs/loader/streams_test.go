package loader

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

const streamWaitMessage = "stdin: WARC responses of other inputs"

// callbackReader is empty. Its Read calls the function.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

// waitForSignal returns a reader that blocks until signal is closed or the test ends.
func waitForSignal(t *testing.T, signal <-chan struct{}) io.Reader {
	return callbackReader(func() {
		select {
		case <-signal:
		case <-t.Context().Done():
		}
	})
}

// delayStdin makes parts the stdin of l, from the report that other inputs wait for it.
func (l *testLoad) delayStdin(t *testing.T, parts ...io.Reader) {
	isReported, report := make(chan struct{}), l.Report
	l.Report = func(message string) {
		if report(message); strings.HasPrefix(message, streamWaitMessage) {
			close(isReported)
		}
	}
	l.Paths, l.Stdin = append(l.Paths, StdinPath), io.MultiReader(waitForSignal(t, isReported), io.MultiReader(parts...))
}

func createFIFO(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	return path
}

// writeFIFO returns the path of a named pipe that yields content once.
func writeFIFO(t *testing.T, content string) string {
	path := createFIFO(t)
	var writer sync.WaitGroup
	writer.Go(func() { assert.NoError(t, os.WriteFile(path, []byte(content), 0o600)) })
	t.Cleanup(writer.Wait)
	return path
}

func formatLinkedExchange(recordID, fields, block string) string {
	return formatWARCRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:"+recordID+">\r\n", getBlock) +
		formatWARCRecord("WARC-Record-ID: <urn:"+recordID+">\r\n"+fields, block)
}

func TestResponseOfFileFindsRequestInPipe(t *testing.T) {
	for _, response := range []string{formatWARCRecord(responseFields, pageBlock), formatWARCRecord("WARC-Type: response\r\n", pageBlock)} {
		for requestBlock, expectedCommitCount := range map[string]int64{postBlock: 0, getBlock: 1} {
			request := formatWARCRecord(postFields, requestBlock)
			summary := runLoadWithStdin(t, request, writeFiles(t, response)...)
			require.Equal(t, expectedCommitCount, summary.Committed, requestBlock+response)
			require.Equal(t, newTestLoad(writeFiles(t, request, response)...).runLoad(t, nil).SkippedByReason, summary.SkippedByReason)
		}
	}
}

func TestResponseWaitsForRequestInPipeAndEachRecordCountsOnce(t *testing.T) {
	content := formatLinkedExchange("first", "WARC-Type: response\r\n", pageBlock+"<a href=/first>") +
		formatLinkedExchange("revisit", "WARC-Type: revisit\r\nWARC-Refers-To: <urn:first>\r\n", "") +
		formatWARCRecord(responseFields, pageBlock+"<a href=/post>") +
		formatLinkedExchange("last", "WARC-Type: response\r\n", pageBlock+"<a href=/last>")
	for name, createInput := range map[string]func(*testing.T) string{
		"file": func(t *testing.T) string { return writeFiles(t, content)[0] },
		"pipe": func(t *testing.T) string { return writeFIFO(t, content) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := newTestLoad(createInput(t))
			load.delayStdin(t, strings.NewReader(formatWARCRecord(postFields, postBlock)))
			summary := load.runLoad(t, nil)
			require.True(t, summary.Complete)
			require.EqualValues(t, 3, summary.Committed)
			require.Equal(t, map[string]int64{"request": 4, "non_get": 1}, summary.SkippedByReason)
			require.NotContains(t, fmt.Sprint(load.lines), "/post")
		})
	}
}

// Failure: the load never ends, since stdin ends only after the commit of the page with /expected.
func TestOpenPipeDelaysOnlyResponsesWhoseRequestItMayHave(t *testing.T) {
	const expectedBlock, line = pageBlock + "<a href=/expected>", `{"url":"https://example.com/line","fetched_at":"2020-01-01T00:00:00Z","links":[]}` + "\n"
	unlinked, linked := formatWARCRecord("WARC-Type: response\r\n", pageBlock), formatLinkedExchange("linked", "WARC-Type: response\r\n", expectedBlock)
	var unlinkedFiles []string
	for range maxParallelFiles {
		unlinkedFiles = append(unlinkedFiles, unlinked)
	}
	for name, testCase := range map[string]struct {
		stdin string
		paths []string
	}{
		"JSON Lines":              {line, writeFiles(t, formatWARCRecord("WARC-Type: response\r\n", expectedBlock))},
		"request in another file": {"", writeFiles(t, formatWARCRecord(postFields, getBlock), formatWARCRecord(responseFields, expectedBlock))},
		"later file":              {"", writeFiles(t, append(unlinkedFiles, linked)...)},
		"later record of a pipe":  {"", []string{writeFIFO(t, unlinked+linked)}},
	} {
		load, isCommitted := newTestLoad(append(testCase.paths, StdinPath)...), make(chan struct{})
		load.Stdin = io.MultiReader(strings.NewReader(testCase.stdin), waitForSignal(t, isCommitted))
		send := load.Send
		load.Send = func(ctx context.Context, body []byte) (*api.IngestResponse, int, error) {
			if bytes.Contains(body, []byte("/expected")) {
				close(isCommitted)
			}
			return send(ctx, body)
		}
		require.True(t, load.runLoad(t, nil).Complete, name)
	}
}

func TestRecordsOfEachPipeArePairedSeparately(t *testing.T) {
	const revisitFields = "WARC-Type: revisit\r\nWARC-Refers-To: <urn:original>\r\n"
	// In one stream, these records would show that the request of the original is missing.
	original := formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:original>\r\nWARC-Concurrent-To: <urn:absent>\r\n", pageBlock)
	for _, block := range []string{"", "HTTP/1.1 304 Not Modified\r\n\r\n"} {
		summary := runLoadWithStdin(t, original, writeFIFO(t, formatLinkedExchange("revisit", revisitFields, block)))
		require.Equal(t, map[string]int64{"request": 1}, summary.SkippedByReason, block)
	}
}

func TestFailedPipeFailsUnlinkedResponseOfFile(t *testing.T) {
	load := newTestLoad(append(writeFiles(t, formatWARCRecord(responseFields, pageBlock)), StdinPath)...)
	load.Stdin = iotest.ErrReader(errors.New("connection reset"))
	summary := load.runLoad(t, nil)
	require.Equal(t, []int64{0, 2}, []int64{summary.Committed, summary.UnreadableFiles})
	require.Contains(t, fmt.Sprint(load.messages), "the request of a response may be in stdin")
}

func TestFileThatChangesWhileItWaitsForPipeFails(t *testing.T) {
	t.Parallel()
	path := writeFiles(t, formatLinkedExchange("first", "WARC-Type: response\r\n", pageBlock)+formatWARCRecord(responseFields, pageBlock))[0]
	load := newTestLoad(path)
	load.delayStdin(t, callbackReader(func() {
		assert.NoError(t, os.WriteFile(path, []byte(formatWARCRecord(responseFields, pageBlock)), 0o600))
	}))
	require.False(t, load.runLoad(t, nil).Complete)
	require.Contains(t, load.messages, path+": "+errPostponedFileModified.Error())
}

func TestPipeOfAnotherPartitionFailsUnlinkedResponse(t *testing.T) {
	pipePath, partition := createFIFO(t), client.Partition{Count: 2}
	if isInPartition(pipePath, partition) {
		partition.Index = 1
	}
	responsePath := filepath.Join(t.TempDir(), "a")
	for !isInPartition(responsePath, partition) {
		responsePath += "a"
	}
	load := newTestLoad(writeFile(t, responsePath, formatWARCRecord(responseFields, pageBlock)), pipePath)
	load.Partition = partition
	summary := load.runLoad(t, nil)
	require.Equal(t, []int64{0, 1}, []int64{summary.Committed, summary.UnreadableFiles})
	require.Contains(t, fmt.Sprint(load.messages), "the request of a response may be in "+pipePath)
}
