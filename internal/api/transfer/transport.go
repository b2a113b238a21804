package transfer

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// MaxPartBytes is nginx's default limit on a request body. A client that can choose
	// the size of its requests should stay within it.
	MaxPartBytes = 1 << 20
	// minPartBytes is the size at which a Transport stops halving parts and returns the 413.
	minPartBytes = 16 << 10
	// maxPartAttempts bounds the attempts to reach the server that has the earlier parts.
	// With random balancing over 10 servers, all of them miss it once in 850 parts.
	maxPartAttempts = 64
	// maxPartFailures bounds those of the attempts that no server answers, each of which
	// takes HAProxy 3 s.
	maxPartFailures = 8
	// maxIdleSenderIDs exceeds the usual number of concurrent uploads in parts.
	maxIdleSenderIDs = 256
	// connectTimeout bounds the dial, which includes a resolver's failover, and the TLS handshake.
	connectTimeout = 20 * time.Second
)

// Transport is an http.RoundTripper that requests and decodes framed responses. After a
// proxy has answered 413, it sends bodies of that size in parts, provided that their
// requests have GetBody.
type Transport struct {
	*http.Transport
	// partBytes is zero until a proxy refuses a body.
	partBytes atomic.Int64
	// idleSenderIDs has those of finished and failed uploads. It is a queue, so that retries reuse each.
	idleSenderIDs chan string
}

// NewTransport takes ownership of base. It bounds every phase of a request in which the
// server can fall silent: the dial, the TLS handshake, the body and the response.
func NewTransport(base *http.Transport) *Transport {
	base.TLSHandshakeTimeout, base.ResponseHeaderTimeout = connectTimeout, silenceTimeout
	dial := base.DialContext
	if dial == nil {
		dial = (&net.Dialer{Timeout: connectTimeout}).DialContext
	}
	base.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return writeTimeoutConnection{connection}, nil
	}
	return &Transport{Transport: base, idleSenderIDs: make(chan string, maxIdleSenderIDs)}
}

// writeTimeoutConnection fails a write that takes silenceTimeout. net/http writes at most 32 KiB at a time.
type writeTimeoutConnection struct{ net.Conn }

func (c writeTimeoutConnection) Write(content []byte) (int, error) {
	if err := c.SetWriteDeadline(time.Now().Add(silenceTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(content)
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	request = request.Clone(ctx)
	request.Header.Set("Accept", framedMediaType)
	response, err := t.sendRequest(request)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = watchedBody{response.Body, cancel}
	// A proxy that drops the media type substitutes the generic one, which no handler uses.
	if mediaType := response.Header.Get("Content-Type"); mediaType == framedMediaType || mediaType == "application/octet-stream" {
		if err := decodeResponse(response); err != nil {
			_ = response.Body.Close()
			return nil, err
		}
	}
	return response, nil
}

func (t *Transport) sendRequest(request *http.Request) (response *http.Response, err error) {
	if request.ContentLength <= 0 || request.GetBody == nil {
		return t.Transport.RoundTrip(request)
	}
	request.Header.Set(headerUploadLength, strconv.FormatInt(request.ContentLength, 10))
	for partBytes := t.partBytes.Load(); ; t.partBytes.Store(partBytes) {
		if partBytes == 0 || request.ContentLength <= partBytes {
			partBytes = request.ContentLength
			response, err = t.Transport.RoundTrip(request)
		} else {
			response, err = t.sendParts(request, int(partBytes))
		}
		if err != nil || response.StatusCode != http.StatusRequestEntityTooLarge || partBytes <= minPartBytes {
			return response, err
		}
		_ = response.Body.Close()
		if partBytes > MaxPartBytes {
			partBytes = MaxPartBytes
		} else {
			partBytes /= 2
		}
	}
}

// sendParts returns the response to the last part, or the refusal of an earlier one.
func (t *Transport) sendParts(request *http.Request, partBytes int) (*http.Response, error) {
	body, err := request.GetBody()
	if err != nil {
		return nil, err
	}
	defer body.Close()
	content := make([]byte, request.ContentLength)
	if _, err := io.ReadFull(body, content); err != nil {
		return nil, err
	}
	senderID := t.acquireSenderID()
	defer t.releaseSenderID(senderID)
	uploadID, checksum := senderID+senderSeparator+rand.Text(), crc32.Checksum(content, castagnoliTable)
	for offset := 0; offset < len(content); offset += partBytes {
		part, end := request.Clone(request.Context()), min(offset+partBytes, len(content))
		part.Header.Set(headerUploadPart, fmt.Sprintf(uploadPartFormat, uploadID, offset, checksum))
		response, err := t.sendPart(part, content[offset:end])
		if err != nil || response.StatusCode != statusPartStored {
			return response, err
		}
		_ = response.Body.Close()
	}
	return nil, fmt.Errorf("%w: the server expects a part after the last", ErrDamagedUpload)
}

func (t *Transport) acquireSenderID() string {
	select {
	case senderID := <-t.idleSenderIDs:
		return senderID
	default:
		return rand.Text()
	}
}

func (t *Transport) releaseSenderID(senderID string) {
	select {
	case t.idleSenderIDs <- senderID:
	default:
	}
}

// sendPart repeats a part until the load balancer selects the server that has the earlier ones.
func (t *Transport) sendPart(request *http.Request, content []byte) (*http.Response, error) {
	request.ContentLength = int64(len(content))
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil }
	failureCount := 0
	for range maxPartAttempts {
		attempt := *request
		attempt.Body, _ = request.GetBody()
		response, err := t.Transport.RoundTrip(&attempt)
		if err != nil {
			return nil, err
		}
		isProxyFailure := response.StatusCode >= http.StatusBadGateway && response.Header.Get("Content-Type") != "application/json"
		if isProxyFailure && failureCount < maxPartFailures {
			failureCount++
		} else if response.StatusCode != statusPartMisdirected {
			return response, nil
		}
		_ = response.Body.Close()
	}
	return nil, fmt.Errorf("none of %d requests reached the server that has the earlier parts of the body", maxPartAttempts)
}
