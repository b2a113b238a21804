package protocol_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/proto/pb"
)

// batchCutter delivers only a run of the rows of each prewrite, resolve and claim
// result, and loses the response until repetitions have delivered every row.
type batchCutter struct {
	// allRows is sorted. A resolve request has only a range, which is cut at these.
	allRows     [][]byte
	maxRowCount int

	mutex  sync.Mutex
	random *rand.Rand
	// delivered has the rows that have been acknowledged, by request.
	delivered map[string]map[string]bool
	cutCounts map[string]int
}

func mustDecodeRows(request *pb.PrewriteRequest) rowcodec.Batch {
	rows, err := rowcodec.DecodeRows(request)
	if err != nil {
		panic(err)
	}
	return rows
}

func (c *batchCutter) listRows(request *pb.Request) (kind string, rows [][]byte) {
	switch body := request.Body.(type) {
	case *pb.Request_Prewrite:
		for row := range mustDecodeRows(body.Prewrite).All() {
			rows = append(rows, bytes.Clone(row))
		}
		return "prewrite", rows
	case *pb.Request_FinishClaim:
		for _, result := range body.FinishClaim.Rows {
			rows = append(rows, result.Row)
		}
		return "claim result", rows
	case *pb.Request_Resolve:
		low, _ := slices.BinarySearchFunc(c.allRows, request.Start, bytes.Compare)
		high, _ := slices.BinarySearchFunc(c.allRows, request.End, bytes.Compare)
		return "resolve", c.allRows[low:high]
	default:
		return "", nil
	}
}

// restrictRequest replaces the body, which the sender will use again.
func restrictRequest(request *pb.Request, rows [][]byte, low, high int) {
	request.Start, request.End = rows[low], rowcodec.GetSuccessor(rows[high-1])
	if prewrite := request.GetPrewrite().CloneVT(); prewrite != nil {
		prewrite.Rows = mustDecodeRows(prewrite).Select(func(row []byte) bool {
			return bytes.Compare(row, request.Start) >= 0 && bytes.Compare(row, request.End) < 0
		})
		prewrite.CompressedRows = nil
		request.Body = &pb.Request_Prewrite{Prewrite: prewrite}
	} else if results := request.GetFinishClaim().CloneVT(); results != nil {
		results.Rows = results.Rows[low:high]
		request.Body = &pb.Request_FinishClaim{FinishClaim: results}
	}
}

