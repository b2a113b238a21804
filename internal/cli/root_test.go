package cli

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/tokentest"
)

func TestUsageErrorsExitWithCode2(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for commandLine, expectedMessage := range map[string]string{
		"":                             "no command given",
		"ingset":                       "Did you mean this?\n  ingest",
		"--verbose":                    "unknown flag: --verbose",
		"help ingset":                  `unknown command "ingset"`,
		"completion tcsh":              "tcsh",
		"count":                        "missing argument URL",
		"count a b":                    "expected one argument URL, got 2",
		"count a --snapshot yesterday": "--snapshot",
		"count a --snapshot " + tokentest.NewToken(1, 5).String() + " --fresh": "fresh",
		"count a --snapshot 1":               "convert-checkpoint",
		"convert-checkpoint 1":               "index-id",
		"watch --since-time 1":               "RFC 3339",
		"count a --endpoint ftp://localhost": "not an http or https URL",
		"inlinks a --limit -1":               "expected an integer from 0",
		"ingest":                             "missing argument FILE",
		"wait --timeout soon":                "expected a duration",
		"wait --timeout -1s":                 "expected a duration",
		"status now":                         `unexpected argument "now"`,
		"export":                             "output-dir",
		"export --output-dir=":               "expected a path",
		"drain":                              "missing argument STORE",
		"demo --duration 1s":                 "--duration 1s is less than 3s",
		"up":                                 "data-dir",
		"up --data-dir D --stores 0":         "expected an integer from 1",
		"up --data-dir D --memory 64MiB":     "a store needs at least 512 MiB",
		"gateway --memory 512MiB":            "a gateway needs at least 1.0 GiB",
		"up --data-dir D --memory much":      "expected a positive size",
		"up --data-dir D --replicas 5":       "replica count 5 is not between 1 and the store count 3",
		"up --data-dir D --base-port 65535":  "ports 65535 to 65550",
		"worker":                             "--coordinators or CUTWATER_COORDINATORS is required",
		"worker --coordinators localhost":    "expected host:port",
		"worker --log-level loud":            "expected debug, info, warn or error",

		"worker --coordinators 127.0.0.1:1 --monitor-listen :6060":                    "not a loopback address",
		"store --data-dir D --coordinators 127.0.0.1:1 --listen 0.0.0.0:1 --insecure": "set --advertise",
		"coordinator --data-dir D --coordinators 127.0.0.1:1 --listen 127.0.0.1:2":    "does not include this node's address",
	} {
		t.Run(commandLine, func(t *testing.T) {
			arguments := strings.Fields(commandLine)
			for index := range arguments {
				if arguments[index] == "D" {
					arguments[index] = directory
				}
			}
			result := runCommand(t, arguments...).requireExitCode(t, exitUsage)
			require.Empty(t, result.stdout)
			require.Contains(t, result.stderr, expectedMessage)
			require.Contains(t, result.stderr, "--help' for usage")
		})
	}
}

func TestHelpVersionAndCompletionPrintToStdout(t *testing.T) {
	t.Parallel()
	for commandLine, expected := range map[string]string{
		"--help":          "declare-lost",
		"help ingest":     "Exit code 0 means",
		"up --help":       "--base-port",
		"version":         "cutwater ",
		"version --json":  `"go_version":"go1.`,
		"completion bash": "__start_cutwater",
		"completion zsh":  "#compdef cutwater",
	} {
		result := runCommand(t, strings.Fields(commandLine)...).requireExitCode(t, exitSuccess)
		require.Contains(t, result.stdout, expected)
		require.Empty(t, result.stderr)
	}
}

func TestUnreachableGatewayFailsWithAdvice(t *testing.T) {
	t.Parallel()
	address := findFreeAddress(t)
	for _, arguments := range [][]string{{"ingest", "-"}, {"wait"}, {"count", "https://a.example/"}, {"verify"}, {"status"}} {
		result := runCommand(t, append(arguments, "--endpoint", address, "--connect-timeout", "0")...).requireExitCode(t, exitFailure)
		require.Empty(t, result.stdout)
		require.Contains(t, result.stderr, "no gateway is reachable at http://"+address)
		require.Contains(t, result.stderr, "cutwater up --data-dir")
	}
}

func TestEndpointComesFromFlagThenEnvironment(t *testing.T) {
	otherServer := httptest.NewServer(http.NotFoundHandler())
	defer otherServer.Close()
	t.Setenv(endpointVariable, otherServer.URL)
	require.Contains(t, runCommand(t, "status").requireExitCode(t, exitFailure).stderr, otherServer.URL+" is not a usable Cutwater gateway")

	address := findFreeAddress(t)
	require.Contains(t, runCommand(t, "status", "--endpoint", address, "--connect-timeout", "0").stderr, address)
}

func TestReferenceNamesEveryCommandAndFlag(t *testing.T) {
	t.Parallel()
	reference, err := os.ReadFile("../../docs/reference/commands.md")
	require.NoError(t, err)
	for _, command := range NewRootCommand().Commands() {
		if command.Hidden {
			continue
		}
		require.True(t, strings.Contains(string(reference), "\n## "+command.Name()+"\n"), "command %s", command.Name())
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			require.True(t, flag.Hidden || strings.Contains(string(reference), "`--"+flag.Name), "flag --%s of %s", flag.Name, command.Name())
		})
	}
}
