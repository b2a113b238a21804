package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/jobs/loader"
)

// PreloadMethod is the path by which the preload reaches the stores.
type PreloadMethod string

// The methods are those of a small ingest, of a large one, and of ingest --initial-load.
const (
	PreloadIngest      PreloadMethod = "ingest"
	PreloadPresplit    PreloadMethod = "presplit"
	PreloadInitialLoad PreloadMethod = "initial-load"
)

func (p Partition) getLoadPartition() client.Partition {
	return client.Partition{Index: p.Index, Count: p.Count}
}

// sendPreload returns once the pages of preload are committed.
func (s *session) sendPreload(ctx context.Context, preload *load) error {
	if (s.PreloadMethod != PreloadPresplit && s.PreloadMethod != PreloadInitialLoad) || preload.endIndex == 0 {
		return preload.sendChanges(ctx)
	}
	stageTime := time.Now()
	endStage := func(name, label string) {
		s.report.addMetric(name, label, time.Since(stageTime).Seconds(), "s")
		stageTime = time.Now()
	}
	gateway := loader.Gateway{Client: preload.gateway, Retry: func(ctx context.Context, attempt func(context.Context) error) error {
		_, _, err := retryRequest(ctx, func(ctx context.Context) (struct{}, error) { return struct{}{}, attempt(ctx) })
		return err
	}}
	if err := loader.Presplit(ctx, gateway, preload.sampleChanges); err != nil {
		return err
	}
	if endStage("preload_presplit_s", "Preload: presplit"); s.PreloadMethod == PreloadPresplit {
		return preload.sendChanges(ctx)
	}
	preload.isInitialLoad = true
	initialLoad := loader.InitialLoad{Gateway: gateway, Partition: s.Partition.getLoadPartition(), Concurrency: loader.InitialLoadConcurrency}
	initialLoad.SendInput = func(ctx context.Context) (string, error) {
		defer endStage("preload_input_s", "Preload: import of the pages")
		return "preload", preload.sendChanges(ctx)
	}
	defer endStage("preload_views_s", "Preload: derivation of the four views")
	_, err := initialLoad.Run(ctx)
	return err
}

// sampleChanges returns random changes of the range, as JSON lines of at most maxBytes.
func (l *load) sampleChanges(_ context.Context, maxBytes int) (lines []byte) {
	for range l.endIndex {
		change := l.generator.GetChange(rand.N(l.endIndex))
		extended := jsonl.AppendLine(lines, &change)
		if len(extended) > maxBytes {
			break
		}
		lines = extended
	}
	return lines
}
