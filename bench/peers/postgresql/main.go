// Command postgresql maintains the four views in PostgreSQL, and exports them.
package main

import (
	"context"
	"flag"
	"log"
	"runtime"
)

type options struct {
	databaseURL                                      string
	connectionCount, batchSize, rollupPartitionCount int
}

func main() {
	var config options
	flag.StringVar(&config.databaseURL, "database", "", "connection string")
	flag.IntVar(&config.connectionCount, "connections", runtime.NumCPU(), "connections that write pages")
	flag.IntVar(&config.batchSize, "batch-size", 10_000, "changes in a transaction")
	flag.IntVar(&config.rollupPartitionCount, "rollup-partitions", 0, "concurrent rollups of the delta tables; 0 updates counters in place")
	flag.Parse()
	var err error
	switch flag.Arg(0) {
	case "load":
		err = loadFile(context.Background(), config, flag.Arg(1))
	case "export":
		err = exportViews(context.Background(), config.databaseURL, flag.Arg(1))
	default:
		log.Fatal("usage: postgresql [flags] load INPUT_FILE | export OUTPUT_DIRECTORY")
	}
	if err != nil {
		log.Fatal(err)
	}
}
