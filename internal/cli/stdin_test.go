package cli

import (
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only a file that waits in the poller supports deadlines.
func TestInheritedPipeIsReadThroughPoller(t *testing.T) {
	var descriptors [2]int
	syscall.ForkLock.RLock()
	err := syscall.Pipe(descriptors[:])
	syscall.CloseOnExec(descriptors[0])
	syscall.CloseOnExec(descriptors[1])
	syscall.ForkLock.RUnlock()
	require.NoError(t, err)
	stdin, writer := os.NewFile(uintptr(descriptors[0]), "stdin"), os.NewFile(uintptr(descriptors[1]), "writer")
	defer stdin.Close()
	polled := openPolledInput(stdin).(*os.File)
	defer polled.Close()
	require.NoError(t, polled.SetReadDeadline(time.Time{}))
	require.NoError(t, writer.Close())
	_, err = polled.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
