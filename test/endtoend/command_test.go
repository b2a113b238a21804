//go:build unix

package endtoend

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/environment"
)

const (
	moduleRoot = "../.."
	// conditionTimeout only ends a test that would hang.
	conditionTimeout = 3 * time.Minute
	pollInterval     = 20 * time.Millisecond
)

var binaryDirectory string

func TestMain(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "cutwater-endtoend-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	environment.ClearClientVariables()
	m.Run()
}

var buildBinary = sync.OnceValues(func() (string, error) {
	// The test cache tracks the files that a test inspects, not those that its child
	// processes read. Without this walk, a result would outlive a change to the binary.
	err := filepath.WalkDir(moduleRoot, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != moduleRoot && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case strings.HasSuffix(path, ".go") || entry.Name() == "go.mod":
			_, err = os.Stat(path)
		}
		return err
	})
	if err != nil {
		return "", err
	}
	binary := filepath.Join(binaryDirectory, "cutwater")
	// With the profile, every dependency would be compiled a second time.
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-pgo=off", "-o", binary, moduleRoot+"/cmd/cutwater").CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return binary, nil
})

// newCommand returns a cutwater command that gets SIGTERM when ctx ends.
func newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	binary, err := buildBinary()
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = conditionTimeout
	if err != nil {
		command.Err = err
	}
	return command
}

// runCommand returns the stdout of a cutwater command. Its error includes stderr.
func runCommand(ctx context.Context, stdin io.Reader, arguments ...string) (string, error) {
	var stdout, stderr strings.Builder
	command := newCommand(ctx, arguments...)
	command.Stdin, command.Stdout, command.Stderr = stdin, &stdout, &stderr
	if err := command.Run(); err != nil {
		return stdout.String(), fmt.Errorf("cutwater %s: %w\nstdout:\n%s\nstderr:\n%s", strings.Join(arguments, " "), err, &stdout, &stderr)
	}
	return stdout.String(), nil
}

// pipeGeneratedChanges passes the stdout of "cutwater generate" to consume.
func pipeGeneratedChanges(t *testing.T, seed uint64, changeCount int64, consume func(changes io.Reader)) {
	t.Helper()
	command := newCommand(t.Context(), "generate", "--seed", fmt.Sprint(seed), "--changes", fmt.Sprint(changeCount))
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	consume(stdout)
	require.NoError(t, command.Wait())
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// waitUntil polls condition on the test's goroutine, so condition may fail the test.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	ticker, deadline := time.NewTicker(pollInterval), time.Now().Add(conditionTimeout)
	defer ticker.Stop()
	for !condition() {
		require.True(t, (<-ticker.C).Before(deadline), "timed out after %s waiting until %s", conditionTimeout, description)
	}
}
