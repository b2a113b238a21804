package docs_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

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
	page, err := os.ReadFile(moduleRoot + "/docs/reference/known-issues.md")
	require.NoError(t, err)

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
	listedNames := listMatchedNames(knownIssuePattern, string(page))
	require.Subset(t, listedNames, listMatchedNames(knownBugMarkPattern, sources.String()), "known-issues.md lacks a marked bug")
	// A test may pass its name to a function that sets the mark.
	for _, name := range listedNames {
		require.True(t, strings.Contains(sources.String(), `"`+name+`"`), "known-issues.md lists %s, which no test marks", name)
	}
}

func TestReadmeNamesIssuesThatLoseDataOrAnswerWrongly(t *testing.T) {
	pages := readManual(t)
	_, section, hasSection := strings.Cut(pages["docs/reference/known-issues.md"], "\n## Wrong answers and data loss\n")
	require.True(t, hasSection)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, name := range listMatchedNames(knownIssuePattern, section) {
		require.True(t, strings.Contains(pages["README.md"], "`"+name+"`"), "README.md does not name %s", name)
	}
}
