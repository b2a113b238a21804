package linkindex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
)

const benchmarkChangeCount = 50_000

func generateCrawl() []*crawl.Change {
	generator := synthetic.New(1)
	changes := make([]*crawl.Change, benchmarkChangeCount)
	for index := range changes {
		changes[index] = new(generator.GetChange(int64(index)))
	}
	return changes
}

func reportPerChange(b *testing.B, total float64, unit string) {
	b.ReportMetric(total/benchmarkChangeCount, unit+"/change")
}

func BenchmarkNewVersion(b *testing.B) {
	changes := generateCrawl()
	var versions []Version
	for b.Loop() {
		versions = encodeVersions(b, changes...)
	}
	var encodedBytes, linkBytes int
	for index, change := range changes {
		encodedBytes += len(versions[index].value)
		for _, link := range change.Links {
			linkBytes += len(link.URL) + len(link.Anchor)
		}
	}
	reportPerChange(b, float64(b.Elapsed().Nanoseconds())/float64(b.N), "ns")
	reportPerChange(b, float64(encodedBytes), "encoded-B")
	reportPerChange(b, float64(linkBytes), "link-B")
}

// BenchmarkParseAndEncode measures what the gateway does with one line.
func BenchmarkParseAndEncode(b *testing.B) {
	var lines [][]byte
	for _, change := range generateCrawl()[benchmarkChangeCount-5000:] {
		lines = append(lines, jsonl.AppendLine(nil, change))
	}
	var parser jsonl.Parser
	now := time.Now()
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		change, _, err := parser.ParseLine(lines[index%len(lines)], now)
		if err == nil {
			_, err = NewVersion(&change)
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkDiff measures the observer without the transaction's write buffer.
func BenchmarkDiff(b *testing.B) {
	type pageRow struct {
		row             string
		source, indexed client.Cell
	}
	var rows []pageRow
	indexedByRow := map[string]client.Cell{}
	for _, version := range encodeVersions(b, generateCrawl()...) {
		source := client.Cell{Value: version.value, Exists: true}
		rows = append(rows, pageRow{version.row, source, indexedByRow[version.row]})
		indexedByRow[version.row] = source
	}
	domains, err := domain.NewResolver(domain.GetDefaultSuffixList())
	require.NoError(b, err)
	var counter writeCounter
	for b.Loop() {
		for batch := range slices.Chunk(rows, 512) {
			differ := indexer.NewDiffer(&counter, domains)
			for _, page := range batch {
				if err := differ.IndexPage(page.row, page.source, page.indexed); err != nil {
					b.Fatal(err)
				}
			}
			differ.FlushDomainDeltas()
		}
	}
	reportPerChange(b, float64(b.Elapsed().Nanoseconds())/float64(b.N), "ns")
	reportPerChange(b, float64(counter.writeCount)/float64(b.N), "writes")
}
