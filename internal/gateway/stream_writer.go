package gateway

import (
	"encoding/json"
	"net/http"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/api/transfer"
	"github.com/cutwater/cutwater/internal/base/queue"
)

// streamPaths lists the routes that respond through a streamWriter.
var streamPaths = []string{"/v1/export/{file}", "/v1/changes", "/v1/backup/chunk"}

// streamWriter sends each write at once and in one piece. It is safe for concurrent use.
type streamWriter struct {
	mutex      queue.LongMutex
	writer     http.ResponseWriter
	format     api.ExportFormat
	hasWritten bool
	tokens     *requestTokens
}

func (r *request) newStreamWriter(format api.ExportFormat) *streamWriter {
	return &streamWriter{writer: r.writer, format: format, tokens: &r.requestTokens}
}

// Write fails if a token of the request has become invalid.
func (w *streamWriter) Write(content []byte) (int, error) {
	if err := w.tokens.recheckTokens(); err != nil {
		return 0, err
	}
	return w.sendContent(content)
}

func (w *streamWriter) sendContent(content []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasWritten {
		w.hasWritten = true
		transfer.DisableProxyBuffering(w.writer.Header())
	}
	// The deadline keeps a client that stops reading from holding the pin forever.
	byteCount, err := writeWithIdleTimeout(w.writer, content)
	if err != nil {
		return byteCount, err
	}
	return byteCount, http.NewResponseController(w.writer).Flush()
}

// abortStream sends failure as the last line and closes the connection without
// the final chunk, which every HTTP/1.1 client reports as an error. It does not
// return.
func (w *streamWriter) abortStream(failure *api.Error) {
	if line, err := json.Marshal(api.ErrorResponse{Error: failure}); err == nil {
		if w.format == api.FormatParquet {
			line = append([]byte{'\n'}, line...)
		}
		_, _ = w.sendContent(append(line, '\n'))
	}
	panic(http.ErrAbortHandler)
}
