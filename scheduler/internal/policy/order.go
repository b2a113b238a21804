// Package policy has the decisions of the scheduler: which task is next, who runs it, when it is
// repeated, and how long the rest will take. It has no I/O, goroutine or clock.
package policy

import (
	"math"
	"math/big"
)

// GetTaskIndex returns the task at position in the order of execution, which is a permutation of
// taskCount tasks. Neighboring tasks are usually in one shard, so close positions get distant tasks.
func GetTaskIndex(position, taskCount int) int {
	// The multiples of the golden ratio are the most evenly spread. A stride visits every task
	// only if it is coprime to taskCount.
	stride := int64(float64(taskCount) / math.Phi)
	for new(big.Int).GCD(nil, nil, big.NewInt(stride), big.NewInt(int64(taskCount))).Int64() != 1 {
		stride++
	}
	return int(int64(position) * stride % int64(taskCount))
}
