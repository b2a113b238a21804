package input

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const postRecord = "WARC/1.1\r\nWARC-Type: request\r\nWARC-Date: 2027-01-01T00:00:00Z\r\n" +
	"WARC-Target-URI: https://example.com/0\r\nContent-Length: 7\r\n\r\nPOST /0\r\n\r\n"

func TestResponseWaitsForItsRequestWhileReaderBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		outcomes := make(chan string, 8)
		go func() {
			reader.CloseWithError(ReadRecords(t.Context(), reader, testOptions, func(record Record) error {
				outcomes <- getOutcome(record)
				return nil
			}))
		}()
		for _, step := range []struct {
			record   string
			delay    time.Duration
			expected []string
		}{
			{formatWARCRecord(0), firstRequestTimeout / 2, nil},
			{postRecord, 0, []string{"non_get", "request"}},
			{formatWARCRecord(0), requestTimeout / 2, nil},
			{postRecord, 0, []string{"non_get", "request"}},
			{formatWARCRecord(0), requestTimeout, []string{"live"}},
		} {
			_, err := io.WriteString(writer, step.record)
			require.NoError(t, err)
			time.Sleep(step.delay)
			synctest.Wait()
			require.Len(t, outcomes, len(step.expected))
			for _, expected := range step.expected {
				require.Equal(t, expected, <-outcomes)
			}
		}
		require.NoError(t, writer.Close())
	})
}

func TestSkippedRequestStillAppliesToItsResponse(t *testing.T) {
	options := testOptions
	options.SkipCount = 1
	var outcomes []string
	require.NoError(t, ReadRecords(t.Context(), strings.NewReader(postRecord+formatWARCRecord(0)), options, func(record Record) error {
		outcomes = append(outcomes, getOutcome(record))
		return nil
	}))
	require.Equal(t, []string{"non_get"}, outcomes)
}
