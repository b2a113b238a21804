package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/test/faults/history"
)

const (
	// loopsPerOperation goroutines run each operation, so that one which waits for
	// an unavailable shard does not stop the others.
	loopsPerOperation = 2
	// An operation has a timeout between these bounds.
	minOperationTimeout = 500 * time.Millisecond
	maxOperationTimeout = 8 * time.Second
	// One commit in shortCommitInterval has a timeout up to maxShortCommitTimeout,
	// which often expires after the commit was sent.
	shortCommitInterval   = 8
	maxShortCommitTimeout = 15 * time.Millisecond
	maxRegisterValueBytes = 2048
	// guardRowCount rows of the register table have a guardColumn. Its transactions stay
	// open for up to maxGuardDelay, so that they overlap.
	guardRowCount = 10
	maxGuardDelay = 100 * time.Millisecond
)

// Storage is the workload on the transaction and observer API. Any number of
// processes may run it on one cluster, each with its own Recorder.
type Storage struct {
	Client   *client.Client
	Recorder *history.Recorder
	// IntervalFactor, unless zero, multiplies the intervals between the operations of Run.
	IntervalFactor int
}

type operation struct {
	name string
	// meanInterval separates the calls of one goroutine.
	meanInterval time.Duration
	run          func(context.Context, *rand.Rand) error
}

// Run issues operations until ctx ends. The observers must be registered first.
func (s *Storage) Run(ctx context.Context, seed uint64) {
	operations := []operation{
		{"transfer", 200 * time.Millisecond, s.newWriteOperation(transferBalance)},
		{"write registers", 300 * time.Millisecond, s.newWriteOperation(writeRegisters)},
		{"write one row", 400 * time.Millisecond, s.newWriteOperation(writeOneRow)},
		{"add to counters", 300 * time.Millisecond, s.newWriteOperation(addToCounters)},
		{"change sources", 300 * time.Millisecond, s.newWriteOperation(changeSources)},
		{"read a snapshot", 150 * time.Millisecond, s.readSnapshot},
		{"read a view", 150 * time.Millisecond, s.readView},
		{"allocate a timestamp", 100 * time.Millisecond, func(ctx context.Context, _ *rand.Rand) error {
			_, err := s.allocateTimestamp(ctx)
			return err
		}},
		{"get a watermark", 300 * time.Millisecond, s.getWatermark},
		{"wait for an observer", 2 * time.Second, s.writeAndWait},
	}
	// The index of a loop seeds it, so further operations go at the end.
	loops := slices.Concat(slices.Repeat(operations, loopsPerOperation), slices.Repeat([]operation{
		{"write under read locks", 300 * time.Millisecond, s.newWriteOperation(writeUnderReadLocks)},
		{"add an item", 600 * time.Millisecond, s.newWriteOperation(addItem)},
	}, loopsPerOperation))
	var group sync.WaitGroup
	for index, operation := range loops {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			for rpc.Sleep(ctx, drawDuration(random, 0, 2*operation.meanInterval*time.Duration(max(s.IntervalFactor, 1)))) == nil {
				operationContext, cancel := context.WithTimeout(ctx, drawDuration(random, minOperationTimeout, maxOperationTimeout))
				s.recordFailure(operation.name, operation.run(operationContext, random))
				cancel()
			}
		})
	}
	group.Wait()
}

