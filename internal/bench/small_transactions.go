package bench

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/launcher"
)

const (
	// With three stores, accountShardsPerStore makes five of six transfers span two shards.
	accountShardsPerStore = 2
	// accountsPerLoad is the size of the transactions that create the accounts.
	accountsPerLoad = 10_000
)

// accountTable moves amounts between pairs of rows, and tracks the balances that
// the acknowledged transfers leave.
type accountTable struct {
	storage          *client.Client
	keys             []client.Key
	expectedBalances []atomic.Int64
	// generators has one element per client.
	generators   []*rand.Rand
	attemptCount atomic.Int64
	order        orderCheck
}

func runSmallTransactions(ctx context.Context, s *session) error {
	status, err := s.getClusterStatus(ctx)
	if err != nil {
		return err
	}
	shardCount := accountShardsPerStore * len(status.Stores)
	if s.PreloadPages < shardCount {
		return fmt.Errorf("%w: preload %d is less than the %d shards of the accounts", ErrInvalidOptions, s.PreloadPages, shardCount)
	}
	clients, closeClients, err := s.openClients(ctx, 1)
	if err != nil {
		return err
	}
	defer closeClients()
	accounts := &accountTable{storage: clients[0], expectedBalances: make([]atomic.Int64, s.PreloadPages)}
	for clientIndex := range s.ClientCount {
		accounts.generators = append(accounts.generators, rand.New(rand.NewPCG(s.Seed, uint64(s.Partition.Index)<<32+uint64(clientIndex))))
	}
	tableNames, err := exchange(ctx, s, "table", newTableName())
	if err != nil {
		return err
	}
	for index := range s.PreloadPages {
		accounts.keys = append(accounts.keys, client.Key{Table: tableNames[0], Row: fmt.Sprintf("%010d", index), Column: "balance"})
	}
	if s.Partition.isFirst() {
		if err := accounts.createRows(ctx, shardCount); err != nil {
			return fmt.Errorf("create the accounts: %w", err)
		}
	}
	load := operationLoad{clientCount: s.ClientCount, rate: s.Rate, duration: s.Duration, runOperation: accounts.transferAmount}
	if len(status.Stores) > launcher.DefaultStoreCount {
		if err := s.spreadShards(ctx, status, load); err != nil {
			return err
		}
		accounts.attemptCount.Store(0)
	}
	s.Logf("Transferring between %s accounts from %d clients for %s", formatNumber(float64(s.PreloadPages)), s.ClientCount, s.Duration)
	result, err := s.measurePartitionedOperations(ctx, "transfers", load, s.newUsageMeter())
	if err != nil {
		return err
	}
	if err := accounts.order.addToReport(ctx, s, "order", result.totalCount); err != nil {
		return err
	}
	if err := accounts.mergePartitions(ctx, s); err != nil {
		return err
	}
	result.addMetrics(s.report, "transactions", "Transactions")
	s.report.addMetric("conflict_aborts", "Conflict aborts, retried", float64(accounts.attemptCount.Load()-result.totalCount), "")
	check, err := accounts.compareBalances(ctx)
	if err != nil {
		return err
	}
	check.addToReport(s.report, "balances")
	s.checkNoRestart(ctx)
	headline := formatNumber(result.perSecond) + " transactions/s"
	if efficiency, isMeasured := s.report.Metrics["transactions_per_cpu_s"]; isMeasured {
		headline += fmt.Sprintf(": %.0f per CPU-second of the cluster, %.0f with the client's CPU", efficiency, s.report.Metrics["transactions_per_cpu_s_with_client"])
	}
	s.report.setHeadline(headline)
	return nil
}