func (c *batchCutter) cutRequest(request *pb.Request) responseInterceptor {
	kind, rows := c.listRows(request)
	if len(rows) < 2 {
		return nil
	}
	key := string(pb.MustMarshal(&pb.Request{Start: request.Start, Body: request.Body}))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.delivered[key] == nil {
		c.delivered[key] = map[string]bool{}
	}
	delivered := c.delivered[key]
	// The run starts at a row that is missing, and may repeat delivered ones.
	low := c.random.IntN(len(rows))
	for attempt := 0; attempt < len(rows) && delivered[string(rows[low])]; attempt++ {
		low = (low + 1) % len(rows)
	}
	high := min(low+1+c.random.IntN(c.maxRowCount), len(rows))
	restrictRequest(request, rows, low, high)
	if high-low < len(rows) {
		c.cutCounts[kind]++
	}
	return func(response *pb.Response) {
		if response.Failure != nil {
			return
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, row := range rows[low:high] {
			delivered[string(row)] = true
		}
		if len(delivered) < len(rows) {
			dropResponse(response)
		}
	}
}

// mirrorBalances keeps the counter "mirror:<row>" equal to the balance of each
// account, by adding differences: a lost or repeated run leaves it wrong.
func mirrorBalances(ctx context.Context, transaction client.ReadWriter, rows []string) error {
	for _, row := range rows {
		balance, err := transaction.Sum(ctx, parseKey("t:"+row))
		if err != nil {
			return err
		}
		mirrored, err := transaction.Sum(ctx, parseKey("mirror:"+row))
		if err != nil {
			return err
		}
		transaction.Add(parseKey("mirror:"+row), balance.GetValue(0)-mirrored.GetValue(0))
	}
	return nil
}

// runTransfer moves units from the first account to the others. Each balance is
// kept twice: in a counter, and in a cell that is read and rewritten.
func (f *fixture) runTransfer(c *client.Client, accounts []int) error {
	_, err := c.Update(f.ctx, func(transaction client.ReadWriter) error {
		for index, account := range accounts {
			key, amount := parseKey(fmt.Sprintf("t:%d", account)), int64(1)
			if index == 0 {
				amount = int64(1 - len(accounts))
			}
			cell, err := transaction.Get(f.ctx, key)
			if err != nil {
				return err
			}
			transaction.Set(key, rowcodec.Vector{amount}.AddEncoded(cell.Value).AppendEncoded(nil))
			transaction.Add(key, amount)
		}
		return nil
	})
	return err
}

// requireBalances returns the balances of a new snapshot, once they are checked.
func (f *fixture) requireBalances(accountCount int) (balances []int64) {
	f.t.Helper()
	timestamp, total := f.allocateTimestamp(), int64(0)
	for account := range accountCount {
		row := fmt.Sprintf("t:%d", account)
		balance := rowcodec.Vector{0}.AddEncoded([]byte(f.getValueAt(row, timestamp)))[0]
		require.Equal(f.t, balance, f.getSumAt(row, timestamp), "row %s", row)
		balances, total = append(balances, balance), total+balance
	}
	require.Zero(f.t, total, "balances %v", balances)
	return balances
}

// Only a row is atomic: transfers keep their total at every snapshot, and are
// observed exactly once, however their batches are cut and reordered.
func TestProtocolSurvivesCutBatches(t *testing.T) {
	t.Parallel()
	const accountCount, writerCount, transferCount, accountsPerTransfer = 10, 3, 8, 5
	for name, maxRowCount := range map[string]int{"single rows": 1, "random runs": 3} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				f.enableResolvers()
				f.splitAt("t:5")
				cutter := &batchCutter{maxRowCount: maxRowCount, random: rand.New(rand.NewPCG(1, 1)), delivered: map[string]map[string]bool{}, cutCounts: map[string]int{}}
				for _, table := range []string{"mirror", "t"} {
					for account := range accountCount {
						cutter.allRows = append(cutter.allRows, fmt.Appendf(nil, "%s:%d", table, account))
					}
				}
				c := f.cluster.NewClient(interceptRequests(cutter.cutRequest))
				mirror := observer.Observer{Name: "mirror", Table: "t", Column: column, Observe: mirrorBalances}
				f.startWorker(c, mirror)

				expected := make([]int64, accountCount)
				var writers errgroup.Group
				random := rand.New(rand.NewPCG(2, 2))
				for range writerCount {
					var transfers [][]int
					for range transferCount {
						accounts := random.Perm(accountCount)[:accountsPerTransfer]
						for _, account := range accounts {
							expected[account]++
						}
						expected[accounts[0]] -= accountsPerTransfer
						transfers = append(transfers, accounts)
					}
					writers.Go(func() (err error) {
						for index := 0; err == nil && index < len(transfers); index++ {
							err = f.runTransfer(c, transfers[index])
						}
						return err
					})
				}
				result := make(chan error, 1)
				go func() { result <- writers.Wait() }()
				f.waitUntil("the writers finish", func() bool {
					f.requireBalances(accountCount)
					return len(result) > 0
				})
				require.NoError(t, <-result)
				require.Equal(t, expected, f.requireBalances(accountCount))

				f.waitForObserver(mirror)
				for account, balance := range expected {
					require.Equal(t, balance, f.getSum(fmt.Sprintf("mirror:%d", account)), "account %d", account)
				}
				cutter.mutex.Lock()
				defer cutter.mutex.Unlock()
				require.Len(t, cutter.cutCounts, 3, "each kind of batch must have been cut: %v", cutter.cutCounts)
			})
		})
	}
}
