package loader

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/input"
)

const (
	pageBlock = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<html>"
	getBlock  = "GET / HTTP/1.1\r\n\r\n"
)

func writeFiles(t *testing.T, contents ...string) (paths []string) {
	t.Helper()
	for _, content := range contents {
		paths = append(paths, writeFile(t, filepath.Join(t.TempDir(), "crawl.warc"), content))
	}
	return paths
}

func TestAdjacentGETDoesNotHideRequestInAnotherFile(t *testing.T) {
	formatResponse := func(fields string) string { return formatWARCRecord("WARC-Type: response\r\n"+fields, pageBlock) }
	formatPOST := func(fields string) string {
		return formatWARCRecord("WARC-Type: request\r\n"+fields, "POST / HTTP/1.1\r\n\r\n")
	}
	get := formatWARCRecord("WARC-Type: request\r\n", getBlock)
	for expectedReason, contents := range map[string][]string{
		"non_get":           {get + formatResponse("WARC-Record-ID: <urn:a>\r\n"), formatPOST("WARC-Concurrent-To: <urn:a>\r\n")},
		"request_ambiguous": {formatPOST(""), formatResponse("") + get + formatResponse("")},
		"request_missing":   {get, formatWARCRecord("WARC-Type: warcinfo\r\n", "software: Wget/1.21.3 (linux-gnu)") + formatResponse("WARC-Concurrent-To: <urn:retry>\r\n")},
	} {
		summary := newTestLoad(writeFiles(t, contents...)...).runLoad(t, nil)
		require.Zero(t, summary.Committed, expectedReason)
		require.Contains(t, summary.SkippedByReason, expectedReason)
	}
}

func TestReportedOverrideAppliesDespiteCheckpoint(t *testing.T) {
	pair := formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:a>\r\n", pageBlock) + formatWARCRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:a>\r\n", getBlock)
	for flag, testCase := range map[string]struct {
		fields    string
		overrides input.Overrides
	}{
		"--assume-get":     {"WARC-Type: response\r\n", input.Overrides{AssumesGET: true}},
		"--ignore-digests": {"WARC-Type: resource\r\nContent-Type: text/html\r\nWARC-Block-Digest: md5:" + strings.Repeat("0", 32) + "\r\n", input.Overrides{IgnoresDigests: true}},
	} {
		load := newTestLoad(writeFiles(t, pair+formatWARCRecord(testCase.fields, pageBlock))...)
		load.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
		require.EqualValues(t, 1, load.runLoad(t, nil).Committed, flag)
		require.Len(t, load.messages, 1, flag)
		require.Regexp(t, fmt.Sprintf("record 3 at offset %d: .*%s accepts it", len(pair), flag), load.messages[0])
		load.Overrides = testCase.overrides
		require.EqualValues(t, 2, load.runLoad(t, nil).Committed, flag)
		require.Zero(t, load.runLoad(t, nil).Committed, flag)
	}
}

// The pages fill the window while the file is parsed, but not while its requests are indexed.
func TestRequestIsFoundAfterLargePages(t *testing.T) {
	const largePageCount = 5
	var links strings.Builder
	fmt.Fprintf(&links, "<base href=/%04000d/>", 0)
	for index := range 1000 {
		fmt.Fprintf(&links, "<a href=%d>", index)
	}
	content := formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:a>\r\n", pageBlock) +
		strings.Repeat(formatWARCRecord("WARC-Type: resource\r\nContent-Type: text/html\r\n", links.String()), largePageCount) +
		formatWARCRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:a>\r\n", "POST / HTTP/1.1\r\n\r\n")
	summary := newTestLoad(writeFiles(t, content)...).runLoad(t, nil)
	require.Equal(t, []int64{largePageCount, 1}, []int64{summary.Committed, summary.SkippedByReason["non_get"]})
}
