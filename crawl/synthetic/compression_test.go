package synthetic_test

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/synthetic"
)

// TestTextIsNoMoreCompressibleThanRealCrawl compares compression ratios in the
// layouts that an index stores: sorted keys, and the link list of one page.
func TestTextIsNoMoreCompressibleThanRealCrawl(t *testing.T) {
	t.Parallel()
	realPages := readRealPages(t)
	generator := synthetic.New(1)
	syntheticPages := make([]crawl.Change, 20_000)
	for index := range syntheticPages {
		syntheticPages[index] = generator.GetChange(int64(index))
	}
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	compressors := map[string]func([]byte) []byte{
		"zstd":   func(block []byte) []byte { return encoder.EncodeAll(block, nil) },
		"snappy": func(block []byte) []byte { return snappy.Encode(nil, block) },
	}
	layouts := map[string]func([]crawl.Change) [][]byte{
		"sorted targets": listSortedTargetBlocks,
		"page targets":   func(pages []crawl.Change) [][]byte { return listPageBlocks(pages, getTarget) },
		"page anchors":   func(pages []crawl.Change) [][]byte { return listPageBlocks(pages, getAnchor) },
	}
	for layoutName, listBlocks := range layouts {
		for compressorName, compress := range compressors {
			t.Run(layoutName+" with "+compressorName, func(t *testing.T) {
				realRatio := measureCompression(listBlocks(realPages), compress)
				syntheticRatio := measureCompression(listBlocks(syntheticPages), compress)
				t.Logf("compression ratio: real %.2f, synthetic %.2f", realRatio, syntheticRatio)
				require.LessOrEqual(t, syntheticRatio, realRatio)
			})
		}
	}
}

func readRealPages(t *testing.T) []crawl.Change {
	t.Helper()
	corpusDirectory := os.Getenv("CUTWATER_CORPUS_DIR")
	if corpusDirectory == "" {
		t.Skip("CUTWATER_CORPUS_DIR is not set")
	}
	file, err := os.Open(filepath.Join(corpusDirectory, "heritrix-blackbook.warc.gz"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	var pages []crawl.Change
	require.NoError(t, input.ReadRecords(t.Context(), file, input.Options{}, func(record input.Record) error {
		if record.Change != nil {
			pages = append(pages, *record.Change)
		}
		return nil
	}))
	require.NotEmpty(t, pages)
	return pages
}

func getTarget(link crawl.Link) string { return link.URL }
func getAnchor(link crawl.Link) string { return link.Anchor }

// listPageBlocks returns one block per page, with one field of each link.
func listPageBlocks(pages []crawl.Change, getField func(crawl.Link) string) [][]byte {
	var blocks [][]byte
	for _, page := range pages {
		var block []byte
		for _, link := range page.Links {
			block = append(append(block, getField(link)...), '\n')
		}
		if len(block) > 0 {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// listSortedTargetBlocks returns the distinct targets in order, in 32 KiB blocks.
func listSortedTargetBlocks(pages []crawl.Change) [][]byte {
	targets := map[string]bool{}
	for _, page := range pages {
		for _, link := range page.Links {
			targets[link.URL] = true
		}
	}
	var text []byte
	for _, target := range slices.Sorted(maps.Keys(targets)) {
		text = append(append(text, target...), '\n')
	}
	return slices.Collect(slices.Chunk(text, 32<<10))
}

func measureCompression(blocks [][]byte, compress func([]byte) []byte) float64 {
	var plainBytes, compressedBytes int
	for _, block := range blocks {
		plainBytes += len(block)
		compressedBytes += len(compress(block))
	}
	return computeRatio(plainBytes, compressedBytes)
}
