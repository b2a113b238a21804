//go:build unix

package endtoend

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shellBlockPattern = regexp.MustCompile("(?s)```(sh|console)\n(.*?)```")

// TestQuickStartPrintsWhatItShows runs each shell block of the page. In a console block,
// the lines after a command, if there are any, are its output.
func TestQuickStartPrintsWhatItShows(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile(filepath.Join(moduleRoot, "docs", "quick-start.md"))
	require.NoError(t, err)
	binaryPath, err := buildBinary()
	require.NoError(t, err)
	c := startCluster(t)
	runScript := func(script string) string {
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Env = append(os.Environ(), "CUTWATER_ENDPOINT="+c.endpoint, "PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"))
		command.Stderr = t.Output()
		stdout, err := command.Output()
		require.NoError(t, err, script)
		return string(stdout)
	}

	outputCount := 0
	// The blocks are indented as parts of a list.
	for _, block := range shellBlockPattern.FindAllStringSubmatch(strings.ReplaceAll(string(page), "\n   ", "\n"), -1) {
		switch language, text := block[1], block[2]; {
		case strings.HasPrefix(text, "cutwater up "), strings.HasPrefix(text, "curl "):
			// The cluster runs already, and the tests need no program but Go.
		case language == "sh":
			runScript(text)
		default:
			for _, step := range strings.Split("\n"+text, "\n$ ")[1:] {
				script, expectedOutput, _ := strings.Cut(step, "\n")
				if output := runScript(script); expectedOutput != "" {
					require.Equal(t, strings.Fields(expectedOutput), strings.Fields(output), script)
					outputCount++
				}
			}
		}
	}
	require.Positive(t, outputCount)
}
