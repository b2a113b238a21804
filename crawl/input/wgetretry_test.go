package input

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/warc"
)

// The input has the request of wget's first attempt and the tail from its retry, but not the Range request.
func TestWgetResponseIsPairedOnlyWithRequestThatItNames(t *testing.T) {
	firstRequest, tailFile := formatExchangeRecord("GET", "01T00:00:00", ""), formatRotatedWgetFile(wgetVersion, "\r\n<p>tail")
	t.Run("concatenated files", func(t *testing.T) {
		otherFetch := strings.Join(formatFetches([]string{"GET/b", "-/b"}), "")
		for _, text := range []string{otherFetch + firstRequest + tailFile, otherFetch + tailFile + firstRequest} {
			require.Equal(t, []string{"live", "request_missing"}, listResponseOutcomes(readAll(t, []byte(text))))
		}
	})
	t.Run("separate files", func(t *testing.T) {
		listLastIndexKeys := func(text string) (keys []string) {
			require.NoError(t, ScanWARC(t.Context(), strings.NewReader(text), false, func(record *warc.Record) error {
				if exchange := warc.DescribeExchange(record); exchange != nil {
					keys = exchange.ListIndexKeys()
				}
				return nil
			}))
			require.NotEmpty(t, keys)
			return keys
		}
		tailKeys := listLastIndexKeys(tailFile)
		for _, key := range listLastIndexKeys(firstRequest) {
			require.NotContains(t, tailKeys, key)
		}
		namedRequest := formatExchangeRecord("GET", "01T00:00:00", "WARC-Record-ID: <urn:absent>\r\n")
		require.Contains(t, listLastIndexKeys(namedRequest), tailKeys[0])
	})
}

func TestEachConcatenatedWgetFileStartsWithoutItsRequest(t *testing.T) {
	tailFile := formatRotatedWgetFile(wgetVersion, "\r\n<p>tail")
	for _, fileCount := range []int{2, 3} {
		outcomes := listResponseOutcomes(readAll(t, []byte(strings.Repeat(tailFile, fileCount))))
		require.Len(t, outcomes, fileCount)
		for _, outcome := range outcomes {
			require.Equal(t, "request_missing", outcome, "fileCount %d", fileCount)
		}
	}
}
