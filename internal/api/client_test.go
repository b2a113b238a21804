package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/tokentest"
)

func startServer(t *testing.T, handler http.HandlerFunc) *Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	gateway, err := NewClient(server.URL + "/")
	require.NoError(t, err)
	t.Cleanup(gateway.Close)
	return gateway
}

func TestNewClientRefusesEndpointWithoutScheme(t *testing.T) {
	for _, endpoint := range []string{"", "localhost:7400", "127.0.0.1:7400", "http://"} {
		_, err := NewClient(endpoint)
		require.ErrorContains(t, err, "not an http or https URL")
	}
}

func TestErrorsAreClassifiedByStatus(t *testing.T) {
	for statusCode, isRetryable := range map[int]bool{400: false, 408: true, 409: false, 429: true, 500: false, 502: true, 503: true, 504: true} {
		err := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Retry-After", "3")
			http.Error(writer, "page of a proxy", statusCode)
		}).CheckReady(t.Context())
		require.ErrorContains(t, err, "page of a proxy")
		require.Equal(t, isRetryable, IsRetryable(err), statusCode)
		require.Equal(t, 3*time.Second, GetRetryAfter(err))
	}
}

func TestCutResponseIsRetryableAndCancellationIsNot(t *testing.T) {
	gateway := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "100")
		_, _ = io.WriteString(writer, `{"committed":1}`)
	})
	_, err := gateway.Ingest(t.Context(), strings.NewReader("{}"))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.True(t, IsRetryable(err))

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	err = gateway.CheckReady(ctx)
	require.ErrorIs(t, err, context.Canceled)
	require.False(t, IsRetryable(err))
}

// serveExport sends body with the row count trailer, or without if it is empty.
func serveExport(body, rowCount string, isAborted bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(HeaderSnapshot, tokentest.NewToken(1, 42).String())
		writer.Header().Set(HeaderIndexID, "3")
		writer.Header().Set(HeaderSnapshotAge, "7")
		writer.Header().Set("Trailer", TrailerRowCount)
		_, _ = io.WriteString(writer, body)
		_ = http.NewResponseController(writer).Flush()
		if isAborted {
			panic(http.ErrAbortHandler)
		}
		if rowCount != "" {
			writer.Header().Set(TrailerRowCount, rowCount)
		}
	}
}

func discardStream(_ string, stream *ExportStream) error {
	_, err := io.Copy(io.Discard, stream)
	return err
}

func TestExportStreamReturnsLinesOfAnyLength(t *testing.T) {
	// The error prefix starts a buffer but not a line.
	body := "{}\n" + strings.Repeat("a", exportBufferBytes) + `{"error":` + "\n{}\n"
	stream, err := startServer(t, serveExport(body, "3", false)).OpenExport(t.Context(), FilePages, ReadOptions{})
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, iotest.TestReader(stream, []byte(body)))
	require.Equal(t, Snapshot{Token: tokentest.NewToken(1, 42), IndexID: 3, AgeMilliseconds: 7}, stream.Snapshot)
	require.EqualValues(t, 3, stream.GetRowCount())
}

func TestIncompleteExportIsNeverSilent(t *testing.T) {
	for name, handler := range map[string]http.HandlerFunc{
		"cut between lines": serveExport("{}\n", "", true),
		"cut inside a line": serveExport("{}\n{", "", true),
		"no trailer":        serveExport("{}\n", "", false),
		"missing row":       serveExport("{}\n", "2", false),
		"partial last line": serveExport("{}\n{", "1", false),
	} {
		_, err := startServer(t, handler).Export(t.Context(), ReadOptions{}, discardStream)
		require.ErrorContains(t, err, "is incomplete", name)
		require.True(t, IsRetryable(err), name)
	}
}

func TestExportFailsIfConsumerFailsOrStopsEarly(t *testing.T) {
	gateway := startServer(t, serveExport("{}\n", "1", false))
	_, err := gateway.Export(t.Context(), ReadOptions{}, func(string, *ExportStream) error { return nil })
	require.ErrorContains(t, err, "not read to its end")

	cause := errors.New("disk is full")
	_, err = gateway.Export(t.Context(), ReadOptions{}, func(fileName string, stream *ExportStream) error {
		if fileName == FileDomains {
			return cause
		}
		return discardStream(fileName, stream)
	})
	require.ErrorIs(t, err, cause)
}
