package cli

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/scheduler"
)

func TestJobProgressHasPhaseRateAndRemainingTime(t *testing.T) {
	for expected, progress := range map[string]scheduler.Progress{
		"planning": {Phase: "planning"},
		"hiding links: 99%, 12,000 rows at 3,000/s": {
			Phase: "hiding links", Fraction: 0.999, Count: 12_000, Rate: 3000, Unit: "rows",
		},
		"copying: 25%, 1.0 GiB at 2.0 MiB/s, 25m0s left": {
			Phase: "copying", Fraction: 0.25, Count: 1 << 30, Rate: 2 << 20, Unit: "bytes", RemainingMilliseconds: 1_500_000,
		},
	} {
		require.Equal(t, expected, formatJobProgress(progress))
	}
}

func TestStatusShowsExportUntilItEnds(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	isListed := func() bool { return strings.Contains(gateway.runCommand(t, "status").stdout, "export, copying: ") }
	hold := func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		assert.Eventually(t, isListed, conditionTimeout, pollInterval)
		forward.ServeHTTP(response, request)
	}
	gateway.interceptRequests(t, "/v1/export/pages", hold).requireSuccess(t, "export", "--output-dir", t.TempDir())
	require.Eventually(t, func() bool { return !isListed() }, conditionTimeout, pollInterval)
}
