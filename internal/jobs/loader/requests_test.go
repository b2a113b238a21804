package loader

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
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
		require.Positive(t, summary.SkippedByReason[expectedReason]+summary.RejectedByReason[expectedReason], expectedReason)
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

// runLoadWithUnreadableFile makes path unreadable between the listing and the first read, and restores it afterwards.
func (l *testLoad) runLoadWithUnreadableFile(t *testing.T, path string) *Summary {
	t.Helper()
	summary := l.runLoad(t, func() { require.NoError(t, os.Rename(path, path+".moved")) })
	require.NoError(t, os.Rename(path+".moved", path))
	return summary
}

func TestUnreadableFileOfAnotherPartitionFailsResponseWithoutLinkedRequest(t *testing.T) {
	response := formatWARCRecord("WARC-Type: response\r\nWARC-Concurrent-To: <urn:a>\r\n", pageBlock)
	wgetInfo := formatWARCRecord("WARC-Type: warcinfo\r\n", "software: Wget/1.21.3 (linux-gnu)")
	for name, testCase := range map[string]struct {
		requestBlock, responseFile string
		expectedCommitCount        int64
	}{
		"GET":  {getBlock, wgetInfo + response, 1},
		"POST": {"POST / HTTP/1.1\r\n\r\n", response, 0},
	} {
		t.Run(name, func(t *testing.T) {
			partition, directory := client.Partition{Count: 2}, t.TempDir()
			pathByIsInPartition := map[bool]string{}
			for index := 0; len(pathByIsInPartition) < 2; index++ {
				path := filepath.Join(directory, fmt.Sprint(index, ".warc"))
				pathByIsInPartition[isInPartition(path, partition)] = path
			}
			writeFile(t, pathByIsInPartition[true], testCase.responseFile)
			requestPath := writeFile(t, pathByIsInPartition[false], formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", testCase.requestBlock))
			load := newTestLoad(directory)
			load.Partition, load.CheckpointPath = partition, filepath.Join(t.TempDir(), "checkpoint")
			summary := load.runLoadWithUnreadableFile(t, requestPath)
			require.Zero(t, summary.Committed)
			require.False(t, summary.Complete)
			require.Len(t, load.messages, 1)
			require.Regexp(t, "may be in "+requestPath+"; .*: no such file", load.messages[0])
			summary = load.runLoad(t, nil)
			require.True(t, summary.Complete)
			require.Equal(t, testCase.expectedCommitCount, summary.Committed)
		})
	}
}

func TestUnreadableFileDoesNotFailResponseWithLinkedRequest(t *testing.T) {
	paths := writeFiles(t, "", formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", getBlock),
		formatWARCRecord("WARC-Type: response\r\nWARC-Concurrent-To: <urn:a>\r\n", pageBlock))
	summary := newTestLoad(paths...).runLoadWithUnreadableFile(t, paths[0])
	require.Equal(t, []int64{1, 1}, []int64{summary.Committed, summary.UnreadableFiles})
}

func TestUnlistedPathFailsUnlinkedResponse(t *testing.T) {
	responsePath := writeFiles(t, formatWARCRecord("WARC-Type: response\r\n", pageBlock))[0]
	cyclicPath := filepath.Join(t.TempDir(), "cycle")
	require.NoError(t, os.Symlink(cyclicPath, cyclicPath))
	for _, path := range []string{cyclicPath, cyclicPath + ".absent", t.TempDir()} {
		load := newTestLoad(path, responsePath)
		load.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
		require.Zero(t, load.runLoad(t, nil).Committed, path)
		require.Contains(t, fmt.Sprint(load.messages), "the request of a response may be in "+path)
		load.Paths = []string{responsePath}
		require.EqualValues(t, 1, load.runLoad(t, nil).Committed, path)
	}
}

func TestDanglingSymlinkFailsUnlinkedResponse(t *testing.T) {
	responsePath, directory := writeFiles(t, formatWARCRecord("WARC-Type: response\r\n", pageBlock))[0], t.TempDir()
	linkPath := filepath.Join(directory, "0.warc")
	require.NoError(t, os.Symlink(responsePath+".absent", linkPath))
	for _, path := range []string{linkPath, directory} {
		require.Zero(t, newTestLoad(path, responsePath).runLoad(t, nil).Committed, path)
	}
}

func TestRevisitStaysPendingWhileRequestOfItsOriginalIsUnreadable(t *testing.T) {
	for method, expectedCommitCount := range map[string]int64{"GET": 1, "POST": 0} {
		paths := writeFiles(t,
			formatWARCRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:original>\r\n", method+" / HTTP/1.1\r\n\r\n"),
			formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:original>\r\n", pageBlock+"<a href=/original>"),
			formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", getBlock)+
				formatWARCRecord("WARC-Type: revisit\r\nWARC-Refers-To: <urn:original>\r\nWARC-Concurrent-To: <urn:a>\r\n", strings.TrimSuffix(pageBlock, "<html>")))
		load := newTestLoad(paths[:2]...)
		load.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
		require.Equal(t, expectedCommitCount, load.runLoad(t, nil).Committed, method)
		load.Paths = paths
		clear(load.lines)
		require.False(t, load.runLoadWithUnreadableFile(t, paths[0]).Complete, method)
		require.NotContains(t, fmt.Sprint(load.lines), "/original", method)
		require.True(t, load.runLoad(t, nil).Complete, method)
		require.Equal(t, method == "GET", strings.Contains(fmt.Sprint(load.lines), "/original"), method)
	}
}

func TestRevisitDoesNotTakeOlderOriginalWhileInputIsUnreadable(t *testing.T) {
	formatExchange := func(recordID, fields, block string) string {
		exchange := formatWARCRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:"+recordID+">\r\n", getBlock) +
			formatWARCRecord("WARC-Record-ID: <urn:"+recordID+">\r\nWARC-Etag: W/\"1\"\r\n"+fields, block)
		year := map[string]string{"old": "2020", "new": "2021", "revisit": "2022"}[recordID]
		return regexp.MustCompile(`WARC-Date: \d+`).ReplaceAllString(exchange, "WARC-Date: "+year)
	}
	const notModifiedBlock = "HTTP/1.1 304 Not Modified\r\n\r\n"
	profileByBlock := map[string]string{
		notModifiedBlock: "server-not-modified", "": "identical-payload-digest", pageBlock: "identical-payload-digest",
	}
	for name, testCase := range map[string]struct {
		reference, block                   string
		unreadableIndex, expectedLinkCount int
	}{
		"named original is unreadable":        {"WARC-Refers-To: <urn:new>\r\n", notModifiedBlock, 1, 0},
		"unnamed original is unreadable":      {"", notModifiedBlock, 1, 0},
		"named original is readable":          {"WARC-Refers-To: <urn:new>\r\n", pageBlock, 3, 2},
		"unnamed original, no HTTP header":    {"WARC-Refers-To-Date: 2020-01-01T00:00:00Z\r\n", "", 1, 0},
		"named original of a 304 is readable": {"WARC-Refers-To: <urn:new>\r\n", notModifiedBlock, 3, 1},
	} {
		t.Run(name, func(t *testing.T) {
			paths := writeFiles(t,
				formatExchange("old", "WARC-Type: response\r\n", pageBlock+"<a href=/old>"),
				formatExchange("new", "WARC-Type: response\r\n", pageBlock+"<a href=/new>"),
				formatExchange("revisit", "WARC-Type: revisit\r\nWARC-Profile: http://netpreserve.org/warc/1.1/revisit/"+profileByBlock[testCase.block]+"\r\n"+testCase.reference,
					testCase.block), "")
			load := newTestLoad(paths...)
			require.False(t, load.runLoadWithUnreadableFile(t, paths[testCase.unreadableIndex]).Complete)
			var linkCounts [2]int
			for line := range load.lines {
				linkCounts[0] += strings.Count(line, "/old")
				linkCounts[1] += strings.Count(line, "/new")
			}
			require.Equal(t, [2]int{1, testCase.expectedLinkCount}, linkCounts)
			require.Equal(t, testCase.expectedLinkCount < 2, strings.Contains(fmt.Sprint(load.messages), "the original of a revisit may be in "+paths[testCase.unreadableIndex]))
		})
	}
}

// Failure: the first load commits the outdated header at the date of the 304, and the rerun only ties with it.
func TestNotModifiedStaysPendingWhileLaterRevisitIsUnreadable(t *testing.T) {
	formatExchange := func(year, fields, block string) string {
		exchange := formatWARCRecord("WARC-Type: request\r\nWARC-Concurrent-To: <urn:"+year+">\r\n", getBlock) +
			formatWARCRecord("WARC-Record-ID: <urn:"+year+">\r\n"+fields, block)
		return regexp.MustCompile(`WARC-Date: \d+`).ReplaceAllString(exchange, "WARC-Date: "+year)
	}
	const revisitFields, header = "WARC-Type: revisit\r\nWARC-Refers-To: <urn:2020>\r\n", "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n"
	paths := writeFiles(t,
		formatExchange("2020", "WARC-Type: response\r\n", header+"X-Robots-Tag: noindex\r\n\r\n<a href=/link>"),
		formatExchange("2021", revisitFields, header+"\r\n"),
		formatExchange("2022", revisitFields, "HTTP/1.1 304 Not Modified\r\n\r\n"))
	load := newTestLoad(paths...)
	load.CheckpointPath = filepath.Join(t.TempDir(), "checkpoint")
	require.False(t, load.runLoadWithUnreadableFile(t, paths[1]).Complete)
	require.True(t, load.runLoad(t, nil).Complete)
	for line := range load.lines {
		require.Equal(t, strings.Contains(line, `"2020-`), strings.Contains(line, "noindex"), line)
	}
}

func TestResponseIsNotCommittedWhilePathOfItsPOSTIsAbsent(t *testing.T) {
	paths := writeFiles(t, formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", "POST / HTTP/1.1\r\n\r\n"),
		formatWARCRecord("WARC-Type: response\r\nWARC-Concurrent-To: <urn:a>\r\n", pageBlock))
	require.Zero(t, newTestLoad(paths...).runLoad(t, nil).Committed)
	require.NoError(t, os.Remove(paths[0]))
	require.Zero(t, newTestLoad(paths...).runLoad(t, nil).Committed)
}

func TestPendingRevisitNamesUnreadableFileAndNotOneThatItFailed(t *testing.T) {
	paths := writeFiles(t, formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:original>\r\n", pageBlock), "",
		formatWARCRecord("WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n", getBlock)+
			formatWARCRecord("WARC-Type: revisit\r\nWARC-Refers-To: <urn:original>\r\nWARC-Concurrent-To: <urn:a>\r\n", ""))
	load := newTestLoad(paths...)
	load.runLoadWithUnreadableFile(t, paths[1])
	require.Contains(t, fmt.Sprint(load.messages), "the original of a revisit may be in "+paths[1])
}

const (
	postFields     = "WARC-Type: request\r\nWARC-Record-ID: <urn:a>\r\n"
	postBlock      = "POST / HTTP/1.1\r\n\r\n"
	responseFields = "WARC-Type: response\r\nWARC-Concurrent-To: <urn:a>\r\n"
)

func runLoadWithStdin(t *testing.T, stdin string, paths ...string) *Summary {
	t.Helper()
	load := newTestLoad(append(paths, StdinPath)...)
	load.Stdin = strings.NewReader(stdin)
	return load.runLoad(t, nil)
}

func TestPipedResponseFindsRequestInFile(t *testing.T) {
	for _, response := range []string{formatWARCRecord(responseFields, pageBlock), formatWARCRecord("WARC-Type: response\r\n", pageBlock)} {
		for requestBlock, expectedCommitCount := range map[string]int64{postBlock: 0, getBlock: 1} {
			summary := runLoadWithStdin(t, response, writeFiles(t, formatWARCRecord(postFields, requestBlock))...)
			require.Equal(t, expectedCommitCount, summary.Committed, requestBlock+response)
		}
	}
	// A request that the pipe has takes no default from the files.
	summary := runLoadWithStdin(t, formatWARCRecord("WARC-Type: request\r\n", postBlock)+formatWARCRecord("WARC-Type: response\r\n", pageBlock), writeFiles(t, "")...)
	require.EqualValues(t, 1, summary.SkippedByReason["non_get"])
}

func TestPipedResponseIsPairedAsThatOfFile(t *testing.T) {
	post, response := formatWARCRecord("WARC-Type: request\r\n", postBlock), formatWARCRecord("WARC-Type: response\r\n", pageBlock)
	laterPost := strings.ReplaceAll(post+response, "T00:", "T05:")
	require.EqualValues(t, 1, runLoadWithStdin(t, formatWARCRecord("WARC-Type: request\r\n", getBlock)+response, writeFiles(t, laterPost)...).Committed)

	load := newTestLoad(append(writeFiles(t, post), StdinPath)...)
	load.Stdin, load.Overrides = strings.NewReader(response), input.Overrides{AssumesGET: true}
	require.Zero(t, load.runLoad(t, nil).Committed)
}

func TestAbsentPathFailsOnlyUnlinkedResponseOfPipe(t *testing.T) {
	response, absentPath := formatWARCRecord(responseFields, pageBlock), filepath.Join(t.TempDir(), "absent.warc")
	require.Zero(t, runLoadWithStdin(t, response, absentPath).Committed)
	require.EqualValues(t, 1, runLoadWithStdin(t, formatWARCRecord(postFields, getBlock)+response, absentPath).Committed)
}

var warcinfoRecord = formatWARCRecord("WARC-Type: warcinfo\r\nWARC-Record-ID: <urn:info>\r\n", "")

func compressText(t *testing.T, text string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err := writer.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.String()
}

func truncateText(text string) string { return text[:len(text)-8] }

func TestDamageThatHidesNoRequestLeavesOtherCrawlCommitted(t *testing.T) {
	response := formatWARCRecord(responseFields, pageBlock)
	for name, content := range map[string]string{
		"response without a warcinfo": truncateText(response),
		"truncated warcinfo":          warcinfoRecord[:30],
		"truncated gzip of lines":     truncateText(compressText(t, "{}\n")),
	} {
		t.Run(name, func(t *testing.T) {
			paths := writeFiles(t, content, response)
			for _, summary := range []*Summary{
				newTestLoad(paths...).runLoad(t, nil), runLoadWithStdin(t, content, paths[1]), runLoadWithStdin(t, response, paths[0]),
			} {
				require.EqualValues(t, 1, summary.Committed)
			}
		})
	}
}

func TestResponseIsNotCommittedWhileFileOfItsPOSTIsDamaged(t *testing.T) {
	post := formatWARCRecord(postFields, postBlock)
	for name, content := range map[string]string{
		"truncated request":   truncateText(warcinfoRecord + post),
		"truncated gzip file": truncateText(compressText(t, warcinfoRecord+post)),
		"wrong first byte":    "S" + post[1:],
		"invalid type field":  strings.Replace(post, "WARC-Type:", "WARC-Type>", 1),
		"unknown format":      "BZh91AY&SY",
		"after JSON Lines":    "{}\n" + post,
		"ZIP entry":           strings.Replace(archiveText(t, warcinfoRecord+post), "POST", "PAST", 1),
	} {
		t.Run(name, func(t *testing.T) {
			response := formatWARCRecord(responseFields, pageBlock)
			paths := writeFiles(t, content, response)
			load := newTestLoad(paths...)
			summaries := []*Summary{load.runLoad(t, nil), runLoadWithStdin(t, response, paths[0])}
			if name != "after JSON Lines" { // No response waits for the end of such a pipe.
				summaries = append(summaries, runLoadWithStdin(t, content, paths[1]))
			}
			for _, summary := range summaries {
				require.EqualValues(t, 1, summary.RejectedByReason["request_missing"])
			}
			require.NotContains(t, fmt.Sprint(load.lines), "example")
			require.Contains(t, fmt.Sprint(load.messages), "damaged or unrecognized input; --assume-get accepts it")
			load.Overrides.AssumesGET = true
			require.Zero(t, load.runLoad(t, nil).RejectedByReason["request_missing"])
			require.Contains(t, fmt.Sprint(load.lines), "example")
		})
	}
}

func TestOnlyUnmatchedPOSTLeavesLaterResponseInDoubt(t *testing.T) {
	post, response := formatWARCRecord(postFields, postBlock), formatWARCRecord(responseFields, pageBlock)
	later := formatWARCRecord("WARC-Type: response\r\nWARC-Date: 2020-01-01T12:00:00Z\r\n", pageBlock)
	require.EqualValues(t, 1, newTestLoad(writeFiles(t, post+response, later)...).runLoad(t, nil).Committed)
	require.EqualValues(t, 1, newTestLoad(writeFiles(t, post, response, later)...).runLoad(t, nil).Committed)
	summary := newTestLoad(writeFiles(t, post, later)...).runLoad(t, nil)
	require.Equal(t, map[string]int64{"request_ambiguous": 1}, summary.RejectedByReason)
}

func TestPOSTInOtherFileIsFoundAfterManyOtherRecords(t *testing.T) {
	requests := strings.Repeat(formatWARCRecord("WARC-Type: metadata\r\n", "via: seed"), windowRecordCount+1) +
		formatWARCRecord(postFields, postBlock)
	summary := newTestLoad(writeFiles(t, requests, formatWARCRecord(responseFields, pageBlock))...).runLoad(t, nil)
	require.EqualValues(t, 1, summary.SkippedByReason["non_get"])
}

// archiveText returns a ZIP file whose only entry has text, uncompressed.
func archiveText(t *testing.T, text string) string {
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	entry, err := writer.CreateHeader(&zip.FileHeader{Name: "requests.warc", Method: zip.Store})
	require.NoError(t, err)
	_, err = entry.Write([]byte(text))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return archive.String()
}

func TestRevisitTakesNoHeaderOfOriginalWhoseRequestIsDamaged(t *testing.T) {
	original := formatWARCRecord("WARC-Type: response\r\nWARC-Record-ID: <urn:original>\r\n", pageBlock)
	post := formatWARCRecord(postFields+"WARC-Block-Digest: md5:"+strings.Repeat("0", 32)+"\r\n", postBlock)
	revisitPath := writeFiles(t, formatLinkedExchange("revisit", "WARC-Type: revisit\r\nWARC-Refers-To: <urn:original>\r\n", ""))[0]
	for name, content := range map[string]string{"wrong digest": original + post, "truncated": truncateText(original + post)} {
		t.Run(name, func(t *testing.T) {
			fileResult, pipeResult := newTestLoad(writeFiles(t, content)[0], revisitPath).runLoad(t, nil), runLoadWithStdin(t, content, revisitPath)
			require.Contains(t, fileResult.SkippedByReason, "revisit_unresolved", "file")
			require.Contains(t, pipeResult.SkippedByReason, "revisit_unresolved", "pipe")
		})
	}
}
