package placement

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cutwater/cutwater/crawl/synthetic"
)

// The keys are those of sampledChangeCount changes, late in the stream, where sites have their final skew.
const (
	sampledChangeCount = 30_000
	firstSampledChange = 100_000_000
)

// rowWeight is the load and the bytes that the sampled changes give one row.
type rowWeight struct{ load, bytes float64 }

// getSiteKey approximates the link index's key of url, up to a few bytes of the path.
func getSiteKey(url string) string {
	_, afterScheme, _ := strings.Cut(url, "://")
	host, path, _ := strings.Cut(afterScheme, "/")
	labels := strings.Split(host, ".")
	slices.Reverse(labels)
	return strings.Join(labels, ".") + "/" + path[:min(len(path), 8)]
}

// sampleCrawlTables returns the rows of the five tables of tableWeights, in key order.
var sampleCrawlTables = sync.OnceValue(func() (sorted [len(tableWeights{})][]rowWeight) {
	var tables [len(sorted)]map[string]rowWeight
	for table := range tables {
		tables[table] = map[string]rowWeight{}
	}
	addRow := func(table int, key string, load, bytes float64) {
		tables[table][key] = rowWeight{tables[table][key].load + load, tables[table][key].bytes + bytes}
	}
	generator := synthetic.New(1)
	for index := range int64(sampledChangeCount) {
		change := generator.GetChange(firstSampledChange + index)
		source, linkCount := getSiteKey(change.URL), float64(len(change.Links))
		host, _, _ := strings.Cut(source, "/")
		addRow(0, fmt.Sprint(index%4096), 1, 1)
		addRow(1, fmt.Sprint(index%4096), 1, 1)
		addRow(2, host, 1, 1)
		addRow(4, source, 50+linkCount/8, 10+linkCount)
		changedFraction := float64(generator.CountLinkChanges(firstSampledChange+index)) / max(linkCount, 1)
		for _, link := range change.Links {
			addRow(3, getSiteKey(link.URL), changedFraction, 1)
		}
	}
	for table, weights := range tables {
		for _, key := range slices.Sorted(maps.Keys(weights)) {
			sorted[table] = append(sorted[table], weights[key])
		}
	}
	return sorted
})

// newCrawlWorkload has the key distribution of the synthetic crawl, in about rowsPerTable rows for each table.
// The rows of different tables cost up to 30% more or less than their load says.
func newCrawlWorkload(rowsPerTable int) *workload {
	w := &workload{tableCosts: tableWeights{0.7, 0.7, 1.3, 0.8, 1.2}}
	for table, weights := range sampleCrawlTables() {
		w.popularities = append(w.popularities, make([]float64, rowsPerTable)...)
		w.sizes = append(w.sizes, make([]float64, rowsPerTable)...)
		for rank, weight := range weights {
			index := table*rowsPerTable + rank*rowsPerTable/len(weights)
			w.popularities[index] += weight.load
			w.sizes[index] += weight.bytes
		}
		for range rowsPerTable {
			w.rows = append(w.rows, binary.BigEndian.AppendUint32(fmt.Appendf(nil, "t%d:", table), uint32(len(w.rows))))
		}
	}
	w.loadSums, w.byteSums = make([]float64, len(w.rows)+1), make([]float64, len(w.rows)+1)
	return w
}
