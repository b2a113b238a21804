package transfer

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// DisableProxyBuffering makes nginx forward each write at once. By default it holds
// the headers and the body until it has several KiB.
func DisableProxyBuffering(header http.Header) { header.Set("X-Accel-Buffering", "no") }

// ServeResponse runs handler. If the request came from a Transport, the response is
// framed, unless it has a Content-Length and starts within keepAliveInterval.
func ServeResponse(writer http.ResponseWriter, request *http.Request, handler http.Handler) {
	if request.Header.Get("Accept") != framedMediaType {
		serveUnframed(writer, request, handler)
		return
	}
	w := &framingWriter{outer: writer, controller: http.NewResponseController(writer), header: http.Header{}}
	if request.ContentLength != 0 {
		w.isUploading.Store(true)
		// The server inspects the Body of its own request after the handler.
		request = request.WithContext(request.Context())
		request.Body = &observedBody{request.Body, &w.isUploading}
	}
	w.mutex.Lock()
	w.keepAliveTimer = time.AfterFunc(keepAliveInterval, w.sendKeepAlive)
	w.mutex.Unlock()
	defer w.stopKeepAlive()
	handler.ServeHTTP(w, request)
	w.finishResponse()
}

// observedBody clears isUploading at the end of a request body.
type observedBody struct {
	io.ReadCloser
	isUploading *atomic.Bool
}

func (b *observedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.isUploading.Store(false)
	}
	return byteCount, err
}

// framingWriter is the http.ResponseWriter of a handler whose client accepts frames.
type framingWriter struct {
	// header belongs to the handler's goroutine.
	header http.Header
	// isUploading defers keep-alive frames: once a response starts, net/http and nginx
	// stop transferring the request body.
	isUploading atomic.Bool

	mutex      sync.Mutex
	outer      http.ResponseWriter
	controller *http.ResponseController
	// frames is nil unless the response is framed.
	frames *frameEncoder
	// keepAliveTimer is nil once the handler has returned.
	keepAliveTimer *time.Timer
	hasStatus      bool
}

func (w *framingWriter) Header() http.Header { return w.header }

// Unwrap lets an http.ResponseController set deadlines.
func (w *framingWriter) Unwrap() http.ResponseWriter { return w.outer }

func (w *framingWriter) WriteHeader(statusCode int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.hasStatus:
	case w.frames == nil && w.header.Get("Content-Length") != "":
		maps.Copy(w.outer.Header(), w.header)
		w.outer.WriteHeader(statusCode)
	default:
		w.writeJSONFrame(frameHead, responseHead{statusCode, w.header})
	}
	w.hasStatus = true
}

func (w *framingWriter) Write(content []byte) (byteCount int, err error) {
	w.WriteHeader(http.StatusOK)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.frames == nil {
		return w.outer.Write(content)
	}
	for payload := range slices.Chunk(content, maxPayloadBytes) {
		if err := w.writeFrame(frameData, payload); err != nil {
			return byteCount, err
		}
		byteCount += len(payload)
	}
	return byteCount, nil
}

// FlushError is what http.ResponseController.Flush calls.
func (w *framingWriter) FlushError() error {
	w.WriteHeader(http.StatusOK)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.controller.Flush()
}

// writeFrame requires w.mutex.
func (w *framingWriter) writeFrame(kind frameType, payload []byte) error {
	if w.frames == nil {
		w.frames = &frameEncoder{output: w.outer}
		w.outer.Header().Set("Content-Type", framedMediaType)
		w.outer.Header().Set("Vary", "Accept")
		DisableProxyBuffering(w.outer.Header())
	}
	return w.frames.writeFrame(kind, payload)
}

// writeJSONFrame requires w.mutex. If it fails, the client detects the missing frame.
func (w *framingWriter) writeJSONFrame(kind frameType, value any) {
	if payload, err := json.Marshal(value); err == nil {
		_ = w.writeFrame(kind, payload)
	}
}

func (w *framingWriter) sendKeepAlive() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.keepAliveTimer == nil || (w.hasStatus && w.frames == nil) {
		return
	}
	// A failed write cancels the context of the request.
	if w.isUploading.Load() || errors.Join(w.controller.SetWriteDeadline(time.Now().Add(silenceTimeout)), w.writeFrame(frameKeepAlive, nil), w.controller.Flush()) == nil {
		w.keepAliveTimer.Reset(keepAliveInterval)
	}
}

func (w *framingWriter) stopKeepAlive() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.keepAliveTimer.Stop()
	w.keepAliveTimer = nil
}

// finishResponse marks the response as complete. A handler that panics does not reach it.
func (w *framingWriter) finishResponse() {
	w.WriteHeader(http.StatusOK)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.frames == nil {
		return
	}
	trailer := http.Header{}
	for _, name := range w.header.Values("Trailer") {
		trailer.Set(name, w.header.Get(name))
	}
	w.writeJSONFrame(frameEnd, trailer)
}
