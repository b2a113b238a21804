package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

// freshSumRate is the number of reads per second at a newly allocated timestamp.
const freshSumRate = 20

// sumSample is the value of the counter at one snapshot.
type sumSample struct {
	timestamp client.Timestamp
	sum       int64
}

// hotCounter records the commits to one counter and the reads of it.
type hotCounter struct {
	writer, reader *client.Client
	key            client.Key
	// commitTimestamps has one list per client.
	commitTimestamps [][]client.Timestamp
	abortCount       atomic.Int64

	mutex   sync.Mutex
	samples []sumSample
}

func runHotCounter(ctx context.Context, s *session) error {
	clients, closeClients, err := s.openClients(ctx, 2)
	if err != nil {
		return err
	}
	defer closeClients()
	tableNames, err := exchange(ctx, s, "table", newTableName())
	if err != nil {
		return err
	}
	counter := &hotCounter{
		writer: clients[0], reader: clients[1], key: client.Key{Table: tableNames[0], Row: "hot", Column: "count"},
		commitTimestamps: make([][]client.Timestamp, s.ClientCount),
	}
	s.Logf("Adding to one counter from %d clients for %s", s.ClientCount, s.Duration)
	var adds, defaultReads, freshReads *operationResult
	group, groupContext := errgroup.WithContext(ctx)
	startLoad := func(step string, result **operationResult, load operationLoad, meter *usageMeter) {
		group.Go(func() (err error) {
			load.duration = s.Duration
			*result, err = s.measurePartitionedOperations(groupContext, step, load, meter)
			return err
		})
	}
	startLoad("adds", &adds, operationLoad{clientCount: s.ClientCount, rate: s.Rate, runOperation: counter.addOne}, s.newUsageMeter())
	startLoad("default reads", &defaultReads, operationLoad{clientCount: queryClientCount, rate: max(s.QueryRate, 1), runOperation: counter.readDefaultSum}, nil)
	startLoad("fresh reads", &freshReads, operationLoad{clientCount: freshSumRate, rate: freshSumRate, runOperation: counter.readFreshSum}, nil)
	if err := group.Wait(); err != nil {
		return err
	}
	// This last sample covers every commit.
	if err := counter.readFreshSum(ctx, 0); err != nil {
		return err
	}
	commitTimestamps, err := exchange(ctx, s, "commits", slices.Concat(counter.commitTimestamps...))
	if err != nil {
		return err
	}
	abortCounts, err := exchange(ctx, s, "aborts", counter.abortCount.Load())
	if err != nil {
		return err
	}
	counter.abortCount.Store(sum(abortCounts))
	sums := compareSums(slices.Concat(commitTimestamps...), counter.samples)
	if err := s.mergeAnswers(ctx, sums); err != nil {
		return err
	}
	adds.addMetrics(s.report, "transactions", "Transactions")
	defaultReads.latencies.addMetrics(s.report, "read", "Default read")
	freshReads.latencies.addMetrics(s.report, "fresh_read", "Fresh read")
	s.report.addMetric("conflict_aborts", "Conflict aborts", float64(counter.abortCount.Load()), "")
	s.report.addCheck("no conflict abort", counter.abortCount.Load() == 0, fmt.Sprintf("%d in %d transactions", counter.abortCount.Load(), adds.totalCount))
	sums.addToReport(s.report, "exact sums")
	s.checkNoRestart(ctx)
	s.report.setHeadline(fmt.Sprintf("%s transactions/s on one counter with no conflict abort, reads at p99 %s ms",
		formatNumber(adds.perSecond), formatNumber(s.report.Metrics["read_p99_ms"])))
	return nil
}

func (c *hotCounter) addOne(ctx context.Context, clientIndex int) error {
	transaction, err := c.writer.Begin(ctx)
	if err != nil {
		return err
	}
	transaction.Add(c.key, 1)
	timestamp, err := transaction.Commit(ctx)
	if errors.Is(err, client.ErrConflict) {
		c.abortCount.Add(1)
		return nil
	}
	c.commitTimestamps[clientIndex] = append(c.commitTimestamps[clientIndex], timestamp)
	return err
}

func (c *hotCounter) readDefaultSum(ctx context.Context, _ int) error {
	var counter client.Counter
	timestamp, err := c.reader.View(ctx, 0, func(reader client.Reader) (err error) {
		counter, err = reader.Sum(ctx, c.key)
		return err
	})
	c.addSample(timestamp, counter)
	return err
}

func (c *hotCounter) readFreshSum(ctx context.Context, _ int) error {
	snapshot, err := c.reader.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	counter, err := snapshot.Sum(ctx, c.key)
	c.addSample(snapshot.Timestamp(), counter)
	return err
}

func (c *hotCounter) addSample(timestamp client.Timestamp, counter client.Counter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samples = append(c.samples, sumSample{timestamp, counter.GetValue(0)})
}

// compareSums expects each sample to count the commits at or below its timestamp.
// It sorts commitTimestamps.
func compareSums(commitTimestamps []client.Timestamp, samples []sumSample) *answerCheck {
	slices.Sort(commitTimestamps)
	check := &answerCheck{}
	for _, sample := range samples {
		expected, _ := slices.BinarySearch(commitTimestamps, sample.timestamp+1)
		check.recordAnswer(sample.sum == int64(expected), "the sum at %s is %d, expected %d", sample.timestamp, sample.sum, expected)
	}
	return check
}
