package docs_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/cli"
)

var (
	// commandLinePattern captures the arguments of a call of cutwater in a code block or span.
	commandLinePattern = regexp.MustCompile("(?m)(?:^ *|[`(]|[$|&] )(?:bin/)?cutwater ([a-z][^`|&#)\n]*)")
	flagPattern        = regexp.MustCompile(` --([a-z-]+)`)
	endpointPattern    = regexp.MustCompile(`/v1(?:/[a-z-]+)+`)
)

// findUnknownArguments returns each command and flag in text that the binary lacks.
func findUnknownArguments(text string) (unknown []string) {
	root := cli.NewRootCommand()
	root.InitDefaultCompletionCmd()
	for _, match := range commandLinePattern.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", ""), -1) {
		arguments := strings.Fields(match[1])
		command, _, err := root.Find(arguments)
		if err != nil {
			unknown = append(unknown, arguments[0])
			continue
		}
		command.InitDefaultHelpFlag()
		for _, flag := range flagPattern.FindAllStringSubmatch(match[1], -1) {
			if command.Flags().Lookup(flag[1]) == nil {
				unknown = append(unknown, command.Name()+flag[0])
			}
		}
	}
	return unknown
}

func TestExamplesUseExistingCommandsAndFlags(t *testing.T) {
	require.Equal(t, []string{"crawl", "create --limit"}, findUnknownArguments("Run `cutwater crawl`.\n$ cutwater wait --json | cutwater feed create a \\\n --limit 1"))

	for name, text := range readManual(t) {
		assert.Empty(t, findUnknownArguments(text), "%s has unknown commands or flags", name)
	}
}

func TestNamedEndpointsExist(t *testing.T) {
	document, err := os.ReadFile(moduleRoot + "/internal/gateway/openapi.yaml")
	require.NoError(t, err)
	for name, text := range readManual(t) {
		for _, path := range endpointPattern.FindAllString(text, -1) {
			assert.True(t, strings.Contains(string(document), "\n  "+path+":"), "%s names %s, which openapi.yaml lacks", name, path)
		}
	}
}
