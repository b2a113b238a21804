package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeOffLoopbackNeedsTLS(t *testing.T) {
	t.Parallel()
	// A node that starts by mistake stops at once, and exits with another code.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	dataDirectory := filepath.Join(t.TempDir(), "data")
	for _, commandLine := range []string{
		"gateway --listen :0", "gateway --listen [::]:0", "store --listen 0.0.0.0:0", "store --advertise node.invalid:1",
		"coordinator --listen 0.0.0.0:0", "worker --monitor-listen 0.0.0.0:0", "worker --coordinators node.invalid:1",
	} {
		words := strings.Fields(commandLine)
		arguments, expectedDirectory := append(words, "--coordinators", "127.0.0.1:0"), "D/node"
		switch words[0] {
		case "gateway":
			expectedDirectory = "D/gateway"
		case "store", "coordinator":
			arguments = append(arguments, "--data-dir", dataDirectory)
		}
		var stderr strings.Builder
		require.Equal(t, exitUsage, Run(ctx, arguments, nil, io.Discard, &stderr), commandLine)
		for _, expected := range []string{words[1] + " " + words[2] + " is not a loopback address", "cutwater cert --output-dir D", expectedDirectory, "--insecure"} {
			require.Contains(t, stderr.String(), expected)
		}
		require.NoDirExists(t, dataDirectory)
	}
}

func TestGatewayDoesNotStartWithoutItsCredentials(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "cert", "--output-dir", directory).requireExitCode(t, exitSuccess)
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "gateway", "tokens")))
	for _, name := range []string{"", "node", "gateway"} {
		result := runCommand(t, "gateway", "--listen", "127.0.0.1:0", "--coordinators", "127.0.0.1:0", "--tls-dir", filepath.Join(directory, name))
		require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "A gateway needs the directory D/gateway")
	}
}

func TestTokensAreNotPrinted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	result := runCommand(t, "cert", "--output-dir", directory, "--gateway-hosts", "a.example,*.b.example,2001:db8::1").requireExitCode(t, exitSuccess)
	require.Regexp(t, `client/admin.token +created`, result.stdout)
	tokenPath := filepath.Join(directory, "client", "admin.token")
	content, err := os.ReadFile(tokenPath)
	require.NoError(t, err)
	token := strings.TrimSpace(string(content))
	require.NotContains(t, result.stdout+result.stderr, token)

	for value, expected := range map[string]string{token: "--token-file names no existing file", filepath.Join(directory, "ca.pem"): "does not hold a token"} {
		result = runCommand(t, "status", "--endpoint", "127.0.0.1:0", "--token-file", value).requireExitCode(t, exitUsage)
		require.Contains(t, result.stderr, expected)
		require.NotRegexp(t, token+"|BEGIN", result.stderr)
	}
}

func TestCertRefusesHostWithPort(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "tls")
	result := runCommand(t, "cert", "--output-dir", directory, "--gateway-hosts", "a.example:7400").requireExitCode(t, exitUsage)
	require.Contains(t, result.stderr, "without scheme or port")
	require.NoDirExists(t, directory)
}
