package docs_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const maxParagraphWordCount = 80

// wordBudgets limits the words, as wc -w counts them, of all pages whose path has one of the prefixes.
var wordBudgets = []struct {
	pathPrefixes []string
	maxWordCount int
}{
	{[]string{"README.md"}, 600},
	{[]string{"docs/"}, 33_000},
	{[]string{"docs/index.md", "docs/install.md", "docs/quick-start.md"}, 700},
	{[]string{"docs/concepts/"}, 2_900},
	{[]string{"docs/guides/"}, 3_800},
	{[]string{"docs/reference/"}, 11_000},
	{[]string{"docs/operations/", "docs/internals/"}, 12_600},
	{[]string{"docs/performance.md"}, 2_000},
}

var (
	// paragraphBoundaryPattern also separates list items and table rows.
	paragraphBoundaryPattern = regexp.MustCompile(`\n\s*\n|\n *(?:[-*|]|\d+\.) `)
	hexadecimalWordPattern   = regexp.MustCompile(`\b(?:[0-9a-f]{7,12}|[0-9a-f]{40})\b`)
	tableRowPattern          = regexp.MustCompile(`(?m)^\|.*$`)
)

// readManual returns the README and every file under docs, by path.
func readManual(t *testing.T) map[string]string {
	readme, err := os.ReadFile(moduleRoot + "/README.md")
	require.NoError(t, err)
	pages := map[string]string{"README.md": string(readme)}
	for name, text := range readFiles(t, os.DirFS(moduleRoot+"/docs"), "") {
		pages["docs/"+name] = text
	}
	return pages
}

func TestManualIsWithinItsWordBudgets(t *testing.T) {
	pages := readManual(t)
	// The known issues have a line for each open bug, however many there are.
	delete(pages, knownIssuesPath)
	for _, budget := range wordBudgets {
		wordCount := 0
		for name, text := range pages {
			if slices.ContainsFunc(budget.pathPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				wordCount += len(strings.Fields(text))
			}
		}
		assert.Positive(t, wordCount, "no page matches %v", budget.pathPrefixes)
		assert.LessOrEqual(t, wordCount, budget.maxWordCount, "words in %v", budget.pathPrefixes)
	}
}

// findLongParagraphs returns the start of each paragraph, list item and table row that has too many words.
func findLongParagraphs(text string) (starts []string) {
	for _, paragraph := range paragraphBoundaryPattern.Split(codeBlockPattern.ReplaceAllString(text, ""), -1) {
		if words := strings.Fields(paragraph); len(words) > maxParagraphWordCount {
			starts = append(starts, strings.Join(words[:5], " "))
		}
	}
	return starts
}

func TestParagraphsAreShort(t *testing.T) {
	longest := strings.Repeat("a ", maxParagraphWordCount)
	require.Empty(t, findLongParagraphs(longest+"\n\n"+longest+"\n- "+longest+"\n```\n"+longest+longest+"```"))
	require.Equal(t, []string{"b a a a a"}, findLongParagraphs("b\n"+longest))

	for name, text := range readManual(t) {
		assert.Empty(t, findLongParagraphs(text), "%s has paragraphs of more than %d words", name, maxParagraphWordCount)
	}
}

func findCommitHashes(text string) []string {
	return slices.DeleteFunc(hexadecimalWordPattern.FindAllString(text, -1), func(word string) bool {
		return !strings.ContainsAny(word, "0123456789") || !strings.ContainsAny(word, "abcdef")
	})
}

func TestOnlyFiguresAndCompatibilityTableNameCommits(t *testing.T) {
	require.Equal(t, []string{"1a2b3c4"}, findCommitHashes("On 1a2b3c4, 1000000 pages were defaced."))

	pages := readManual(t)
	delete(pages, "docs/performance.md")
	pages["docs/internals/format.md"] = tableRowPattern.ReplaceAllString(pages["docs/internals/format.md"], "")
	for name, text := range pages {
		assert.Empty(t, findCommitHashes(text), "%s names commits", name)
	}
}

func TestIndexLinksEveryPage(t *testing.T) {
	pages := readManual(t)
	for name := range pages {
		if path, isInManual := strings.CutPrefix(name, "docs/"); isInManual && path != "index.md" {
			assert.True(t, strings.Contains(pages["docs/index.md"], "]("+path+")"), "docs/index.md has no link to %s", path)
		}
	}
}
