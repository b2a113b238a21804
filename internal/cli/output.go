package cli

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/cutwater/cutwater/client"
)

// isTerminalControl reports whether character can move the cursor, start an escape
// sequence or reorder the text around it. All such characters are below U+10000.
func isTerminalControl(character rune) bool {
	return unicode.IsControl(character) || character > unicode.MaxASCII && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// escapeText returns text with terminal controls and invalid UTF-8 written as Go
// escapes. The result has no tab and no line break.
func escapeText(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, isTerminalControl) {
		return text
	}
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if isTerminalControl(character) || character == utf8.RuneError && size == 1 {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

// encodeJSON returns value as compact JSON. Unlike json.Marshal, it escapes every
// terminal control and leaves the "&" of URLs alone.
func encodeJSON(value any) ([]byte, error) {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return nil, err
	}
	return appendEscapedJSON(make([]byte, 0, buffer.Len()), bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))), nil
}

// countPlainBytes returns the length of the prefix of text that is printable ASCII.
func countPlainBytes(text []byte) (length int) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; length+8 <= len(text); length += 8 {
		if word := binary.LittleEndian.Uint64(text[length:]); (word|(word+ones)|(word-' '*ones))&highBits != 0 {
			break
		}
	}
	for length < len(text) && ' ' <= text[length] && text[length] <= '~' {
		length++
	}
	return length
}

// appendEscapedJSON appends compact JSON, with the terminal controls in its strings escaped.
func appendEscapedJSON(encoded, compact []byte) []byte {
	plainLength := countPlainBytes(compact)
	encoded = append(encoded, compact[:plainLength]...)
	for _, character := range string(compact[plainLength:]) {
		if isTerminalControl(character) {
			encoded = fmt.Appendf(encoded, `\u%04x`, character)
		} else {
			encoded = utf8.AppendRune(encoded, character)
		}
	}
	return encoded
}

func writeJSONLine(output io.Writer, value any) error {
	encoded, err := encodeJSON(value)
	if err == nil {
		_, err = output.Write(append(encoded, '\n'))
	}
	return err
}

// writeResult writes result as JSON if isJSON is set, and otherwise the rows that addRows adds.
func writeResult(output io.Writer, isJSON bool, result any, addRows func(table)) error {
	if isJSON {
		return writeJSONLine(output, result)
	}
	rows := newTable(output)
	addRows(rows)
	return rows.flush()
}

// formatRow returns cells as one line of escaped, tab-separated values.
func formatRow(cells ...any) string {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = escapeText(fmt.Sprint(cell))
	}
	return strings.Join(texts, "\t") + "\n"
}

// table prints rows of escaped cells in aligned columns. A row without cells is a
// blank line, after which the columns are aligned anew.
type table struct {
	output  *bufio.Writer
	columns *tabwriter.Writer
}

func newTable(output io.Writer) table {
	buffered := bufio.NewWriter(output)
	return table{output: buffered, columns: tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)}
}

func (t table) addRow(cells ...any) {
	fmt.Fprint(t.columns, strings.TrimRight(formatRow(cells...), "\t\n"), "\n")
}

// flush prints the rows and returns the first error of the output.
func (t table) flush() error {
	_ = t.columns.Flush() // t.output repeats the error.
	return t.output.Flush()
}

// truncateText returns text cut to at most maxLength characters, which must be positive.
func truncateText(text string, maxLength int) string {
	if characters := []rune(text); len(characters) > maxLength {
		return string(characters[:maxLength-1]) + "…"
	}
	return text
}

// formatCount returns "1 page" or "1,200 pages".
func formatCount[Count int | int64](count Count, singular string) string {
	if count == 1 {
		return "1 " + singular
	}
	return humanize.Comma(int64(count)) + " " + singular + "s"
}

// formatDuration returns duration as "85 ms", "2.4 s" or "3m20s".
func formatDuration(duration time.Duration) string {
	switch {
	case duration < time.Second:
		return fmt.Sprintf("%d ms", duration.Milliseconds())
	case duration < time.Minute:
		return fmt.Sprintf("%.1f s", duration.Seconds())
	}
	return duration.Round(time.Second).String()
}

func formatTimestamp(timestamp client.Timestamp) string { return formatWithTime(timestamp, timestamp) }

func formatWithTime(position fmt.Stringer, timestamp client.Timestamp) string {
	return fmt.Sprintf("%s (%s)", position, timestamp.Time().UTC().Format(time.RFC3339))
}