// spreadShards lets the coordinator move the shards of a new table, which all begin on
// the stores of one shard: first by their number, and then by an unmeasured run of load.
func (s *session) spreadShards(ctx context.Context, status *admin.Status, load operationLoad) error {
	s.Logf("Spreading the shards over %d stores", len(status.Stores))
	if s.Partition.isFirst() {
		router, err := s.openRouter(status)
		if err != nil {
			return err
		}
		defer router.Close()
		placementContext, cancel := context.WithTimeout(ctx, stallTimeout)
		defer cancel()
		if _, err := waitForPlacement(placementContext, router); err != nil {
			return fmt.Errorf("wait for the shards to stop moving: %w", err)
		}
	}
	_, err := s.measurePartitionedOperations(ctx, "warm-up", load, nil)
	return err
}

// mergePartitions adds the transfers of the other partitions to those of the first.
// In the others it returns errPartitionFinished.
func (a *accountTable) mergePartitions(ctx context.Context, s *session) error {
	type transfers struct {
		AttemptCount int64
		Balances     []int64
	}
	own := transfers{AttemptCount: a.attemptCount.Load()}
	for index := range a.expectedBalances {
		own.Balances = append(own.Balances, a.expectedBalances[index].Load())
	}
	parts, err := exchange(ctx, s, "balances", own)
	if err != nil {
		return err
	} else if !s.Partition.isFirst() {
		return errPartitionFinished
	}
	for _, part := range parts[1:] {
		a.attemptCount.Add(part.AttemptCount)
		for index, balance := range part.Balances {
			a.expectedBalances[index].Add(balance)
		}
	}
	return nil
}

func (a *accountTable) createRows(ctx context.Context, shardCount int) error {
	for shardIndex := 1; shardIndex < shardCount; shardIndex++ {
		boundary := a.keys[shardIndex*len(a.keys)/shardCount]
		if err := a.storage.Split(ctx, boundary.Table, boundary.Row); err != nil {
			return err
		}
	}
	for keys := range slices.Chunk(a.keys, accountsPerLoad) {
		_, err := a.storage.Update(ctx, func(transaction client.ReadWriter) error {
			for _, key := range keys {
				transaction.Set(key, encodeInteger(0))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// transferAmount reads and writes two distinct rows in one transaction.
func (a *accountTable) transferAmount(ctx context.Context, clientIndex int) error {
	generator := a.generators[clientIndex]
	source, amount := generator.IntN(len(a.keys)), 1+generator.Int64N(1000)
	destination := (source + 1 + generator.IntN(len(a.keys)-1)) % len(a.keys)
	floor := a.order.getFloor()
	var startTimestamp client.Timestamp
	commitTimestamp, err := a.storage.Update(ctx, func(transaction client.ReadWriter) error {
		a.attemptCount.Add(1)
		startTimestamp = transaction.StartTimestamp()
		cells, err := transaction.BatchGet(ctx, []client.Key{a.keys[source], a.keys[destination]})
		if err == nil {
			transaction.Set(a.keys[source], encodeInteger(decodeInteger(cells[0].Value)-amount))
			transaction.Set(a.keys[destination], encodeInteger(decodeInteger(cells[1].Value)+amount))
		}
		return err
	})
	a.order.recordOperation(floor, uint64(startTimestamp), uint64(commitTimestamp))
	a.expectedBalances[source].Add(-amount)
	a.expectedBalances[destination].Add(amount)
	return err
}

func (a *accountTable) compareBalances(ctx context.Context) (*answerCheck, error) {
	snapshot, err := a.storage.NewSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	cells, err := snapshot.BatchGet(ctx, a.keys)
	check := &answerCheck{}
	for index, cell := range cells {
		actual, expected := decodeInteger(cell.Value), a.expectedBalances[index].Load()
		check.recordAnswer(cell.Exists && actual == expected, "account %d has balance %d (exists: %t), expected %d", index, actual, cell.Exists, expected)
	}
	return check, err
}

func encodeInteger(value int64) []byte { return binary.AppendVarint(nil, value) }

// decodeInteger returns 0 for the value of a missing cell.
func decodeInteger(encoded []byte) int64 {
	value, _ := binary.Varint(encoded)
	return value
}