// CommitToAllTables retries until a transaction that writes to every table
// has committed, or until ctx ends.
func (s *Storage) CommitToAllTables(ctx context.Context) error {
	for {
		if err := s.TryCommitToAllTables(ctx); !client.IsTransient(err) || rpc.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

// TryCommitToAllTables is one attempt of CommitToAllTables. It conflicts with no transaction.
func (s *Storage) TryCommitToAllTables(ctx context.Context) error {
	_, err := s.runTransaction(ctx, 0, func(transaction *recordedTransaction) error {
		for _, t := range tables {
			transaction.addToCounter(chooseKey(t, valueColumn), 1)
		}
		return nil
	})
	return err
}

// TryContendedCommit commits a transaction that has a read lock, writes the cell that every
// other call writes, and changes a source of the strong observer. Two calls that succeed make
// a history evaluate those three checks, even if its faults have let nothing else commit.
func (s *Storage) TryContendedCommit(ctx context.Context) error {
	_, err := s.runTransaction(ctx, 0, func(transaction *recordedTransaction) error {
		transaction.lockForRead(history.Key{Table: registerTable.name, Row: formatRow(0), Column: guardColumn})
		transaction.setCell(history.Key{Table: sourceTable.name, Row: formatRow(0), Column: valueColumn}, []byte("contended"))
		return nil
	})
	return err
}

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}

func (s *Storage) newWriteOperation(update func(context.Context, *rand.Rand, *recordedTransaction) error) func(context.Context, *rand.Rand) error {
	return func(ctx context.Context, random *rand.Rand) error {
		var commitTimeout time.Duration
		if random.IntN(shortCommitInterval) == 0 {
			commitTimeout = drawDuration(random, time.Millisecond, maxShortCommitTimeout)
		}
		_, err := s.runTransaction(ctx, commitTimeout, func(transaction *recordedTransaction) error {
			if err := update(ctx, random, transaction); err != nil {
				return err
			}
			// An old start timestamp makes the transaction span elections and splits.
			if random.IntN(20) == 0 {
				return rpc.Sleep(ctx, drawDuration(random, 0, 2*time.Second))
			}
			return nil
		})
		return err
	}
}

// transferBalance moves amounts between accounts. A zero balance is a deletion.
func transferBalance(ctx context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	keys := chooseKeys(random, bankTable, 2+random.IntN(3))
	results, err := transaction.getCells(ctx, keys...)
	if err != nil {
		return err
	}
	balances := map[history.Key]int{}
	for _, result := range results {
		if balances[result.Key], err = strconv.Atoi(result.Value); err != nil {
			return fmt.Errorf("balance of %s: %w", result.Key, err)
		}
	}
	for _, key := range keys[1:] {
		amount := random.IntN(20) - 10
		if random.IntN(4) == 0 {
			amount = -balances[key]
		}
		balances[key] += amount
		balances[keys[0]] -= amount
	}
	for _, key := range keys {
		if balances[key] == 0 {
			transaction.deleteCell(key)
		} else {
			transaction.setCell(key, []byte(strconv.Itoa(balances[key])))
		}
	}
	return nil
}

func writeRandomValue(random *rand.Rand, transaction *recordedTransaction, key history.Key, maxBytes int) {
	if random.IntN(6) == 0 {
		transaction.deleteCell(key)
		return
	}
	value := make([]byte, random.IntN(maxBytes))
	for index := range value {
		value[index] = byte('a' + random.IntN(26))
	}
	transaction.setCell(key, value)
}

// writeRegisters writes without reading. Its large values drive splits by size,
// log truncation and garbage collection.
func writeRegisters(_ context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	for _, key := range chooseKeys(random, registerTable, 1+random.IntN(8)) {
		writeRandomValue(random, transaction, key, maxRegisterValueBytes)
	}
	return nil
}

// writeOneRow makes a transaction that has no secondary row.
func writeOneRow(_ context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	key := chooseKeys(random, registerTable, 1)[0]
	writeRandomValue(random, transaction, key, maxRecordedValueBytes)
	transaction.addToCounter(key, 1)
	transaction.intent.Receipt = key
	return nil
}

func addToCounters(_ context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	for _, key := range chooseKeys(random, counterTable, 1+random.IntN(8)) {
		transaction.addToCounter(key, 1, random.Int64N(2001)-1000)
	}
	return nil
}

func changeSources(_ context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	for _, key := range chooseKeys(random, sourceTable, 1+random.IntN(4)) {
		writeRandomValue(random, transaction, key, maxRecordedValueBytes)
		if random.IntN(3) == 0 {
			transaction.notifyCell(history.Key{Table: key.Table, Row: key.Row, Column: weakColumn})
		}
	}
	return nil
}

// writeUnderReadLocks writes one cell after reading two, which is the shape of write skew.
func writeUnderReadLocks(ctx context.Context, random *rand.Rand, transaction *recordedTransaction) error {
	var keys []history.Key
	for _, index := range random.Perm(guardRowCount)[:3] {
		keys = append(keys, history.Key{Table: registerTable.name, Row: formatRow(index * registerTable.rowCount / guardRowCount), Column: guardColumn})
	}
	if _, err := transaction.getCells(ctx, keys[:2]...); err != nil {
		return err
	}
	transaction.lockForRead(keys[0])
	transaction.lockForRead(keys[1])
	writeRandomValue(random, transaction, keys[1+random.IntN(2)], maxRecordedValueBytes)
	return rpc.Sleep(ctx, drawDuration(random, 0, maxGuardDelay))
}
