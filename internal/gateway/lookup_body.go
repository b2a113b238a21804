package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/ingest"
)

const (
	maxLookupBodyBytes = 8 << 20
	lookupBodyExample  = `{"urls":["https://example.com/"],"views":["count"],"limit":10}`
)

// readLookupBody reserves memory as the body arrives, for the copies that it will have:
// as read, escaped, buffered, decoded, normalized, as keys, and in the response.
func (s *queryService) readLookupBody(incoming *request, reader io.Reader) (string, error) {
	const copyCount = 8
	var content strings.Builder
	for {
		chunk, err := io.ReadAll(io.LimitReader(reader, minReservationBytes/copyCount))
		if content.Write(chunk); err != nil || len(chunk) < minReservationBytes/copyCount {
			return content.String(), err
		}
		if err := s.reserveMemory(incoming, minReservationBytes); err != nil {
			return "", err
		}
	}
}

func (s *queryService) decodeLookupBody(ctx context.Context, incoming *request) (body api.LookupRequest, err error) {
	if err := incoming.checkContentEncoding(); err != nil {
		return body, err
	}
	reader := newBodyReader(incoming)
	defer reader.Close()
	defer ingest.CloseOnCancel(ctx, reader)()
	content, err := s.readLookupBody(incoming, http.MaxBytesReader(incoming.writer, reader, maxLookupBodyBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return body, newInvalidRequestError("body exceeds the limit of %d bytes", maxLookupBodyBytes)
	} else if _, isRefused := errors.AsType[*api.Error](err); isRefused {
		return body, err
	} else if err != nil && ctx.Err() != nil {
		return body, fmt.Errorf("read request body: %w", ctx.Err())
	} else if err != nil {
		return body, newInvalidRequestError("read request body: %v", err)
	}
	// The decoder would replace invalid UTF-8 with U+FFFD, and so look up another URL.
	decoder := json.NewDecoder(bytes.NewReader(urlnorm.EscapeLoneSurrogates([]byte(urlnorm.EscapeInvalidUTF8(strings.TrimPrefix(content, "\ufeff"))))))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&body); err != nil {
		return body, newInvalidRequestError("%s; expected a JSON object such as %s", describeJSONError(err), lookupBodyExample)
	}
	if _, err = decoder.Token(); !errors.Is(err, io.EOF) {
		return body, newInvalidRequestError("data follows the JSON object of the body")
	}
	return body, nil
}

// describeJSONError words an error of a json.Decoder without the names of Go types.
func describeJSONError(err error) string {
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
		return fmt.Sprintf("field %s has a %.50s", mismatch.Field, mismatch.Value)
	} else if ok {
		return "body is a JSON " + mismatch.Value
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Sprintf("body is not JSON at byte %d: %v", syntax.Offset, err)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return "body is empty or incomplete"
	}
	return fmt.Sprintf("%.200s", strings.TrimPrefix(err.Error(), "json: "))
}
