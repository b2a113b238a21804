package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

func TestLargeLivePageDoesNotWaitForLargeBulkPages(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, clustertest.Start(t, clustertest.Options{}), defaultIngestLimits)
	// No worker runs, so two pages of a crawler trap fill a window for good.
	_, err := gateway.IngestWithPriority(t.Context(), []byte(formatTrapPage(0)+formatTrapPage(1)), api.PriorityBulk)
	require.NoError(t, err)
	require.EqualValues(t, 1, gateway.ingestLines(formatTrapPage(2)).Committed)
}

// formatTrapPage returns a line of 45 KB whose links expand to 16 MB.
func formatTrapPage(pageIndex int) string {
	links := make([]string, 4000)
	for index := range links {
		links[index] = fmt.Sprintf(`"?d=%d"`, index)
	}
	return formatLine(fmt.Sprintf("http://trap.example/%01980d", pageIndex), 1, `"links":[`+strings.Join(links, ",")+"]")
}
