package gateway

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/api"
)

func TestUploadCommitsNothingOfMemberWithWrongChecksum(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	// The member exceeds the window of DEFLATE, so lines are decoded long before the checksum.
	damaged := compressLines(t, slices.Repeat([]string{formatLine("http://a.com/", 1, linkToTarget)}, 2000)...)
	damaged[len(damaged)-6] ^= 1
	body := slices.Concat(damaged, compressLines(t, formatLine("http://b.com/", 1, linkToTarget)))
	for _, encoding := range []string{"gzip", ""} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.endpoint+"/v1/ingest", bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Encoding", encoding)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		var result api.IngestResponse
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		require.NoError(t, response.Body.Close())
		require.EqualValues(t, 1, result.Committed)
		require.Equal(t, map[string]int64{crawl.ReasonInvalidCompression: 1}, result.RejectedByReason)
	}
}

func TestUploadWhoseRestIsRejectedGetsItsResponse(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	// Most of the body fits in no socket buffer.
	body := slices.Concat([]byte("WARC/1.1\r\nContent-Length: x\r\n\r\nWARC/1.1\r\n\r\n"), make([]byte, 32<<20))
	for _, contentLength := range []int64{int64(len(body)), -1} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, gateway.endpoint+"/v1/ingest", bytes.NewReader(body))
		require.NoError(t, err)
		request.ContentLength = contentLength
		connection, err := net.Dial("tcp", request.URL.Host)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		// Like Python's urllib, this client reads nothing until it has sent everything.
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		var result api.IngestResponse
		require.NoError(t, json.NewDecoder(response.Body).Decode(&result))
		require.Len(t, result.Rejections, 1)
		require.Contains(t, result.Rejections[0].Cause, "the rest of the input is not read")
	}
}

func TestFailureOfTemporaryFileIsNoInvalidRequest(t *testing.T) {
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	// The last bytes of this ZIP file are the first that do not fit in memory.
	_, err := gateway.Ingest(t.Context(), bytes.NewReader(append([]byte("PK\x03\x04"), make([]byte, 4<<20)...)))
	require.Contains(t, requireErrorCode(t, api.CodeInternal, err).Message, "TMPDIR")
}
