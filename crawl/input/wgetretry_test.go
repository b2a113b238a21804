package input

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The input has the request of wget's first attempt and the tail from its retry, but not the Range request.
func TestWgetResponseIsPairedOnlyWithRequestThatItNames(t *testing.T) {
	firstRequest, tailFile := formatExchangeRecord("GET", "01T00:00:00", ""), formatRotatedWgetFile("\r\n<p>tail")
	otherFetch := strings.Join(formatFetches([]string{"GET/b", "-/b"}), "")
	for _, text := range []string{otherFetch + firstRequest + tailFile, otherFetch + tailFile + firstRequest} {
		require.Equal(t, []string{"live", "request_missing"}, listResponseOutcomes(readAll(t, []byte(text))))
	}
}

func TestEachConcatenatedWgetFileStartsWithoutItsRequest(t *testing.T) {
	tailFile := formatRotatedWgetFile("\r\n<p>tail")
	for _, fileCount := range []int{2, 3} {
		outcomes := listResponseOutcomes(readAll(t, []byte(strings.Repeat(tailFile, fileCount))))
		require.Len(t, outcomes, fileCount)
		for _, outcome := range outcomes {
			require.Equal(t, "request_missing", outcome, "fileCount %d", fileCount)
		}
	}
}
