package warc

import (
	"bytes"
	"strings"
)

// maxHeaderBytes bounds a WARC header and an HTTP header.
const maxHeaderBytes = 256 << 10

type field struct{ name, value string }

// header holds the fields of a WARC record or an HTTP response, in order.
type header []field

// parseHeader ignores lines that are not fields. Crawls contain many, and
// net/textproto would refuse the whole header for one.
func parseHeader(text string) header {
	var fields header
	// A folded value is a slice of text, so that many folds cost linear time.
	valueStart, lineEnd := -1, 0
	for line := range strings.Lines(text) {
		lineStart := lineEnd
		lineEnd += len(line)
		if line[0] != ' ' && line[0] != '\t' {
			valueStart = -1
			if name, _, hasColon := strings.Cut(line, ":"); hasColon {
				valueStart = lineStart + len(name) + 1
				fields = append(fields, field{name: strings.TrimSpace(name)})
			}
		}
		if valueStart >= 0 {
			fields[len(fields)-1].value = text[valueStart:lineEnd]
		}
	}
	for index := range fields {
		value := strings.TrimSpace(fields[index].value)
		if strings.Contains(value, "\n") {
			value = strings.Join(strings.Fields(value), " ")
		}
		fields[index].value = value
	}
	return fields
}

// getValue returns the first value of the field name, or "".
func (h header) getValue(name string) string {
	for _, entry := range h {
		if strings.EqualFold(entry.name, name) {
			return entry.value
		}
	}
	return ""
}

func (h header) listValues(name string) []string {
	var values []string
	for _, entry := range h {
		if strings.EqualFold(entry.name, name) {
			values = append(values, entry.value)
		}
	}
	return values
}

func isBlankLine(line []byte) bool { return len(bytes.TrimSpace(line)) == 0 }

// getMediaType returns contentType in lower case and without parameters.
func getMediaType(contentType string) string {
	if end := strings.IndexAny(contentType, ";, "); end >= 0 {
		contentType = contentType[:end]
	}
	return strings.ToLower(contentType)
}
