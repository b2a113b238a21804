package cli

import (
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/process/memory"
)

// executableBytes is the resident memory that the Go runtime does not count: the
// mapped pages of the binary.
const executableBytes = 32 << 20

// minHugePageBudget leaves room for the free parts of huge pages, which stay resident.
const minHugePageBudget memory.Budget = 1 << 30

// usualHeapBytes covers the heap of a coordinator, a gateway or a worker, except with large pages.
const usualHeapBytes = 512 << 20

// From minRelaxedCollectorBudget on, a store has the memory to collect half as often.
const minRelaxedCollectorBudget memory.Budget = 2 << 30

// minBudgets has the least --memory of each role. A gateway needs its minimum to parse
// one record of the largest size, and a worker to index one such page.
var minBudgets = map[string]memory.Budget{
	"coordinator": 128 << 20, "store": memory.MinStoreBudget, "worker": 512 << 20, "gateway": 1 << 30,
}

// addMemoryFlag adds --memory for nodes of role.
func addMemoryFlag(command *cobra.Command, target *memory.Budget, role, usage string) {
	command.Flags().Var(parsedValue[memory.Budget]{target, "size", func(text string) (memory.Budget, error) {
		byteCount, err := parseSize(text)
		if err == nil && memory.Budget(byteCount) < minBudgets[role] {
			err = fmt.Errorf("a %s needs at least %s", role, minBudgets[role])
		}
		return memory.Budget(byteCount), err
	}}, "memory", usage)
}

// getDefaultBudget leaves a quarter of the available memory to the page cache and to
// socket buffers, which a cgroup counts too.
func getDefaultBudget(role string, available memory.Budget, logger *slog.Logger) memory.Budget {
	budget := min(memory.DefaultBudget, available/4*3)
	if budget < minBudgets[role] {
		logger.Warn("the machine or cgroup has too little memory for large pages", "budget", budget.String(), "minimum", minBudgets[role].String())
	}
	return budget
}

// getHugePageBytes returns how much of the heap of a role should have transparent huge pages.
func getHugePageBytes(role string, budget memory.Budget) int {
	switch {
	case role == "store" && budget >= minHugePageBudget:
		return int(budget.GetBytes() / 2)
	case budget >= minBudgets[role]+minHugePageBudget:
		return usualHeapBytes
	default:
		return 0
	}
}

// tuneCollector sets the pace of Go's collector for a role, unless GOGC does. The
// result must stay reachable. It is a strings.Builder because Grow does not clear its
// memory. make does whenever a part has been used before, and it is then all resident.
func tuneCollector(role string, budget memory.Budget) (ballast *strings.Builder) {
	ballast = new(strings.Builder)
	switch {
	case os.Getenv("GOGC") != "":
	case role == "coordinator":
		ballast.Grow(32 << 20)
	case role == "store":
		// Most of a store's heap is cache without pointers, which is cheap to mark.
		// Until the cache has filled, 30% of it would be a collection every few
		// megabytes, so untouched memory adds at least 77 MiB to that distance.
		if budget >= minRelaxedCollectorBudget {
			debug.SetGCPercent(60)
		} else {
			debug.SetGCPercent(30)
		}
		ballast.Grow(256 << 20)
	default:
		// Gateways, workers and clients allocate far more than they keep. Untouched memory
		// that counts as live spaces their collections out by at least its size.
		ballast.Grow(128 << 20)
	}
	return ballast
}

// workerSlackBytes covers the allocations that a transaction of one of the largest pages makes
// during one collection: its write buffer, the encoding of that, and the requests.
const workerSlackBytes = 3 * client.MaxTransactionBytes / 2

// limitRuntimeMemory makes Go's collector keep the process within budget, unless
// GOMEMLIMIT is set. The runtime counts the ballast, which is never resident. Its limit is
// soft, so 15% of the budget is left for what is allocated during a collection. A worker
// leaves at least workerSlackBytes.
func limitRuntimeMemory(role string, budget memory.Budget, ballastBytes int) {
	limit := budget.GetBytes() / 100 * 85
	if role == "worker" && budget >= minBudgets[role] {
		limit = min(limit, budget.GetBytes()-workerSlackBytes)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit - executableBytes + int64(ballastBytes))
	}
}

// limitIngestMemory makes Go's collector work harder once records of many MiB are in
// memory, unless GOMEMLIMIT is set. The limit includes the ballast of tuneCollector.
func limitIngestMemory(requestCount int) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(512<<20 + int64(max(requestCount-defaultIngestConcurrency, 0))*2<<20)
	}
}
