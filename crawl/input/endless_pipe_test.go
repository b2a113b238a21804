package input

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/warc"
)

func TestOpenPipeHoldsResponseWithoutLinkedRequestUntilItEnds(t *testing.T) {
	records := formatDatedFetches(t, "GET/a -/a GET/b@600 -/b@600 GET/c@1200 -/c@1200")
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		var responseCount atomic.Int64
		result := make(chan error, 1)
		go func() {
			result <- ReadRecords(t.Context(), reader, testOptions, func(record Record) error {
				if record.SkipReason != warc.SkipRequest {
					responseCount.Add(1)
				}
				return nil
			})
		}()
		for _, record := range records {
			_, err := io.WriteString(writer, record)
			require.NoError(t, err)
		}
		time.Sleep(time.Hour)
		countWhileOpen := responseCount.Load()
		require.NoError(t, writer.Close())
		require.NoError(t, <-result)
		require.EqualValues(t, 3, responseCount.Load())
		require.Zero(t, countWhileOpen)
	})
}

// The stream of the test above can continue with this request, so an earlier delivery would commit a wrong page.
func TestLateRequestChangesOutcomeOfFirstResponse(t *testing.T) {
	const prefix = "GET/a -/a GET/b@600 -/b@600 GET/c@1200 -/c@1200"
	for description, expected := range map[string]string{prefix: "live", prefix + " POST/a": "request_ambiguous"} {
		require.Equal(t, expected, listResponseOutcomes(readWithPauses(t, formatDatedFetches(t, description)...))[0], description)
	}
}
