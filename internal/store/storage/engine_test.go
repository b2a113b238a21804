package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
)

func TestEngineGetsLessThanHalfOfSmallBudget(t *testing.T) {
	t.Parallel()
	for budget, expectedBytes := range map[memory.Budget]int64{0: 2 << 30, memory.MinStoreBudget: 160 << 20, 1 << 30: 512 << 20} {
		require.Equal(t, expectedBytes, GetDefaultMemoryBytes(budget), "budget %s", budget)
	}
}
