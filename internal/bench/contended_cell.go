package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
)

// contendedCell records the increments of one plain cell.
type contendedCell struct {
	clients      []*client.Client
	key          client.Key
	attemptCount atomic.Int64

	mutex sync.Mutex
	// commits has the value that each transaction wrote.
	commits []sumSample
}

func runContendedCell(ctx context.Context, s *session) error {
	clients, closeClients, err := s.openClients(ctx, s.ClientCount)
	if err != nil {
		return err
	}
	defer closeClients()
	cell := &contendedCell{clients: clients, key: client.Key{Table: newTableName(), Row: "hot", Column: "value"}}
	for _, current := range clients {
		// This connects to the shard's leader before any measurement.
		if _, err := cell.readValue(ctx, current); err != nil {
			return err
		}
	}
	var clientCounts []int
	for count := 1; count < s.ClientCount; count *= 10 {
		clientCounts = append(clientCounts, count)
	}
	clientCounts = append(clientCounts, s.ClientCount)
	meter := s.newUsageMeter()
	var peakRate, lastRate float64
	for _, clientCount := range clientCounts {
		load := operationLoad{clientCount: clientCount, duration: s.Duration / time.Duration(len(clientCounts)), runOperation: cell.incrementValue}
		s.Logf("Incrementing one cell from %d clients for %s", clientCount, load.duration)
		result, err := measureOperations(ctx, load, meter)
		if err != nil {
			return err
		}
		prefix, label := fmt.Sprintf("clients_%d_commits", clientCount), fmt.Sprintf("%d clients: commits", clientCount)
		result.addMetrics(s.report, prefix, label)
		s.report.addMetric(prefix+"_attempts", label+", attempts for each", float64(cell.attemptCount.Swap(0))/float64(result.totalCount), "")
		peakRate, lastRate = max(peakRate, result.perSecond), result.perSecond
	}
	s.report.addMetric("goodput_percent_of_peak", "Goodput with all clients", 100*lastRate/peakRate, "% of the peak")
	finalValue, err := cell.readValue(ctx, clients[0])
	if err != nil {
		return err
	}
	compareIncrements(cell.commits, finalValue).addToReport(s.report, "no lost update")
	s.checkNoRestart(ctx)
	s.report.setHeadline(fmt.Sprintf("%s commits/s with %d clients: %.0f%% of the peak of %s",
		formatNumber(lastRate), s.ClientCount, s.report.Metrics["goodput_percent_of_peak"], formatNumber(peakRate)))
	return nil
}

func (c *contendedCell) incrementValue(ctx context.Context, clientIndex int) error {
	var value int64
	timestamp, err := c.clients[clientIndex].Update(ctx, func(transaction client.ReadWriter) error {
		c.attemptCount.Add(1)
		cell, err := transaction.Get(ctx, c.key)
		value = decodeInteger(cell.Value) + 1
		transaction.Set(c.key, encodeInteger(value))
		return err
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.commits = append(c.commits, sumSample{timestamp, value})
	return err
}

func (c *contendedCell) readValue(ctx context.Context, storage *client.Client) (int64, error) {
	snapshot, err := storage.NewSnapshot(ctx)
	if err != nil {
		return 0, err
	}
	cell, err := snapshot.Get(ctx, c.key)
	return decodeInteger(cell.Value), err
}

// compareIncrements expects the commits to have written 1, 2, 3 and so on in the
// order of their timestamps, into which it sorts them.
func compareIncrements(commits []sumSample, finalValue int64) *answerCheck {
	slices.SortFunc(commits, func(first, second sumSample) int { return cmp.Compare(first.timestamp, second.timestamp) })
	check := &answerCheck{}
	for index, commit := range commits {
		check.recordAnswer(commit.sum == int64(index+1), "the commit at %s wrote %d, expected %d", commit.timestamp, commit.sum, index+1)
	}
	check.recordAnswer(finalValue == int64(len(commits)), "the final value is %d, expected %d", finalValue, len(commits))
	return check
}
