package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// parseCommandLine applies the checks of Run, and runs no command.
func parseCommandLine(t *testing.T, commandLine string) error {
	root := NewRootCommand()
	command, arguments, err := root.Find(strings.Fields(commandLine))
	require.NoError(t, err)
	if err := command.ParseFlags(arguments); err != nil {
		return err
	}
	return root.PersistentPreRunE(command, command.Flags().Args())
}

func TestEveryPathArgumentRejectsRemoteLocations(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{
		"backup --output-dir=", "export --output-dir=", "cert --output-dir=", "restore --input-dir=",
		"up --data-dir=", "store --data-dir=", "coordinator --data-dir=", "bench --data-dir=", "bench --output=",
		"ingest a.jsonl --checkpoint=", "verify --checkpoint=", "ingest a.jsonl ",
		"worker --tls-dir=", "status --ca-file=", "status --token-file=",
	} {
		if strings.HasSuffix(prefix, "put-dir=") && !strings.HasPrefix(prefix, "cert") || prefix == "ingest a.jsonl " {
			require.NoError(t, parseCommandLine(t, prefix+"s3://bucket/x"), prefix)
		} else {
			require.ErrorContains(t, parseCommandLine(t, prefix+"s3://bucket/x"), "locations are not supported", prefix)
		}
		for _, path := range []string{"s3a://b/x", "GS://b", "s3:/b/x", "file:///x", "git+ssh://h/x", "user@host:/x"} {
			require.ErrorContains(t, parseCommandLine(t, prefix+path), "locations are not supported", prefix+path)
		}
		for _, path := range []string{"./s3://b/x", "/mnt/s3://b", "backup-10:30/x", "./-", "a~/b"} {
			require.NoError(t, parseCommandLine(t, prefix+path), prefix+path)
		}
	}
}

func TestBackupToRemoteLocationWritesNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	result := startGateway(t).runCommand(t, "backup", "--output-dir", "gs://b/x").requireExitCode(t, exitUsage)
	require.Contains(t, result.stderr, `--output-dir: "gs://" locations are not supported`)
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestArgumentsThatWouldBeMisreadAreRejected(t *testing.T) {
	t.Parallel()
	for commandLine, expectedMessage := range map[string]string{
		"backup --output-dir=~/backup":             "has not expanded",
		"export --output-dir --json":               "not a flag",
		"export --output-dir -":                    "standard stream",
		"watch --domain a.com --domain b.com":      `already "a.com"`,
		"restore --input-dir a --input-dir b":      `already "a"`,
		"backup prune --input-dir a --input-dir b": `already "a"`,
		"block --token-file= https://a.com/":       "--token-file: the value is empty",
		"count --snapshot 0 https://a.com/":        "--snapshot: the value is empty or zero",
		"count --index-id 0 https://a.com/":        "--index-id: the value is empty or zero",
		"export --files=":                          "--files: the value is empty",
		"store --failure-domain=":                  "--failure-domain: the value is empty",
		"expire --endpoint=":                       "--endpoint: the value is empty",
		"ingest a.jsonl --checkpoint=":             "--checkpoint: the value is empty",
		"watch --views=":                           "--views: the value is empty",
		"up --gc-retention 0":                      "--gc-retention: the value is empty or zero",
		"store --log-retention-bytes 1,5GiB":       "expected a positive size",
		"store --memory 1,5GiB":                    "expected a positive size",
	} {
		require.ErrorContains(t, parseCommandLine(t, commandLine), expectedMessage, commandLine)
	}
	for _, commandLine := range []string{"ingest -", "gateway --tls-dir=", "bench --output=", "store --name a --name b", "inlinks a --cursor=", "gateway --shutdown-delay 0"} {
		require.NoError(t, parseCommandLine(t, commandLine), commandLine)
	}
}

func TestZeroPaddedNumbersAreDecimal(t *testing.T) {
	t.Parallel()
	expected := runCommand(t, "generate", "--seed", "10", "--start", "20", "--changes", "10").requireExitCode(t, exitSuccess)
	require.Equal(t, expected.stdout, runCommand(t, "generate", "--seed", "010", "--start", "020", "--changes", "010").stdout)
}

func TestDomainArgumentWithPunctuationMustBeURL(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{"domain ", "referrers ", "top urls --domain=", "export --domain=", "watch --domain=", "inlinks u --source-domain="} {
		require.ErrorContains(t, parseCommandLine(t, prefix+"a.com,b.com"), `pass "http://a.com,b.com/"`, prefix)
		require.NoError(t, parseCommandLine(t, prefix+"http://a.com,b.com/"), prefix)
		require.NoError(t, parseCommandLine(t, prefix+"a.com"), prefix)
	}
	require.NoError(t, parseCommandLine(t, "block --domain a.com"))
}
