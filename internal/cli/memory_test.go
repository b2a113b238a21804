package cli

import (
	"log/slog"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/internal/process/memory"
)

func TestDefaultBudgetFitsTheAvailableMemory(t *testing.T) {
	var output strings.Builder
	logger := slog.New(slog.NewTextHandler(&output, nil))
	require.Equal(t, memory.DefaultBudget, getDefaultBudget("store", 64<<30, logger))
	require.EqualValues(t, 768<<20, getDefaultBudget("store", 1<<30, logger))
	require.Empty(t, output.String())
	require.EqualValues(t, 768<<20, getDefaultBudget("gateway", 1<<30, logger))
	require.Contains(t, output.String(), `level=WARN msg="the machine or cgroup has too little memory for large pages" budget="768 MiB" minimum="1.0 GiB"`)
}

// The overshoot of the soft limit depends on the timing of the collector, so this test checks the
// limit that the runtime gets.
func TestWorkerMemoryLimitLeavesSlackForCommitOfLargestPage(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	// A change writes each old and each new link twice. Its commit allocates those writes in
	// the buffer, its encoding and the requests.
	const commitBytes = 3 * 4 * crawl.MaxLinkBytesPerPage
	for _, budget := range []memory.Budget{minBudgets["worker"], 768 << 20, 1 << 30, memory.DefaultBudget} {
		limitRuntimeMemory("worker", budget, 0)
		require.LessOrEqual(t, debug.SetMemoryLimit(-1)+executableBytes+commitBytes, budget.GetBytes(), "budget %s", budget)
	}
}
