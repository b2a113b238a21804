//go:build unix

package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/bench"
)

// runInTemporaryDirectory runs a command that starts its own cluster, and fails
// unless it removes its temporary files.
func runInTemporaryDirectory(t *testing.T, arguments ...string) string {
	t.Helper()
	temporaryDirectory := t.TempDir()
	var stderr strings.Builder
	command := newCommand(t.Context(), arguments...)
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+temporaryDirectory), &stderr
	stdout, err := command.Output()
	require.NoError(t, err, "stdout:\n%s\nstderr:\n%s", stdout, &stderr)
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return string(stdout)
}

func TestDemoPasses(t *testing.T) {
	t.Parallel()
	require.Contains(t, runInTemporaryDirectory(t, "demo"), "https://")
}

func TestBenchPassesAndEndsWithHeadline(t *testing.T) {
	t.Parallel()
	outputFile := filepath.Join(t.TempDir(), "result.json")
	stdout := runInTemporaryDirectory(t, "bench", "--preload", "600", "--rate", "100", "--query-rate", "50", "--duration", "3s", "--gc-retention", "3s", "--output", outputFile)
	text, err := os.ReadFile(outputFile)
	require.NoError(t, err)
	report := decodeJSON[bench.Report](t, string(text))
	require.True(t, report.Passed)
	require.Len(t, report.Checks, 4)
	require.EqualValues(t, 600, report.Metrics["preloaded_pages"])
	require.EqualValues(t, 300, report.Metrics["changes"]+report.Metrics["overtaken_changes"]+report.Metrics["unsent_changes"])
	require.Positive(t, report.Metrics["freshness_samples"])
	require.True(t, strings.HasSuffix(stdout, "\n"+report.Headline+"\n"), stdout)
}

func TestGeneratePartsFormOneStream(t *testing.T) {
	t.Parallel()
	var expected strings.Builder
	indexes := make([]int64, 1000)
	for index := range indexes {
		indexes[index] = int64(index)
	}
	require.NoError(t, writeChanges(&expected, synthetic.New(9), indexes))
	head, err := runCommand(t.Context(), nil, "generate", "--seed", "9", "--changes", "333")
	require.NoError(t, err)
	tail, err := runCommand(t.Context(), nil, "generate", "--seed", "9", "--start", "333", "--changes", "667")
	require.NoError(t, err)
	require.True(t, expected.String() == head+tail, "the two parts differ from the first 1,000 changes")
}
