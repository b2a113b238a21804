package transfer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const serverURL = "http://localhost/"

// pipeListener accepts one end of a net.Pipe. The deadlines of bufconn do not suit net/http:
// one can still expire after it has been cleared.
type pipeListener struct{ connection net.Conn }

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{} }
func (l *pipeListener) Close() error   { return nil }

func (l *pipeListener) Accept() (connection net.Conn, err error) {
	if connection, l.connection = l.connection, nil; connection == nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

// startServer serves handler over in-memory connections, which work in virtual time.
func startServer(t *testing.T, handler http.HandlerFunc) *http.Client {
	server := &http.Server{Handler: handler}
	t.Cleanup(func() { _ = server.Close() })
	dial := func(context.Context, string, string) (net.Conn, error) {
		clientEnd, serverEnd := net.Pipe()
		_ = server.Serve(&pipeListener{serverEnd}) // The connection outlives the listener.
		return clientEnd, nil
	}
	return &http.Client{Transport: NewTransport(&http.Transport{DialContext: dial})}
}

func addFraming(handler http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) { ServeResponse(writer, request, handler) }
}

func readBody(response *http.Response, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func generateBytes(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func TestFramedResponseKeepsStatusHeadersBodyAndTrailers(t *testing.T) {
	expected := generateBytes(2*maxPayloadBytes + 1)
	response, err := startServer(t, addFraming(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/plain")
		writer.Header().Set("Trailer", "Row-Count")
		writer.WriteHeader(http.StatusGone)
		_, _ = writer.Write(expected)
		writer.Header().Set("Row-Count", "7")
	})).Get(serverURL)
	body, err := readBody(response, err)
	require.NoError(t, err)
	require.Equal(t, expected, body)
	require.Equal(t, []any{http.StatusGone, "text/plain", "7"}, []any{response.StatusCode, response.Header.Get("Content-Type"), response.Trailer.Get("Row-Count")})
}

func TestEveryTruncationBitFlipAndMissingFrameIsAnError(t *testing.T) {
	request, recorder := httptest.NewRequest(http.MethodGet, serverURL, nil), httptest.NewRecorder()
	request.Header.Set("Accept", framedMediaType)
	addFraming(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "first")
		_, _ = io.WriteString(writer, "second")
	})(recorder, request)
	decodeBody := func(frames []byte) ([]byte, error) {
		response := &http.Response{Body: io.NopCloser(bytes.NewReader(frames))}
		return readBody(response, decodeResponse(response))
	}
	intact := recorder.Body.Bytes()
	expected, err := decodeBody(intact)
	require.NoError(t, err)
	require.Equal(t, "firstsecond", string(expected))

	payloadOffset := bytes.Index(intact, []byte("first"))
	damagedBodies := [][]byte{slices.Concat(intact[:payloadOffset-frameHeaderBytes], intact[payloadOffset+len("first"):])}
	for offset := range intact {
		damagedBodies = append(damagedBodies, intact[:offset], slices.Concat(intact[:offset], []byte{intact[offset] ^ 1}, intact[offset+1:]))
	}
	for _, damaged := range damagedBodies {
		body, err := decodeBody(damaged)
		require.Error(t, err, "%q", damaged)
		require.True(t, bytes.HasPrefix(expected, body), "%q", body)
	}
}

// idleTimeoutWriter records the longest interval between writes, which a proxy limits.
type idleTimeoutWriter struct {
	http.ResponseWriter
	lastWriteTime time.Time
	maxIdleTime   time.Duration
}

func (w *idleTimeoutWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *idleTimeoutWriter) Write(content []byte) (int, error) {
	w.maxIdleTime, w.lastWriteTime = max(w.maxIdleTime, time.Since(w.lastWriteTime)), time.Now()
	return w.ResponseWriter.Write(content)
}

