package cli

import (
	"context"
	"io"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/crawl/synthetic"
)

// generateChunkSize is the number of changes that one goroutine encodes at a time.
const generateChunkSize = 128

func newGenerateCommand() *cobra.Command {
	seed, baseCount := uint64(1), int64(100_000)
	var workload string
	var start, changeCount int64
	command := &cobra.Command{
		Use:   "generate --changes N",
		Short: "Write a synthetic crawl as JSON Lines",
		Long: `Write a synthetic crawl to stdout as JSON Lines. The output depends only on the
flags. --start selects a part of the stream, so several processes can share one.

` + describeWorkloads("--base-pages"),
		Example: "  cutwater generate --seed 7 --changes 100000 | cutwater ingest -",
		Args:    requireNoArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if changeCount > synthetic.MaxChangeCount-start {
				return newUsageError("--start %d and --changes %d must have a sum of at most %d", start, changeCount, int64(synthetic.MaxChangeCount))
			}
			generator, err := synthetic.NewWorkload(workload, seed, baseCount)
			if err != nil {
				return usageError{err}
			}
			return writeChanges(command.Context(), command.OutOrStdout(), generator, start, start+changeCount)
		},
	}
	addUnsignedFlag(command, &seed, "seed", "seed of the crawl")
	addUnsignedFlag(command, &changeCount, "changes", "number of changes to write (required)")
	addUnsignedFlag(command, &start, "start", "index of the first change")
	command.Flags().StringVar(&workload, "workload", synthetic.DefaultWorkload, "mix of changes")
	addUnsignedFlag(command, &baseCount, "base-pages", "pages in the first crawl of a workload marked *")
	_ = command.MarkFlagRequired("changes") // Fails only for a flag that does not exist.
	return command
}

// describeWorkloads returns help text. baseFlag names the flag that sets the base pages.
func describeWorkloads(baseFlag string) string {
	var text strings.Builder
	text.WriteString("Workloads (* starts with a first crawl of " + baseFlag + " base pages):\n")
	rows := newTable(&text)
	for _, workload := range synthetic.ListWorkloads() {
		if workload.HasBase {
			workload.Name += "*"
		}
		rows.addRow("  "+workload.Name, workload.Description)
	}
	_ = rows.flush() // A strings.Builder does not fail.
	return strings.TrimSuffix(text.String(), "\n")
}

// writeChanges encodes the changes from start to end in parallel and writes them in order.
func writeChanges(ctx context.Context, output io.Writer, generator *synthetic.Generator, start, end int64) error {
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan chan []byte, runtime.GOMAXPROCS(0))
	freeBuffers := make(chan []byte, cap(chunks)+2)
	for range cap(freeBuffers) {
		freeBuffers <- nil
	}
	group.Go(func() error {
		defer close(chunks)
		for chunkStart := start; chunkStart < end; chunkStart += generateChunkSize {
			chunk := make(chan []byte, 1)
			select {
			case <-ctx.Done():
				return context.Cause(ctx)
			case chunks <- chunk:
			}
			// There is a buffer for every queued chunk, this one and the one being written.
			buffer := <-freeBuffers
			go func() {
				for index := chunkStart; index < min(end, chunkStart+generateChunkSize); index++ {
					change := generator.GetChange(index)
					buffer = jsonl.AppendLine(buffer, &change)
				}
				chunk <- buffer
			}()
		}
		return nil
	})
	group.Go(func() error {
		for chunk := range chunks {
			buffer := <-chunk
			if _, err := output.Write(buffer); err != nil {
				return err
			}
			freeBuffers <- buffer[:0]
		}
		return nil
	})
	return group.Wait()
}
