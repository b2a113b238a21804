package warc

import (
	"bytes"
	"strings"

	"github.com/cutwater/cutwater/crawl/urlnorm"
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

// setValue replaces each value of the field name.
func (h header) setValue(name, value string) {
	for index := range h {
		if strings.EqualFold(h[index].name, name) {
			h[index].value = value
		}
	}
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

// getURI returns the first value of the field name as trimURI does.
func (h header) getURI(name string) string { return trimURI(h.getValue(name)) }

// trimURI removes the angle brackets that WARC 1.0's grammar asks for and only some
// writers add.
func trimURI(uri string) string {
	if strings.HasPrefix(uri, "<") && strings.HasSuffix(uri, ">") {
		uri = uri[1 : len(uri)-1]
	}
	return urlnorm.EscapeInvalidUTF8(uri)
}

// selectFields returns the fields that have one of names.
func (h header) selectFields(names ...string) header {
	var selected header
	for _, name := range names {
		for _, value := range h.listValues(name) {
			selected = append(selected, field{name, value})
		}
	}
	return selected
}

// appendTo appends the fields and a blank line in their shortest form, so that a parsed
// header stays within maxHeaderBytes.
func (h header) appendTo(buffer []byte) []byte {
	for _, entry := range h {
		buffer = append(buffer, entry.name+":"+entry.value+"\n"...)
	}
	return append(buffer, '\n')
}
