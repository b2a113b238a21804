package docs_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// knownIssuesHeading starts the last section of the README.
const knownIssuesHeading = "\n## Known issues\n"

var (
	knownBugMarkPattern = regexp.MustCompile(`(?m)^\s*(?:knownbug\.ExpectFailure\(t, |@unittest\.expectedFailure  # Known bug )"([^"]+)"`)
	knownIssuePattern   = regexp.MustCompile("(?m)^\\| `([^`]+)` \\|")
)

func listMatchedNames(pattern *regexp.Regexp, text string) (names []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestKnownIssuesAreTheBugsMarkedInTests(t *testing.T) {
	_, section, hasSection := strings.Cut(readManual(t)["README.md"], knownIssuesHeading)
	require.True(t, hasSection)

	var sources strings.Builder
	for _, source := range readFiles(t, os.DirFS(moduleRoot), "_test.go") {
		if strings.Contains(source, "test/knownbug\"") {
			sources.WriteString(source)
		}
	}
	for _, source := range readFiles(t, os.DirFS(moduleRoot), ".py") {
		if strings.Contains(source, "@unittest.expectedFailure") {
			sources.WriteString(source)
		}
	}
	listedNames := listMatchedNames(knownIssuePattern, section)
	require.Subset(t, listedNames, listMatchedNames(knownBugMarkPattern, sources.String()), "README.md lacks a marked bug")
	// A test may pass its name to a function that sets the mark.
	for _, name := range listedNames {
		require.True(t, strings.Contains(sources.String(), `"`+name+`"`), "README.md lists %s, which no test marks", name)
	}
}
