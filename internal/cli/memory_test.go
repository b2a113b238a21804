package cli

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/memory"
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
