package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/tokentest"
)

const (
	firstBatch = `{"type":"begin","since":"1","until":"2"}` + "\n" + `{"type":"count","target":"a","delta":1}` + "\n" +
		`{"type":"count","target":"b","delta":1}` + "\n" + `{"type":"checkpoint","checkpoint":"2","events":2}` + "\n"
	secondBatch = `{"type":"begin","since":"2","until":"3"}` + "\n" + `{"type":"checkpoint","checkpoint":"3","events":0}` + "\n"
	tooOldLine  = `{"error":{"code":"snapshot_too_old","message":"too old"}}` + "\n"
)

var tokenSuffixPattern = regexp.MustCompile(`\.[\w-]{34}`)

// watchResponses reads a feed from timestamp 1 until it fails for good. getBody is
// given the number of earlier requests and the query string. That, its result and output have tokens
// without their suffixes.
func watchResponses(t *testing.T, getBody func(requestIndex int64, query string) string) (output string, err error) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, tokentest.ExpandFeedPositions(getBody(requestCount.Add(1)-1, tokenSuffixPattern.ReplaceAllString(request.URL.RawQuery, ""))))
	}))
	defer server.Close()
	gateway, err := NewClient(server.URL)
	require.NoError(t, err)
	defer gateway.Close()
	for watcher := gateway.NewWatcher(ChangeOptions{Since: tokentest.NewToken(1, 1)}); ; {
		err := watcher.ReadLines(t.Context(), func(line []byte, _ bool) error {
			output += tokenSuffixPattern.ReplaceAllString(string(line), "")
			return nil
		})
		if !IsRetryable(err) || requestCount.Load() > 5 {
			return output, err
		}
	}
}

func TestWatcherDeliversEachLineOnceWhereverConnectionEnds(t *testing.T) {
	feed := firstBatch + secondBatch
	bodyByQuery := map[string]string{
		"since=1": feed + tooOldLine, "since=1&until=2": firstBatch, "since=2": secondBatch + tooOldLine, "since=2&until=3": secondBatch, "since=3": tooOldLine,
	}
	for length := range len(feed) + 1 {
		output, err := watchResponses(t, func(requestIndex int64, query string) string {
			assert.Contains(t, bodyByQuery, query)
			// The second connection ends earlier than the first.
			body := bodyByQuery[query]
			if requestIndex < 2 {
				body = body[:min(len(body), length>>requestIndex)]
			}
			return body
		})
		require.Equal(t, feed, output, "connection ends after %d bytes", length)
		require.Equal(t, &Error{StatusCode: http.StatusGone, Code: CodeSnapshotTooOld, Message: "too old"}, err)
	}
}

func TestWatcherRefusesRepeatedBatchThatDiffers(t *testing.T) {
	lines := strings.SplitAfter(firstBatch, "\n")
	for _, repeated := range []string{lines[0] + lines[2] + lines[1] + lines[3], lines[0] + lines[3]} {
		delivered := strings.Join(lines[:3], "")
		output, err := watchResponses(t, func(requestIndex int64, _ string) string { return []string{delivered, repeated}[requestIndex] })
		require.Equal(t, delivered, output)
		require.ErrorContains(t, err, "differs")
	}
}
