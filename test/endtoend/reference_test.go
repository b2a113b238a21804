//go:build unix

package endtoend

import (
	"bufio"
	"flag"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/synthetic"
)

var (
	changeCountFlag = flag.Int64("changes", 10_000, "number of changes in the comparisons with the reference")
	seedFlag        = flag.Uint64("seed", 1, "seed of the synthetic crawl")
)

// ingestResult is the part of the output of "ingest --json" that the tests read.
type ingestResult struct {
	Committed int64 `json:"committed"`
	Rejected  int64 `json:"rejected"`
}

func TestGeneratedCrawlEqualsReference(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	pipeGeneratedChanges(t, *seedFlag, *changeCountFlag, func(changes io.Reader) {
		require.Equal(t, ingestResult{Committed: *changeCountFlag}, decodeJSON[ingestResult](t, c.runClient(t, changes, "ingest", "-")))
	})
	c.requireGeneratedCrawl(t, *seedFlag, *changeCountFlag)
	c.requireRestartCount(t, 0)
}

func TestShuffledCrawlSentTwiceEqualsReference(t *testing.T) {
	t.Parallel()
	const clientCount = 4
	c := startCluster(t)
	indexes := make([]int64, 2**changeCountFlag)
	for position := range indexes {
		indexes[position] = int64(position / 2)
	}
	rand.New(rand.NewPCG(*seedFlag, 0)).Shuffle(len(indexes), func(a, b int) { indexes[a], indexes[b] = indexes[b], indexes[a] })

	clients, ctx := errgroup.WithContext(t.Context())
	outputs := make([]string, clientCount)
	for number := range clientCount {
		share := indexes[number*len(indexes)/clientCount : (number+1)*len(indexes)/clientCount]
		reader, writer := io.Pipe()
		go func() { writer.CloseWithError(writeChanges(writer, synthetic.New(*seedFlag), share)) }()
		clients.Go(func() (err error) {
			defer reader.Close()
			outputs[number], err = runCommand(ctx, reader, "ingest", "-", "--endpoint", c.endpoint, "--json")
			return err
		})
	}
	require.NoError(t, clients.Wait())
	var committedCount int64
	for _, output := range outputs {
		committedCount += decodeJSON[ingestResult](t, output).Committed
	}
	require.Equal(t, 2**changeCountFlag, committedCount)
	c.requireGeneratedCrawl(t, *seedFlag, *changeCountFlag)
	c.requireRestartCount(t, 0)
}

func writeChanges(output io.Writer, generator *synthetic.Generator, indexes []int64) error {
	buffered := bufio.NewWriterSize(output, 256<<10)
	for _, index := range indexes {
		change := generator.GetChange(index)
		if _, err := buffered.Write(jsonl.AppendLine(buffered.AvailableBuffer(), &change)); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
