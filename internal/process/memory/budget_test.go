package memory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/process/memory"
)

func TestScaleOnlyReducesALimit(t *testing.T) {
	for budget, expected := range map[memory.Budget]int64{0: 64, 1 << 20: 1, 1 << 30: 16, 4 << 30: 64, 1 << 40: 64} {
		require.Equal(t, expected, budget.Scale(64), "budget %s", budget)
	}
}
