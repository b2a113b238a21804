package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/segmentio/asm/utf8"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/export"
	"github.com/cutwater/cutwater/linkindex"
)

const maxPooledResponseBytes = 1 << 20

var responseBufferPool = sync.Pool{New: func() any { return new([]byte) }}

func writeJSON(writer http.ResponseWriter, statusCode int, value any) {
	buffer, _ := responseBufferPool.Get().(*[]byte)
	defer responseBufferPool.Put(buffer)
	body, err := appendResponse((*buffer)[:0], value)
	if err != nil {
		writeError(writer, newError(api.CodeInternal, "encode response: %v", err))
		return
	}
	if body = append(body, '\n'); cap(body) <= maxPooledResponseBytes {
		*buffer = body
	}
	writer.Header()["Content-Type"] = []string{"application/json"}
	writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	writer.WriteHeader(statusCode)
	// This fails only if the connection is closed, and then nobody can be told.
	_, _ = writeWithIdleTimeout(writer, body)
}

// writeWithIdleTimeout fails once the client has not read writePartBytes in idleTimeout.
func writeWithIdleTimeout(writer http.ResponseWriter, content []byte) (writtenCount int, _ error) {
	const writePartBytes = 64 << 10
	for {
		if err := http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(idleTimeout)); err != nil && !errors.Is(err, http.ErrNotSupported) {
			return writtenCount, err
		}
		byteCount, err := writer.Write(content[writtenCount:min(writtenCount+writePartBytes, len(content))])
		if writtenCount += byteCount; err != nil || writtenCount == len(content) {
			return writtenCount, err
		}
	}
}

// appendResponse encodes the long lists of frequent queries without reflection.
func appendResponse(body []byte, value any) ([]byte, error) {
	switch response := value.(type) {
	case api.InlinksResponse:
		return appendListResponse(body, &response, `"inlinks":[`, &response.Inlinks, appendInlink)
	case api.TopResponse[linkindex.Features]:
		return appendListResponse(body, &response, `"results":[`, &response.Results, appendLinkFeatures)
	}
	encoded, err := json.Marshal(value)
	if len(encoded) > maxPooledResponseBytes {
		return encoded, err
	}
	return append(body, encoded...), err
}

// appendListResponse appends response, of which list is the field that starts with fieldStart. No
// JSON string contains fieldStart, since its quotes would be escaped.
func appendListResponse[Item any](body []byte, response any, fieldStart string, list *[]Item, appendItem func([]byte, *Item) []byte) ([]byte, error) {
	items := *list
	*list = []Item{}
	envelope, err := json.Marshal(response)
	head, tail, _ := bytes.Cut(envelope, []byte(fieldStart))
	body = append(append(body, head...), fieldStart...)
	for index := range items {
		if index > 0 {
			body = append(body, ',')
		}
		body = appendItem(body, &items[index])
	}
	if body = append(body, tail...); !utf8.Valid(body) {
		body = bytes.ToValidUTF8(body, []byte("\uFFFD"))
	}
	return body, err
}

func appendInlink(body []byte, link *api.Inlink) []byte {
	body = export.AppendStringField(body, `{"source":`, link.Source)
	body = append(export.AppendStringField(body, `,"anchor":`, link.Anchor), `,"rel":[`...)
	separator := ""
	for _, name := range link.Rel {
		body, separator = export.AppendStringField(body, separator, name), ","
	}
	if body = append(body, ']'); link.Via != "" {
		body = export.AppendStringField(body, `,"via":`, link.Via)
	}
	return append(body, '}')
}

// appendLinkFeatures appends features in the form of api.LinkFeatures.
func appendLinkFeatures(body []byte, features *linkindex.Features) []byte {
	return bytes.TrimSuffix(export.AppendFeaturesLine(body, *features), []byte("\n"))
}
