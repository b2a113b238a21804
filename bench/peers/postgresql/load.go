package main

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/input"
)

const rollupInterval = time.Second

// loadFile returns once every change in inputPath is committed and rolled up.
func loadFile(ctx context.Context, config options, inputPath string) error {
	resolver, err := domain.NewResolver(domain.GetDefaultSuffixList())
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan []*crawl.Change, config.connectionCount)
	var writers sync.WaitGroup
	for index := range queues {
		queues[index] = make(chan []*crawl.Change, 2)
		writers.Add(1)
		group.Go(func() error {
			defer writers.Done()
			return writeBatches(ctx, config, resolver, queues[index])
		})
	}
	writersDone := make(chan struct{})
	for partition := range config.rollupPartitionCount {
		group.Go(func() error { return rollUpDeltas(ctx, config.databaseURL, partition, writersDone) })
	}
	group.Go(func() error {
		err := distributeChanges(ctx, inputPath, config.batchSize, resolver, queues)
		for _, queue := range queues {
			close(queue)
		}
		writers.Wait()
		close(writersDone)
		return err
	})
	return group.Wait()
}

// distributeChanges assigns each domain to one queue. A page then has one writer,
// and most counters of a batch are in no concurrent batch.
func distributeChanges(ctx context.Context, inputPath string, batchSize int, resolver *domain.Resolver, queues []chan []*crawl.Change) error {
	file, err := os.Open(inputPath)
	if err != nil {
		return err
	}
	defer file.Close()
	batches := make([][]*crawl.Change, len(queues))
	sendBatch := func(index int) {
		select {
		case queues[index] <- batches[index]:
		case <-ctx.Done():
		}
		batches[index] = nil
	}
	err = input.ReadRecords(ctx, file, input.Options{}, func(record input.Record) error {
		if record.Err != nil {
			return record.Err
		}
		index := int(xxh3.HashString(getDomain(resolver, record.Change.URL)) % uint64(len(queues)))
		if batches[index] = append(batches[index], record.Change); len(batches[index]) == batchSize {
			sendBatch(index)
		}
		return nil
	})
	for index := range batches {
		sendBatch(index)
	}
	return err
}

// connectWriter disables the plans that the statistics of a nearly empty table
// would select and a prepared statement would keep.
func connectWriter(ctx context.Context, databaseURL string) (*pgx.Conn, error) {
	return pgx.Connect(ctx, databaseURL+" enable_seqscan=off enable_hashjoin=off enable_mergejoin=off enable_bitmapscan=off"+
		" enable_memoize=off plan_cache_mode=force_generic_plan")
}

func writeBatches(ctx context.Context, config options, resolver *domain.Resolver, queue <-chan []*crawl.Change) error {
	connection, err := connectWriter(ctx, config.databaseURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	for changes := range queue {
		if err := applyChanges(ctx, connection, resolver, changes, config.rollupPartitionCount); err != nil {
			return err
		}
	}
	return nil
}

// rollUpDeltas empties partition once per rollupInterval, and a last time after writersDone closes.
func rollUpDeltas(ctx context.Context, databaseURL string, partition int, writersDone <-chan struct{}) error {
	connection, err := connectWriter(ctx, databaseURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	ticks := time.Tick(rollupInterval)
	for isLast := false; !isLast; {
		select {
		case <-ticks:
		case <-writersDone:
			isLast = true
		}
		batch := &pgx.Batch{}
		for _, table := range counterTables {
			batch.Queue(table.formatRollup(), partition)
		}
		if err := connection.SendBatch(ctx, batch).Close(); err != nil {
			return err
		}
	}
	return nil
}
