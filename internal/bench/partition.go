package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex"
)

const (
	// exchangeTable holds the messages between the load processes of a run.
	exchangeTable        = "bench_exchange"
	exchangePollInterval = 100 * time.Millisecond
	// exchangeTimeout ends the wait for a process that has died. One may wait for
	// the rest of another's preload.
	exchangeTimeout = 30 * time.Minute
	failureStep     = "failed"
)

// partitionedScenarios lists the scenarios that several load processes can share.
var partitionedScenarios = []string{
	"crawl", "burst", "overload", "hot-url", "hot-count", "hot-domain", "hot-cluster", "queries", "hot-counter",
	"small-transactions", "oracle",
}

// errPartitionFinished ends the scenario in a partition that has passed its results
// to the first.
var errPartitionFinished = errors.New("the partition has finished its share of the load")

// Partition is one process's share of the load. The processes of a run have the same
// options apart from Index and the endpoint, and meet in a table of the cluster. The
// first one reports for all. The zero value is the whole load.
type Partition struct {
	Index   int    `json:"index"`
	Count   int    `json:"count"`
	RunName string `json:"run_name"`
}

func (p Partition) isFirst() bool { return p.Index == 0 }

// getFinishError returns nil for the first partition, which continues alone.
func (p Partition) getFinishError() error {
	if p.isFirst() {
		return nil
	}
	return errPartitionFinished
}

// forEachOwnIndex is forEachIndex for this partition's share of the indexes below end.
func (p Partition) forEachOwnIndex(ctx context.Context, end int64, visit func(index int64)) error {
	offset, stride := int64(p.Index), p.getCount()
	return forEachIndex(ctx, 0, (end-offset+stride-1)/stride, func(index int64) { visit(index*stride + offset) })
}

func (p Partition) getCount() int64 { return int64(max(p.Count, 1)) }

// getShare returns this partition's part of a rate.
func (p Partition) getShare(total int) int { return (total + p.Index) / max(p.Count, 1) }

func validatePartition(options Options) error {
	switch p := options.Partition; {
	case p.Index < 0 || int64(p.Index) >= p.getCount():
		return fmt.Errorf("%w: partition %d is not between 0 and %d", ErrInvalidOptions, p.Index, p.getCount()-1)
	case p.Count > 1 && (options.Endpoint == "" || p.RunName == ""):
		return fmt.Errorf("%w: %d partitions need an endpoint and a run name", ErrInvalidOptions, p.Count)
	case p.Count > 1 && !slices.Contains(partitionedScenarios, options.Scenario):
		return fmt.Errorf("%w: scenario %s cannot be partitioned; these can: %v", ErrInvalidOptions, options.Scenario, partitionedScenarios)
	case options.Rate > 0 && options.Rate < p.Count:
		return fmt.Errorf("%w: rate %d is less than the partition count %d", ErrInvalidOptions, options.Rate, p.Count)
	}
	return nil
}

// runPartition runs this process's share of a scenario, and tells the others if it fails.
func (s *session) runPartition(ctx context.Context, scenario Scenario) error {
	clients, closeClients, err := s.openClients(ctx, 1)
	if err != nil {
		return err
	}
	defer closeClients()
	s.exchangeClient = clients[0]
	if err = s.compareOptions(ctx); err == nil {
		err = s.runScenario(ctx, scenario)
	}
	if errors.Is(err, errPartitionFinished) {
		s.report.Headline = fmt.Sprintf("%s: partition %d has finished; partition 0 reports the result", s.Scenario, s.Partition.Index)
		return nil
	} else if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
		defer cancel()
		_ = s.publish(ctx, failureStep, []byte(err.Error()))
	}
	return err
}

// compareOptions refuses partitions that would send different streams or schedules.
func (s *session) compareOptions(ctx context.Context) error {
	own := fmt.Sprintf("scenario %s, workload %s, seed %d, preload %d, start %d, duration %s, rate %d, partitions %d, skip checks %t",
		s.Scenario, s.Workload, s.Seed, s.PreloadPages, s.StartIndex, s.Duration, s.Rate, s.Partition.Count, s.SkipsChecks)
	descriptions, err := exchange(ctx, s, "options", own)
	if index := slices.IndexFunc(descriptions, func(other string) bool { return other != own }); index >= 0 {
		return fmt.Errorf("%w: partition %d has %s; this one has %s", ErrInvalidOptions, index, descriptions[index], own)
	}
	return err
}

func (s *session) getExchangeKey(step string, partitionIndex int) client.Key {
	key := client.Key{Table: exchangeTable, Row: fmt.Sprintf("%q/%s/%d", s.Partition.RunName, step, partitionIndex), Column: "v"}
	if s.PreloadMethod == PreloadInitialLoad {
		// An initial load refuses a cluster with a cell in any other table.
		key.Table, key.Row = linkindex.MetadataTable, exchangeTable+"/"+key.Row
	}
	return key
}

func (s *session) publish(ctx context.Context, step string, value []byte) error {
	key := s.getExchangeKey(step, s.Partition.Index)
	_, err := s.exchangeClient.Update(ctx, func(transaction client.ReadWriter) error {
		previous, err := transaction.Get(ctx, key)
		if previous.Exists {
			return fmt.Errorf("%w: partition %d of a run named %q has run before", ErrInvalidOptions, s.Partition.Index, s.Partition.RunName)
		}
		transaction.Set(key, value)
		return err
	})
	return err
}

// exchange publishes own, and returns the values of all partitions, by index, once
// each has reached the same step. Value must suit encoding/gob.
func exchange[Value any](ctx context.Context, s *session, step string, own Value) ([]Value, error) {
	if s.exchangeClient == nil {
		return []Value{own}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	step = s.exchangePrefix + step
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(own); err != nil {
		return nil, err
	}
	if err := s.publish(ctx, step, encoded.Bytes()); err != nil {
		return nil, fmt.Errorf("publish step %q: %w", step, err)
	}
	values := make([]Value, s.Partition.Count)
	for index := range values {
		value, err := s.awaitMessage(ctx, step, index)
		if err == nil {
			err = gob.NewDecoder(bytes.NewReader(value)).Decode(&values[index])
		}
		if err != nil {
			return nil, fmt.Errorf("wait for step %q of partition %d: %w", step, index, err)
		}
	}
	return values, nil
}

func (s *session) awaitMessage(ctx context.Context, step string, partitionIndex int) ([]byte, error) {
	for {
		var cells []client.Cell
		snapshot, err := s.exchangeClient.NewSnapshot(ctx)
		if err == nil {
			cells, err = snapshot.BatchGet(ctx, []client.Key{s.getExchangeKey(step, partitionIndex), s.getExchangeKey(failureStep, partitionIndex)})
		}
		switch {
		case err != nil && !client.IsTransient(err):
			return nil, err
		case err == nil && cells[0].Exists:
			return cells[0].Value, nil
		case err == nil && cells[1].Exists:
			return nil, fmt.Errorf("that partition failed: %q", cells[1].Value)
		}
		if err := sleepUntil(ctx, time.Now().Add(exchangePollInterval)); err != nil {
			return nil, err
		}
	}
}

func (s *session) waitForPartitions(ctx context.Context, step string) error {
	_, err := exchange(ctx, s, step, true)
	return err
}

func sum(values []int64) (total int64) {
	for _, value := range values {
		total += value
	}
	return total
}
