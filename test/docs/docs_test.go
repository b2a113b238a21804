// Package docs_test checks that the manual is short, and refers only to things that exist.
package docs_test

import (
	"flag"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

const moduleRoot = "../.."

var linkRoot = flag.String("root", moduleRoot, "`directory` whose Markdown links are checked, such as an extracted release archive")

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`) // A colon marks an absolute URL.
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	testNamePattern    = regexp.MustCompile("`(Test[A-Z]\\w+)`")
	testDeclaration    = regexp.MustCompile(`func (Test\w+)\(`)
)

func TestRelativeLinksResolve(t *testing.T) {
	require.Empty(t, findBrokenLinks(t, os.DirFS(*linkRoot)))
}

func TestMissingFileAndAnchorAreReported(t *testing.T) {
	root := fstest.MapFS{
		"README.md":     {Data: []byte("# P1: `up`\n[a](docs/guide.md) [b](absent.md) [c](https://example.com/) `[d](code)`")},
		"docs/guide.md": {Data: []byte("```\n# comment\n```\n[a](../README.md#p1-up) [b](#comment)")},
	}
	require.Equal(t, []string{"README.md: absent.md", "docs/guide.md: #comment"}, findBrokenLinks(t, root))
}

func TestNamedTestsExist(t *testing.T) {
	isDeclared := make(map[string]bool)
	for _, source := range readFiles(t, os.DirFS(moduleRoot), "_test.go") {
		for _, match := range testDeclaration.FindAllStringSubmatch(source, -1) {
			isDeclared[match[1]] = true
		}
	}
	for name, text := range readFiles(t, os.DirFS(moduleRoot+"/docs"), ".md") {
		for _, match := range testNamePattern.FindAllStringSubmatch(text, -1) {
			require.True(t, isDeclared[match[1]], "docs/%s names %s, which does not exist", name, match[1])
		}
	}
}

// findBrokenLinks returns "FILE: TARGET" for each relative link to a file or heading that root lacks.
func findBrokenLinks(t *testing.T, root fs.FS) []string {
	var brokenLinks []string
	pages := readFiles(t, root, ".md")
	for name, text := range pages {
		pages[name] = codeBlockPattern.ReplaceAllString(text, "")
	}
	for name, text := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(text, ""), -1) {
			target := name
			relativePath, anchor, hasAnchor := strings.Cut(match[1], "#")
			if relativePath != "" {
				target = path.Join(path.Dir(name), relativePath)
			}
			if _, err := fs.Stat(root, target); err != nil || hasAnchor && !hasHeading(pages[target], anchor) {
				brokenLinks = append(brokenLinks, name+": "+match[1])
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks
}

// hasHeading reports whether text has a heading to which GitHub gives the anchor.
func hasHeading(text, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(text, -1), func(match []string) bool {
		return anchor == strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
	})
}

// readFiles returns the contents, by path, of the files whose names end in suffix.
// It skips hidden directories and the output directories of the Makefile.
func readFiles(t *testing.T, root fs.FS, suffix string) map[string]string {
	contents := make(map[string]string)
	require.NoError(t, fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (name == "bin" || name == "dist" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case entry.IsDir() || !strings.HasSuffix(name, suffix):
			return nil
		}
		content, err := fs.ReadFile(root, name)
		contents[name] = string(content)
		return err
	}))
	require.NotEmpty(t, contents, "no file ends in %s", suffix)
	return contents
}
