package cli

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcksCountTheLeadingRecordsThatAreCommittedOrRejected(t *testing.T) {
	t.Parallel()
	gateway, lines := startIndex(t), formatPageLines(3, backupTarget)
	type heldRequest struct{ released, served chan struct{} }
	requests := make(chan heldRequest)
	proxy := gateway.interceptRequests(t, "/v1/ingest", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		held := heldRequest{make(chan struct{}), make(chan struct{})}
		defer close(held.served)
		requests <- held
		<-held.released
		forward.ServeHTTP(response, request)
	})
	stdin, input := io.Pipe()
	output, stdout := io.Pipe()
	exitCode, acks := make(chan int, 1), bufio.NewScanner(output)
	go func() {
		exitCode <- Run(t.Context(), []string{"ingest", "-", "--print-acks", "--endpoint", proxy.endpoint}, stdin, stdout, io.Discard)
		_ = stdout.Close()
	}()
	sendLine := func(line string) heldRequest {
		_, err := fmt.Fprintln(input, strings.TrimSpace(line))
		require.NoError(t, err)
		return <-requests
	}
	requireAck := func(expected string) {
		t.Helper()
		require.True(t, acks.Scan())
		require.Equal(t, expected, acks.Text())
	}
	first, second := sendLine(lines[0]), sendLine(lines[1])
	close(second.released)
	<-second.served
	close(first.released)
	requireAck("1")
	requireAck("2")
	close(sendLine(`{"url":1}`).released)
	requireAck("3")
	require.NoError(t, input.Close())
	require.False(t, acks.Scan())
	require.Equal(t, exitFailure, <-exitCode)
	runCommand(t, "ingest", "file", "--print-acks").requireExitCode(t, exitUsage)
}
