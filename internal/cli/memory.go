package cli

import (
	"fmt"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/cutwater/cutwater/internal/memory"
)

// executableBytes is the resident memory that the Go runtime does not count: the
// mapped pages of the binary.
const executableBytes = 32 << 20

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

// limitRuntimeMemory makes Go's collector keep the process within budget, unless
// GOMEMLIMIT is set. The runtime counts ballast, which is never resident. Its limit is
// soft, so a tenth of the budget is left for what is allocated during a collection.
func limitRuntimeMemory(budget memory.Budget, ballast []byte) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(budget.GetBytes()/10*9 - executableBytes + int64(len(ballast)))
	}
}