func TestSlowHandlerOutlastsReadTimeoutOfProxy(t *testing.T) {
	const haproxyReadTimeout = 50 * time.Second
	for _, requestBody := range []string{"", "{}"} {
		synctest.Test(t, func(t *testing.T) {
			response, err := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				proxy := &idleTimeoutWriter{ResponseWriter: writer, lastWriteTime: time.Now()}
				addFraming(func(writer http.ResponseWriter, request *http.Request) {
					time.Sleep(keepAliveInterval * 3 / 2)
					content, err := io.ReadAll(request.Body)
					assert.NoError(t, err)
					time.Sleep(time.Hour)
					writer.Header().Set("Content-Length", fmt.Sprint(len(content)))
					writer.WriteHeader(http.StatusConflict)
					_, _ = writer.Write(content)
				})(proxy, request)
				assert.Less(t, proxy.maxIdleTime, haproxyReadTimeout)
			}).Post(serverURL, "", strings.NewReader(requestBody))
			body, err := readBody(response, err)
			require.NoError(t, err)
			require.Equal(t, []any{http.StatusConflict, requestBody}, []any{response.StatusCode, string(body)})
		})
	}
}

func TestRequestToSuspendedServerFails(t *testing.T) {
	for _, sendsHeaders := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			_, err := readBody(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				if sendsHeaders {
					_ = http.NewResponseController(writer).Flush()
				}
				<-request.Context().Done()
			}).Get(serverURL))
			require.Error(t, err)
			require.Equal(t, silenceTimeout, time.Since(startTime))
		})
	}
}

// The kernel of a paused server accepts connections, and then reads nothing.
func TestHandshakeAndBodyToSuspendedServerFail(t *testing.T) {
	for url, expectedDuration := range map[string]time.Duration{"https://gateway.invalid": connectTimeout, "http://gateway.invalid": silenceTimeout} {
		synctest.Test(t, func(t *testing.T) {
			clientEnd, serverEnd := net.Pipe()
			defer serverEnd.Close()
			dial := func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }
			client, startTime := &http.Client{Transport: NewTransport(&http.Transport{DialContext: dial}), Timeout: time.Hour}, time.Now()
			_, err := readBody(client.Post(url, "", strings.NewReader("body")))
			require.Error(t, err)
			require.Equal(t, expectedDuration, time.Since(startTime))
		})
	}
}

func TestAbortedHTTP10ResponseResetsConnection(t *testing.T) {
	t.Run("plain", func(t *testing.T) { testAbortedHTTP10Response(t, false, "") })
	t.Run("plain with header", func(t *testing.T) { testAbortedHTTP10Response(t, false, "Connection: close\r\n") })
	t.Run("TLS", func(t *testing.T) { testAbortedHTTP10Response(t, true, "Connection: close\r\n") })
}

func testAbortedHTTP10Response(t *testing.T, usesTLS bool, headerLines string) {
	server := httptest.NewUnstartedServer(addFraming(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, "row\n")
		if _ = http.NewResponseController(writer).Flush(); request.URL.Path == "/aborted" {
			panic(http.ErrAbortHandler)
		}
	}))
	server.Listener = NewListener(server.Listener)
	dial := net.Dial
	if usesTLS {
		server.StartTLS()
		dial = (&tls.Dialer{Config: server.Client().Transport.(*http.Transport).TLSClientConfig}).Dial
	} else {
		server.Start()
	}
	defer server.Close()
	for _, path := range []string{"/complete", "/aborted"} {
		connection, err := dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		fmt.Fprintf(connection, "GET %s HTTP/1.0\r\n%s\r\n", path, headerLines)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err == nil {
			require.Equal(t, usesTLS, slices.Contains(response.TransferEncoding, "chunked"))
			_, err = readBody(response, nil)
		}
		require.Equal(t, path == "/aborted", err != nil, "%s: %v", path, err)
		_ = connection.Close() // After a reset, TLS cannot send its alert.
	}
}

// newEchoHandler answers a whole body with that body.
func newEchoHandler(uploads *Uploads) http.HandlerFunc {
	return addFraming(func(writer http.ResponseWriter, request *http.Request) {
		if isComplete, err := uploads.AssembleBody(writer, request, request.Body); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else if isComplete {
			content, _ := io.ReadAll(request.Body)
			_, _ = writer.Write(content)
		}
	})
}

// startBalancer refuses a body over maxBodyBytes, and passes the others through editBody
// to servers in round-robin order.
func startBalancer(t *testing.T, maxBodyBytes int, editBody func([]byte) []byte, servers ...http.HandlerFunc) *http.Client {
	var requestCount atomic.Int64
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		if len(content) > maxBodyBytes {
			http.Error(writer, "<html>", http.StatusRequestEntityTooLarge)
			return
		}
		content = editBody(content)
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(content)), int64(len(content))
		servers[int(requestCount.Add(1))%len(servers)](writer, request)
	})
}

