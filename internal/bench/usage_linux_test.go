package bench

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSocketUsageCountsOnlyGivenProcesses(t *testing.T) {
	if _, err := readSocketUsage(nil); err != nil {
		t.Skipf("this kernel does not list sockets: %v", err)
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp4", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()
	message := make([]byte, 500)
	for range 3 {
		_, err = sender.Write(message)
		require.NoError(t, err)
		_, err = io.ReadFull(receiver, message)
		require.NoError(t, err)
	}

	sockets, err := readSocketUsage([]int{os.Getpid()})
	require.NoError(t, err)
	usageByPort := map[int]socketUsage{}
	for _, usage := range sockets {
		usageByPort[int(usage.localPort)] = usage
	}
	sent, received := usageByPort[sender.LocalAddr().(*net.TCPAddr).Port], usageByPort[listener.Addr().(*net.TCPAddr).Port]
	require.Equal(t, []int64{1500, 3, 0, 1500}, []int64{sent.sentBytes, sent.sentSegments, received.sentBytes, received.receivedBytes})

	sockets, err = readSocketUsage(nil)
	require.NoError(t, err)
	require.Empty(t, sockets)
}

func TestProcessUsageAgreesWithGetrusage(t *testing.T) {
	readCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	// User and system time are each rounded down to a 10 ms tick.
	const roundingError = 20 * time.Millisecond
	before := readCPUTime()
	for before < 10*roundingError {
		before = readCPUTime()
	}
	usage, err := readProcessUsage(os.Getpid())
	if os.IsNotExist(err) {
		t.Skipf("this kernel has no I/O accounting: %v", err)
	}
	require.NoError(t, err)
	require.GreaterOrEqual(t, usage.cpuTime, before-roundingError)
	require.LessOrEqual(t, usage.cpuTime, readCPUTime())
	require.Positive(t, usage.residentBytes)
}
