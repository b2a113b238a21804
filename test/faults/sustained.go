package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const (
	// recoveryDuration is how long the cluster may take to work around a sustained fault.
	recoveryDuration = 5 * time.Second
	// progressCheckCount is how often checkProgress repeats its requests.
	progressCheckCount = 3
	// drawnSustainedFaultCount is the number of sustained faults that a seed selects.
	drawnSustainedFaultCount = 2
	// sustainedStream is the stream of a seed's random numbers that selects them.
	sustainedStream = 4
)

// A sustainedFault is injected alone, under load, into a cluster that has repaired
// itself. Unlike a fault of the schedule, it lasts until its checks have ended, so a
// cluster that only waits for the fault to heal fails them.
type sustainedFault struct {
	name string
	// run injects the fault, checks the cluster, and heals the fault.
	run func(*run) error
}

func listSustainedFaults() []sustainedFault {
	return slices.Concat(listLinkCuts(), listOverloadFaults(), listRestartsWhileDown(), []sustainedFault{{"slow_link/store", (*run).checkSlowLink}})
}

// selectSustainedFaults returns the faults whose names match pattern or, if that is
// nil, those that seed selects.
func selectSustainedFaults(seed uint64, pattern *regexp.Regexp) []sustainedFault {
	faults := listSustainedFaults()
	if pattern != nil {
		return slices.DeleteFunc(faults, func(f sustainedFault) bool { return !pattern.MatchString(f.name) })
	}
	rand.New(rand.NewPCG(seed, sustainedStream)).Shuffle(len(faults), func(first, second int) { faults[first], faults[second] = faults[second], faults[first] })
	return faults[:drawnSustainedFaultCount]
}

func (r *run) injectSustainedFaults() error {
	for _, f := range selectSustainedFaults(r.seed, r.sustainedPattern) {
		recordEnd := r.recordFault(fault{Kind: faultSustained, Targets: []string{f.name}})
		if err := f.run(r); err != nil {
			return fmt.Errorf("sustained fault %s: %w", f.name, err)
		}
		recordEnd()
	}
	return nil
}

// checkProgress waits for recoveryDuration. From then on every attempt must succeed to
// ingest, index and query a page, and to commit to every table. Garbage collection must
// advance too.
func (r *run) checkProgress() error {
	ctx, cancel := context.WithTimeout(r.ctx, recoveryDuration+operator.AttemptTimeout)
	defer cancel()
	recoveryTime := time.Now().Add(recoveryDuration)
	faultTimestamp, err := r.client.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	if err := rpc.Sleep(ctx, time.Until(recoveryTime)); err != nil {
		return err
	}
	for range progressCheckCount {
		startTime := time.Now()
		if err := r.crawl.TryProbe(ctx); err != nil {
			return fmt.Errorf("no progress in the link index: %w", err)
		}
		freshness := time.Since(startTime)
		r.logger.Info("page was indexed during the fault", "freshness", freshness)
		if r.maxFreshness > 0 && freshness > r.maxFreshness {
			return fmt.Errorf("expected a freshness of at most %s, actual %s", r.maxFreshness, freshness)
		}
		if err := r.storage.TryCommitToAllTables(ctx); err != nil {
			return fmt.Errorf("no progress in transactions: %w", err)
		}
	}
	return r.waitForProgress("collect garbage", func(ctx context.Context) error { return r.CheckCollected(ctx, uint64(faultTimestamp)) })
}
