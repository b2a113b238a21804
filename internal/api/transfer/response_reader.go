package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

var errServerSilent = fmt.Errorf("the server sent nothing for %s", silenceTimeout)

// watchedBody cancels the request of a response body if a read lasts silenceTimeout.
type watchedBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(silenceTimeout, func() { b.cancel(errServerSilent) }).Stop()
	return b.ReadCloser.Read(buffer)
}

func (b watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// decodeResponse replaces a framed response by the one in its body.
func decodeResponse(response *http.Response) error {
	body := &framedBody{Closer: response.Body, frames: frameDecoder{input: response.Body}, trailer: http.Header{}}
	kind, payload, err := body.frames.readFrame()
	if err != nil {
		return err
	}
	var head responseHead
	if kind != frameHead || json.Unmarshal(payload, &head) != nil {
		return fmt.Errorf("first response frame has type %q and payload %.100q, expected a head", kind, payload)
	}
	response.StatusCode, response.Status = head.StatusCode, fmt.Sprint(head.StatusCode, " ", http.StatusText(head.StatusCode))
	response.Header, response.ContentLength, response.Body, response.Trailer = head.Header, -1, body, body.trailer
	return nil
}

// framedBody returns only verified bytes, and io.EOF only after frameEnd.
type framedBody struct {
	io.Closer
	frames  frameDecoder
	trailer http.Header
	unread  []byte
	err     error
}

func (b *framedBody) Read(buffer []byte) (int, error) {
	for len(b.unread) == 0 {
		if b.err != nil {
			return 0, b.err
		}
		b.unread, b.err = b.readPayload()
	}
	byteCount := copy(buffer, b.unread)
	b.unread = b.unread[byteCount:]
	return byteCount, nil
}

func (b *framedBody) readPayload() ([]byte, error) {
	switch kind, payload, err := b.frames.readFrame(); {
	case err != nil || kind == frameData:
		return payload, err
	case kind == frameEnd:
		// The connection is reused only after a read has returned the end of the outer body.
		_, _ = b.frames.input.Read(make([]byte, 1))
		return nil, cmp.Or(json.Unmarshal(payload, &b.trailer), io.EOF)
	default:
		return nil, fmt.Errorf("response frame has the unexpected type %q", kind)
	}
}
