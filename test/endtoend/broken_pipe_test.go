//go:build unix

package endtoend

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/launcher"
)

// The node logs its start and its stop, and stops because its stdin is empty.
func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	logReader, logWriter, err := os.Pipe()
	require.NoError(t, err)
	defer logWriter.Close()
	require.NoError(t, logReader.Close())
	port, err := launcher.FindFreeBasePort(launcher.Config{})
	require.NoError(t, err)
	command := newCommand(t.Context(), "coordinator", "--data-dir", t.TempDir(), "--listen", fmt.Sprint("127.0.0.1:", port), "--exit-on-stdin-close")
	command.Stderr, command.Env = logWriter, append(command.Environ(), "RUNTIME_DIRECTORY="+t.TempDir())
	require.NoError(t, command.Run())
}
