// Command dump prints the page changes of its input files as JSON Lines, and
// rejections on stderr. It exits with 1 if a record was rejected.
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/cutwater/cutwater/crawl/input"
	"github.com/cutwater/cutwater/crawl/jsonl"
)

func main() {
	exitCode := 0
	for _, path := range os.Args[1:] {
		rejectedCount, err := dumpFile(path)
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(2)
		}
		if rejectedCount > 0 {
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}

func dumpFile(path string) (rejectedCount int, err error) {
	file, err := os.Open(path) //nolint:gosec // The path is the user's argument.
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	err = input.ReadRecords(context.Background(), file, input.Options{}, func(record input.Record) (err error) {
		if record.Err != nil {
			rejectedCount++
			fmt.Fprintf(os.Stderr, "%s: %s: %v\n", path, record.Position, record.Err)
		} else if record.Change != nil {
			_, err = os.Stdout.Write(jsonl.AppendLine(nil, record.Change))
		}
		return err
	})
	return rejectedCount, err
}
