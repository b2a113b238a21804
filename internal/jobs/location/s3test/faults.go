package s3test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync"
)

// ForwardRequest is the Interceptor without a fault.
func ForwardRequest(response http.ResponseWriter, request *http.Request, forward http.Handler) {
	forward.ServeHTTP(response, request)
}

// RefuseRequest returns an Interceptor that sends an S3 error.
func RefuseRequest(statusCode int, errorCode string) Interceptor {
	return func(response http.ResponseWriter, request *http.Request, _ http.Handler) {
		_, _ = io.Copy(io.Discard, request.Body)
		response.WriteHeader(statusCode)
		_, _ = fmt.Fprintf(response, "<Error><Code>%s</Code><Message>Injected fault.</Message></Error>", errorCode)
	}
}

// CutRequest closes both connections after half of the request's body.
func CutRequest(_ http.ResponseWriter, request *http.Request, forward http.Handler) {
	request.Body = io.NopCloser(io.LimitReader(request.Body, request.ContentLength/2))
	forward.ServeHTTP(httptest.NewRecorder(), request)
	panic(http.ErrAbortHandler)
}

// CutResponse closes the connection after half of the response's body, or before an empty response.
func CutResponse(response http.ResponseWriter, request *http.Request, forward http.Handler) {
	recorder := httptest.NewRecorder()
	if forward.ServeHTTP(recorder, request); recorder.Body.Len() > 0 {
		maps.Copy(response.Header(), recorder.Header())
		response.WriteHeader(recorder.Code)
		_, _ = response.Write(recorder.Body.Bytes()[:recorder.Body.Len()/2])
		_ = http.NewResponseController(response).Flush()
	}
	panic(http.ErrAbortHandler)
}

// AbandonRequest sends status 200 and no result, as S3 does if it fails after the status line.
func AbandonRequest(response http.ResponseWriter, request *http.Request, forward http.Handler) {
	if request.Method == http.MethodDelete || (request.Method == http.MethodGet && !request.URL.Query().Has("list-type")) {
		forward.ServeHTTP(response, request)
		return
	}
	_, _ = io.Copy(io.Discard, request.Body)
	_, _ = io.WriteString(response, xml.Header+"  ")
}

// CutAfterHeader closes the connection between the header and the body of the response.
func CutAfterHeader(response http.ResponseWriter, request *http.Request, forward http.Handler) {
	recorder := httptest.NewRecorder()
	forward.ServeHTTP(recorder, request)
	maps.Copy(response.Header(), recorder.Header())
	response.WriteHeader(recorder.Code)
	_ = http.NewResponseController(response).Flush()
	panic(http.ErrAbortHandler)
}

// CorruptUpload flips a bit in the body of a PUT.
func CorruptUpload(response http.ResponseWriter, request *http.Request, forward http.Handler) {
	body, _ := io.ReadAll(request.Body)
	if request.Method == http.MethodPut && len(body) > 0 {
		body[len(body)/2] ^= 1
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	forward.ServeHTTP(response, request)
}

// FailFirstAttempts returns an Interceptor that applies fault once to each method and URL.
func FailFirstAttempts(fault Interceptor) Interceptor {
	var failedRequests sync.Map
	return func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if _, hasFailed := failedRequests.LoadOrStore(request.Method+request.URL.String(), true); hasFailed {
			forward.ServeHTTP(response, request)
		} else {
			fault(response, request, forward)
		}
	}
}
