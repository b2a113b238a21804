package memory

import (
	"cmp"
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"
)

// Budget bounds the resident memory of a process, in bytes. Zero means DefaultBudget.
type Budget int64

const (
	// DefaultBudget is the budget for which the limits of all roles are tuned.
	DefaultBudget Budget = 4 << 30
	// MinStoreBudget is the least --memory of a store.
	MinStoreBudget Budget = 512 << 20
)

// GetBytes returns the size of the budget.
func (b Budget) GetBytes() int64 { return int64(cmp.Or(b, DefaultBudget)) }

// Scale reduces a limit that suits DefaultBudget in proportion to a smaller budget,
// but not below 1. A larger budget leaves it unchanged.
func (b Budget) Scale(defaultLimit int64) int64 {
	return max(int64(float64(defaultLimit)*min(float64(b.GetBytes())/float64(DefaultBudget), 1)), 1)
}

func (b Budget) String() string { return humanize.IBytes(uint64(b.GetBytes())) }

// ReadAvailable returns the memory of the machine, or the limit of the process's cgroup
// if that is lower.
func ReadAvailable() Budget {
	available := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromSystem, memlimit.FromCgroup} {
		// An error means that there is no limit, or no cgroup.
		if limit, err := readLimit(); err == nil {
			available = min(available, limit)
		}
	}
	return Budget(available)
}
