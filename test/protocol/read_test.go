package protocol_test

import (
	"fmt"
	"iter"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

func countResults[T any](results iter.Seq2[T, error]) (resultCount int, _ error) {
	for _, err := range results {
		if err != nil {
			return 0, err
		}
		resultCount++
	}
	return resultCount, nil
}

// A reader that opened its iterator before it checked the locks, or checked none,
// would miss a commit below its timestamp that is applied while it reads.
func TestReaderSeesCommitThatIsAppliedWhileItWaits(t *testing.T) {
	t.Parallel()
	rows := client.Range{Table: "t", Start: "m"}
	sumAndScan := func(f *fixture, reader client.Reader) (int, error) {
		counter, cells, err := reader.SumAndScan(f.ctx, parseKey("t:n").Column, client.Range{Table: "t", Start: "n"})
		return len(counter.Values) + len(cells), err
	}
	countChanges := func(f *fixture, reader client.Reader) (int, error) {
		return countResults(reader.(*client.Snapshot).ScanChanges(f.ctx, rows, 1))
	}
	for name, test := range map[string]struct {
		write rowWrite
		read  func(*fixture, client.Reader) (resultCount int, err error)
	}{
		"get": {newSet("t:n", "x"), func(f *fixture, reader client.Reader) (int, error) {
			cell, err := reader.Get(f.ctx, parseKey("t:n"))
			return len(cell.Value), err
		}},
		"sum": {newAdd("t:n", 1), func(f *fixture, reader client.Reader) (int, error) {
			counter, err := reader.Sum(f.ctx, parseKey("t:n"))
			return len(counter.Values), err
		}},
		"scan": {newSet("t:n", "x"), func(f *fixture, reader client.Reader) (int, error) { return countResults(reader.Scan(f.ctx, rows)) }},
		"counter scan": {newAdd("t:n", 1), func(f *fixture, reader client.Reader) (int, error) {
			return countResults(reader.ScanCounters(f.ctx, rows))
		}},
		"sum with a scan": {newAdd("t:n", 1), sumAndScan},
		"scan with a sum": {newSet("t:n", "x"), sumAndScan},
		"cell changes":    {newSet("t:n", "x"), countChanges},
		"counter changes": {newAdd("t:n", 1), countChanges},
	} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{})
				x := f.beginRaw("t:a")
				x.prewriteEach(newSet("t:a", "x"))
				require.NoError(t, x.tryPrewrite(newSet("t:b", "x"), test.write))
				x.commitPrimary()
				snapshot := f.openSnapshot(f.allocateTimestamp())
				result := make(chan string, 1)
				go func() { result <- fmt.Sprint(test.read(f, snapshot)) }()
				f.waitUntil("the reader waits or returns", func() bool { return len(result) > 0 || f.getEventCount("read_lock_waits") > 0 })
				// The release of another row of the lock record must not end the wait.
				x.resolveRows("t:b")
				x.resolveRows("t:n")
				require.Equal(t, "1 <nil>", <-result)
			})
		})
	}
}

func TestReaderIgnoresLocksThatCannotAffectIt(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCells("old", "t:m", "t:n", "t:o")
		f.waitForAllStable()
		f.beginRaw("t:a").prewriteEach(newSet("t:a", "x"))
		before := f.allocateTimestamp()
		x := f.beginRaw("t:z")
		require.NoError(t, x.tryPrewrite(newSet("t:m", "new"), newAdd("t:n", 1), newSet("t:p", "new")))
		require.Equal(t, "old", f.getValueAt("t:m", before))
		require.Equal(t, "old", f.getValue("t:n"))
		require.Zero(t, f.getSum("t:m"))
		cellCount, err := countResults(f.openSnapshot(f.allocateTimestamp()).Scan(f.ctx, client.Range{Table: "t", Start: "n", End: "p"}))
		require.NoError(t, err)
		require.Equal(t, 2, cellCount)
	})
}

// The locks of this test are released only after the views return, so a view that
// waited would time out.
func TestViewRestartsBelowLockInAnotherShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.splitAt("t:l", "t:s")
		rows := []string{"t:a", "t:m", "t:z"}
		f.setCells("1", rows...)
		f.waitForAllStable()
		x := f.beginRaw("t:a")
		x.prewriteEach(newSet("t:a", "2"), newSet("t:m", "2"), newSet("t:z", "2"))
		x.commitPrimary()
		x.resolveRows("t:m")
		f.waitForStable("t:a")
		f.waitForStable("t:m")

		var values string
		var runCount int
		getInOrder := func(reader client.Reader) error {
			values, runCount = "", runCount+1
			for _, row := range rows {
				cell, err := reader.Get(f.ctx, parseKey(row))
				if err != nil {
					return err
				}
				values += string(cell.Value)
			}
			return nil
		}
		getInParallel := func(reader client.Reader) error {
			cells, err := reader.BatchGet(f.ctx, []client.Key{parseKey(rows[0]), parseKey(rows[1]), parseKey(rows[2])})
			values = ""
			for _, cell := range cells {
				values += string(cell.Value)
			}
			return err
		}
		scanIgnoringErrors := func(reader client.Reader) error {
			values = ""
			for cell, err := range reader.Scan(f.ctx, client.Range{Table: "t"}) {
				if err == nil {
					values += string(cell.Value)
				}
			}
			return nil
		}
		for _, read := range []func(client.Reader) error{getInOrder, getInParallel, scanIgnoringErrors} {
			timestamp, err := f.client.View(f.ctx, 0, read)
			require.NoError(t, err)
			require.Equal(t, "111", values)
			require.Less(t, uint64(timestamp), x.commitTimestamp)
		}
		require.Equal(t, 2, runCount)

		// With a minimum above the lock, the view has to wait for it.
		var hasWaited atomic.Bool
		waitingClient := f.cluster.NewClient(interceptRequests(func(*pb.Request) responseInterceptor {
			return func(response *pb.Response) {
				if response.GetFailure().GetCode() == pb.Failure_PENDING {
					hasWaited.Store(true)
					f.enableResolvers()
				}
			}
		}))
		timestamp, err := waitingClient.View(f.ctx, client.Timestamp(x.commitTimestamp), getInOrder)
		require.NoError(t, err)
		require.True(t, hasWaited.Load())
		require.Equal(t, "222", values)
		require.GreaterOrEqual(t, uint64(timestamp), x.commitTimestamp)
	})
}

// A transaction can still commit below a timestamp that is not stable, so a scan there
// must not record that it found the rows empty.
func TestScanAboveStableTimestampRecordsNoGap(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		_, err := f.client.Update(f.ctx, func(transaction client.ReadWriter) error {
			for index := range 5000 {
				transaction.Delete(parseKey(fmt.Sprintf("t:%04d", index)))
			}
			return nil
		})
		require.NoError(t, err)
		f.waitForAllStable()
		storeID := f.findShard("t:").Membership.Members[0].NodeId
		scan := &pb.ReadRequest{Timestamp: f.allocateTimestamp() + 1<<40, Limit: 10}
		countCells := func() int {
			response, err := f.router.CallStore(f.ctx, storeID, &pb.Request{Start: []byte("t:"), End: []byte("t;"), Body: &pb.Request_Read{Read: scan}})
			require.NoError(t, err)
			return len(response.Read.Cells)
		}
		require.Zero(t, countCells())
		f.setCells("x", "t:2500")
		require.Equal(t, 1, countCells())
	})
}
