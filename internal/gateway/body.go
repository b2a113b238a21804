package gateway

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/api/transfer"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
)

// discardIdleTimeout ends the reading of a refused body whose client has stopped sending.
const discardIdleTimeout = 5 * time.Second

const discardBufferBytes = 64 << 10

var discardBufferPool = sync.Pool{New: func() any { return new([discardBufferBytes]byte) }}

var errBodyClosed = errors.New("request body is closed")

// writeRefusal sends failure, and then reads the rest of the body, as far as ingest.CanDiscardMore allows.
// A client that sends its whole body before it reads would otherwise see a connection reset
// instead of the status and Retry-After.
func (r *request) writeRefusal(failure *api.Error) {
	controller := http.NewResponseController(r.writer)
	// A client that expects 100 Continue may never send its body.
	isDiscarding := r.ContentLength != 0 && r.Header.Get("Expect") == "" && controller.EnableFullDuplex() == nil
	if isDiscarding {
		// What stays unread must not be taken for the next request.
		r.writer.Header().Set("Connection", "close")
	}
	writeError(r.writer, failure)
	if !isDiscarding || controller.Flush() != nil {
		return
	}
	// io.Discard would make a system call for each 8 KiB, just when the gateway is overloaded.
	buffer, _ := discardBufferPool.Get().(*[discardBufferBytes]byte)
	defer discardBufferPool.Put(buffer)
	for startTime := time.Now(); ingest.CanDiscardMore(r.ContentLength, startTime) &&
		r.setReadDeadline(time.Now().Add(discardIdleTimeout)) == nil; {
		if _, err := r.Body.Read(buffer[:]); err != nil {
			return
		}
	}
}

// bodyPaths lists the routes that read a request body.
var bodyPaths = []string{
	"/v1/ingest", "/v1/lookup", "/v1/verify/step", "/v1/restore/chunk", "/v1/restore/receipt", "/v1/restore/finish", revertPagesPath,
	"/v1/initial-load/pages", "/v1/initial-load/derive", "/v1/presplit/sample", "/v1/jobs/report",
}

func (r *route) takesBody() bool { return slices.Contains(bodyPaths, r.path) }

// skipUnusedBody reads the body of a route that takes none. Only after its end does net/http notice
// a disconnection, and cancel the request. If the route hasParameters, it rejects any content: a
// parameter in it, such as dry_run, would be ignored.
func (r *request) skipUnusedBody(hasParameters bool) *api.Error {
	if r.ContentLength == 0 {
		return nil
	}
	reader := http.MaxBytesReader(r.writer, newBodyReader(r), transfer.MaxPartBytes)
	body, err := io.ReadAll(io.LimitReader(reader, maxEmptyBodyBytes+1))
	if err == nil {
		_, err = io.Copy(io.Discard, reader)
	}
	if err != nil {
		return newError(api.CodeInvalidRequest, "%s takes no request body, and could not skip it: %v", r.URL.Path, err)
	}
	// Some clients send an empty JSON value with every POST.
	isEmpty := len(body) <= maxEmptyBodyBytes && slices.Contains([]string{"", "{}", "null"}, strings.Join(strings.Fields(string(body)), ""))
	if hasParameters && !isEmpty {
		return newError(api.CodeInvalidRequest, "%s takes no request body; pass its parameters in the query string", r.URL.Path)
	}
	return nil
}

// maxEmptyBodyBytes bounds a body that counts as empty.
const maxEmptyBodyBytes = 1 << 10

// assembleBody is transfer.Uploads.AssembleBody with the gateway's timeouts and error codes.
func (r *request) assembleBody(uploads *transfer.Uploads) (isComplete bool, failure *api.Error) {
	isComplete, err := uploads.AssembleBody(r.writer, r.Request, newBodyReader(r))
	code := api.CodeUnavailable
	switch {
	case err == nil:
		return isComplete, nil
	case errors.Is(err, transfer.ErrInvalidUpload):
		code = api.CodeInvalidRequest
	case errors.Is(err, transfer.ErrUploadsFull):
		code = api.CodeOverloaded
	}
	return false, newError(code, "%v", err)
}

// setReadDeadline bounds the reads of the body. Once the connection has delivered all of
// it, an expired deadline would cancel the request.
func (r *request) setReadDeadline(deadline time.Time) error {
	if _, isDelivered := r.Body.(transfer.AssembledBody); isDelivered || r.ContentLength == 0 {
		return nil
	}
	return http.NewResponseController(r.writer).SetReadDeadline(deadline)
}

// checkContentEncoding refuses a body that is compressed other than with one of
// accepted, which the handler detects from its bytes.
func (r *request) checkContentEncoding(accepted ...string) error {
	accepted = append(accepted, "identity")
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && !slices.Contains(accepted, strings.ToLower(encoding)) {
		return newInvalidRequestError("Content-Encoding is %.100q, expected one of: %s", encoding, strings.Join(accepted, ", "))
	}
	return nil
}

// bodyReader reads a request body and fails if no byte arrives for idleTimeout.
// One goroutine may read while another calls Close.
type bodyReader struct {
	incoming *request

	mutex sync.Mutex
	// readDone is not nil during a read, and is closed at its end.
	readDone chan struct{}
	err      error
}

func newBodyReader(incoming *request) *bodyReader { return &bodyReader{incoming: incoming} }

func (r *bodyReader) Read(buffer []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.err == nil {
		r.err = r.incoming.setReadDeadline(time.Now().Add(idleTimeout))
	}
	if r.err != nil {
		return 0, r.err
	}
	r.readDone = make(chan struct{})
	r.mutex.Unlock()
	byteCount, err := r.incoming.Body.Read(buffer)
	r.mutex.Lock()
	close(r.readDone)
	r.readDone = nil
	if r.err == nil {
		r.err = err
	}
	return byteCount, err
}

// isAtEOF reports whether the whole body has been read, and Close has not been called.
func (r *bodyReader) isAtEOF() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return errors.Is(r.err, io.EOF)
}

// Close interrupts a read in progress and waits for it. Later reads fail, so the
// body is not used after the handler returns.
func (r *bodyReader) Close() error {
	r.mutex.Lock()
	readDone := r.readDone
	r.err = errBodyClosed
	r.mutex.Unlock()
	if readDone == nil {
		return nil
	}
	err := r.incoming.setReadDeadline(time.Now())
	<-readDone
	return err
}
