// Checklayers fails if a package imports one that is above it in the package table of
// internal/README.md. Run it from the module's root directory.
//
// A package without a row belongs to the row of its nearest parent directory. The packages
// of one row may import each other. Test code is exempt.
package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	modulePrefix = "github.com/cutwater/cutwater/"
	tablePath    = "internal/README.md"
)

var (
	exemptDirectories = []string{"clustertest", "test", "tools"}
	codeSpanPattern   = regexp.MustCompile("`([^`]+)`")
)

func main() {
	log.SetFlags(0)
	document, err := os.ReadFile(tablePath)
	if err != nil {
		log.Fatal(err)
	}
	imports, err := listImports()
	if err != nil {
		log.Fatalf("go list: %v", err)
	}
	if violations := findViolations(parseLayers(string(document)), imports); len(violations) > 0 {
		log.Fatalf("the code differs from the package table of %s:\n%s", tablePath, strings.Join(violations, "\n"))
	}
}

// layers maps a package's directory to the index of its row, from the top.
type layers map[string]int

func parseLayers(document string) layers {
	_, section, _ := strings.Cut(document, "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	result := layers{}
	for rowIndex, row := range strings.Split(section, "\n|")[1:] {
		firstCell, _, _ := strings.Cut(row, "|")
		for _, match := range codeSpanPattern.FindAllStringSubmatch(firstCell, -1) {
			result[match[1]] = rowIndex
		}
	}
	return result
}

func (l layers) findRow(directory string) (rowIndex int, isFound bool) {
	for ; directory != "." && !isFound; directory = path.Dir(directory) {
		rowIndex, isFound = l[directory]
	}
	return rowIndex, isFound
}

// listImports returns, by directory, each package's imports from this module.
func listImports() (map[string][]string, error) {
	command := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...")
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, err
	}
	imports := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		var directories []string
		for _, importPath := range strings.Fields(line) {
			if directory, isInModule := strings.CutPrefix(importPath, modulePrefix); isInModule {
				directories = append(directories, directory)
			}
		}
		imports[directories[0]] = directories[1:]
	}
	return imports, nil
}

func findViolations(table layers, imports map[string][]string) (violations []string) {
	hasPackage := map[string]bool{}
	for importer, importedDirectories := range imports {
		for directory := importer; directory != "."; directory = path.Dir(directory) {
			hasPackage[directory] = true
		}
		if topDirectory, _, _ := strings.Cut(importer, "/"); slices.Contains(exemptDirectories, topDirectory) {
			continue
		}
		importerRow, hasRow := table.findRow(importer)
		if !hasRow {
			violations = append(violations, importer+" has no row")
			continue
		}
		for _, imported := range importedDirectories {
			if importedRow, hasRow := table.findRow(imported); !hasRow || importedRow < importerRow {
				violations = append(violations, fmt.Sprintf("%s imports %s, which is not below it", importer, imported))
			}
		}
	}
	for directory := range table {
		if !hasPackage[directory] {
			violations = append(violations, directory+" has a row, but no package")
		}
	}
	slices.Sort(violations)
	return violations
}
