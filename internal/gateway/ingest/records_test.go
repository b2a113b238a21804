package ingest

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

func newParsingHandler() *Handler {
	return &Handler{limits: DefaultLimits, parserSlots: newParserSlots()}
}

func TestSequentialAndParallelParsingYieldTheSameRecords(t *testing.T) {
	const linePrefix = `{"url":"https://a.example/","fetched_at":"2020-01-01T00:00:00Z",`
	anyLine := rapid.SampledFrom([]string{
		"", " \r", "{", "text", "\xEF\xBB\xBF" + linePrefix + `"deleted":true}`, linePrefix + `"html":"<a href=x>y</a>"}`,
		linePrefix + `"links":["b","a","mailto:a"]}`, linePrefix + `"links":[{"url":"c","anchor":"` + strings.Repeat("a", 300<<10) + `"}]}`,
	})
	rapid.Check(t, func(t *rapid.T) {
		content := strings.Join(rapid.SliceOfN(anyLine, 2, 6).Draw(t, "lines"), "\n")
		listRecords := func(contentLength int) (records []string) {
			request := Request{Body: io.NopCloser(strings.NewReader(content)), ContentLength: int64(contentLength)}
			require.NoError(t, newParsingHandler().readRecords(t.Context(), request, func(record input.Record) error {
				description := fmt.Append(nil, record.Position, record.Err, record.LinkStats)
				if record.Change != nil {
					description = jsonl.AppendLine(description, record.Change)
				}
				records = append(records, string(description))
				return nil
			}))
			return records
		}
		require.Equal(t, listRecords(-1), listRecords(len(content)))
	})
}

func TestCancellationInterruptsSequentialParsing(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	body, writer := io.Pipe()
	go func() { _, _ = io.WriteString(writer, "{}\n") }()
	err := newParsingHandler().readRecords(ctx, Request{Body: body, ContentLength: 100}, func(input.Record) error {
		cancel()
		return nil
	})
	require.ErrorIs(t, err, io.ErrClosedPipe)
}
