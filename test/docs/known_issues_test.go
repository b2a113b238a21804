package docs_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const knownIssuesPath = "docs/known-issues.md"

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
	page, hasPage := readManual(t)[knownIssuesPath]
	require.True(t, hasPage)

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
	listedNames := listMatchedNames(knownIssuePattern, page)
	markedNames := listMatchedNames(knownBugMarkPattern, sources.String())
	require.Subset(t, listedNames, markedNames, "%s lacks a marked bug", knownIssuesPath)
	// A test may pass its name to a function that sets the mark.
	for _, name := range listedNames {
		isMarked := strings.Contains(sources.String(), `"`+name+`"`)
		require.True(t, isMarked, "%s lists %s, which no test marks", knownIssuesPath, name)
	}
}