func TestBodyOverLimitOfProxyArrivesWhole(t *testing.T) {
	respondForStoppedServer := func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<html>", http.StatusServiceUnavailable)
	}
	for _, maxBodyBytes := range []int{MaxPartBytes, 100_000} {
		client := startBalancer(t, maxBodyBytes, bytes.Clone, newEchoHandler(NewUploads(4<<20)), respondForStoppedServer, newEchoHandler(NewUploads(4<<20)))
		for _, byteCount := range []int{maxBodyBytes + 1, 3 << 20, 4<<20 - 1} {
			expected := generateBytes(byteCount)
			body, err := readBody(client.Post(serverURL, "", bytes.NewReader(expected)))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, body), "limit %d, body of %d bytes: %.100q", maxBodyBytes, byteCount, body)
		}
	}
}

func TestDamagedBodyIsRefused(t *testing.T) {
	truncateBody := func(content []byte) []byte { return content[:len(content)-1] }
	flipBit := func(content []byte) []byte { return append([]byte{content[0] ^ 1}, content[1:]...) }
	for _, test := range []struct {
		byteCount int
		editBody  func([]byte) []byte
	}{{100, truncateBody}, {2 * MaxPartBytes, truncateBody}, {2 * MaxPartBytes, flipBit}} {
		client := startBalancer(t, MaxPartBytes, test.editBody, newEchoHandler(NewUploads(4<<20)))
		body, err := readBody(client.Post(serverURL, "", bytes.NewReader(generateBytes(test.byteCount))))
		require.NoError(t, err)
		require.Contains(t, string(body), ErrDamagedUpload.Error())
	}
}

func TestAbandonedUploadReleasesItsCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads := NewUploads(MaxPartBytes)
		startUpload := func(uploadID string, length int) error {
			request := httptest.NewRequest(http.MethodPost, serverURL, strings.NewReader("part"))
			request.Header.Set(headerUploadLength, fmt.Sprint(length))
			request.Header.Set(headerUploadPart, fmt.Sprintf(uploadPartFormat, uploadID, 0, 0))
			_, err := uploads.AssembleBody(httptest.NewRecorder(), request, request.Body)
			return err
		}
		require.ErrorIs(t, startUpload("oversized", MaxPartBytes+1), ErrInvalidUpload)
		require.NoError(t, startUpload("first", MaxPartBytes))
		require.ErrorIs(t, startUpload("second", MaxPartBytes), ErrUploadsFull)
		time.Sleep(silenceTimeout + time.Second)
		require.NoError(t, startUpload("second", MaxPartBytes))
	})
}

// runUploadWithInterruption calls interrupt before the server reads the second part of the first upload.
func runUploadWithInterruption(t *testing.T, capacityBytes int64, interrupt func(*http.Client)) (client *http.Client, body []byte, err error) {
	echo := newEchoHandler(NewUploads(capacityBytes))
	var partCount atomic.Int64
	client = startBalancer(t, MaxPartBytes, bytes.Clone, func(writer http.ResponseWriter, request *http.Request) {
		if partCount.Add(1) == 2 {
			interrupt(client)
		}
		echo(writer, request)
	})
	body, err = readBody(client.Post(serverURL, "", bytes.NewReader(generateBytes(3*MaxPartBytes))))
	return client, body, err
}

func TestRetryReplacesAbandonedUpload(t *testing.T) {
	client, _, err := runUploadWithInterruption(t, 4*MaxPartBytes, func(*http.Client) { panic(http.ErrAbortHandler) })
	require.Error(t, err)
	expected := generateBytes(3 * MaxPartBytes)
	body, err := readBody(client.Post(serverURL, "", bytes.NewReader(expected)))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, body), "%.100q", body)
}

func TestUploadDoesNotReplaceConcurrentOneOfSameTransport(t *testing.T) {
	expected := generateBytes(3 * MaxPartBytes)
	_, body, err := runUploadWithInterruption(t, 6*MaxPartBytes, func(client *http.Client) {
		body, err := readBody(client.Post(serverURL, "", bytes.NewReader(expected)))
		assert.NoError(t, err)
		assert.True(t, bytes.Equal(expected, body), "%.100q", body)
	})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, body), "%.100q", body)
}
