package reference

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// maxListedDifferences bounds FileComparison.Differences.
const maxListedDifferences = 20

// Difference is a row that is missing from an export, extra, repeated or wrong.
type Difference struct {
	Key string
	// Expected is empty for an extra or repeated row, and Actual for a missing one.
	Expected, Actual string
}

// FileComparison is the result of comparing one export file.
type FileComparison struct {
	FileName                          string
	ExpectedRowCount, DifferenceCount int
	// Differences lists up to 20 of the differing rows.
	Differences []Difference
}

// Comparison has one element per export file.
type Comparison []FileComparison

// FormatDifferences names the differing rows, or returns "" if the export is right.
func (c Comparison) FormatDifferences() string {
	var text strings.Builder
	for _, file := range c {
		if file.DifferenceCount > 0 {
			fmt.Fprintf(&text, "%s: %d rows differ, of %d expected\n", file.FileName, file.DifferenceCount, file.ExpectedRowCount)
		}
		for _, difference := range file.Differences {
			fmt.Fprintf(&text, "  %s\n    expected: %.1000s\n    actual:   %.1000s\n", difference.Key, difference.Expected, difference.Actual)
		}
	}
	return text.String()
}

// CompareExport compares the five files in exportDirectory with the recomputed
// rows. It ignores unknown fields and the order of rows, of links and of rel
// values. The error reports a file that is missing or does not parse.
func (x *Index) CompareExport(exportDirectory string) (Comparison, error) {
	return compareFiles(exportDirectory, []exportFile{
		{"pages.jsonl", x.listPages, func() row { return &pageLine{} }},
		{"inlinks.jsonl", x.listInlinks, func() row { return &inlinkRow{} }},
		{"inlink_counts.jsonl", x.listInlinkCounts, func() row { return &countRow{} }},
		{"clusters.jsonl", x.listClusters, func() row { return &clusterRow{} }},
		{"domains.jsonl", x.listDomains, func() row { return &domainRow{} }},
	})
}

func compareFiles(exportDirectory string, files []exportFile) (Comparison, error) {
	comparison := make(Comparison, len(files))
	var group errgroup.Group
	for index, file := range files {
		group.Go(func() (err error) {
			if comparison[index], err = file.compareRows(exportDirectory); err != nil {
				return fmt.Errorf("%s: %w", file.name, err)
			}
			return nil
		})
	}
	return comparison, group.Wait()
}

type exportFile struct {
	name         string
	listExpected func(yield func(row))
	newRow       func() row
}

func (f exportFile) compareRows(exportDirectory string) (FileComparison, error) {
	input, err := os.Open(filepath.Join(exportDirectory, f.name))
	if err != nil {
		return FileComparison{}, err
	}
	defer input.Close()

	unmatchedRows := map[string]row{}
	f.listExpected(func(expected row) { unmatchedRows[expected.formatKey()] = expected })
	result := FileComparison{FileName: f.name, ExpectedRowCount: len(unmatchedRows)}
	var mutex sync.Mutex
	addDifference := func(difference Difference) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.DifferenceCount++; len(result.Differences) < maxListedDifferences {
			result.Differences = append(result.Differences, difference)
		}
	}
	err = forEachLine(input, func(line []byte) error {
		actual := f.newRow()
		if err := json.Unmarshal(line, actual); err != nil {
			return err
		}
		if domain, isDomain := actual.(*domainRow); isDomain && domain.hasOnlyReferrers() {
			return nil
		}
		difference := Difference{Key: actual.formatKey(), Actual: actual.formatValue()}
		mutex.Lock()
		expected := unmatchedRows[difference.Key]
		delete(unmatchedRows, difference.Key)
		mutex.Unlock()
		if expected != nil {
			difference.Expected = expected.formatValue()
		}
		if difference.Expected != difference.Actual {
			addDifference(difference)
		}
		return nil
	})
	for _, key := range slices.Sorted(maps.Keys(unmatchedRows)) {
		addDifference(Difference{Key: key, Expected: unmatchedRows[key].formatValue()})
	}
	return result, err
}
