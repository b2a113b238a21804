package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const (
	scenarioSplitInterval = 1500 * time.Millisecond
	// scenarioColumn is the column of the scenarios' own cells.
	scenarioColumn = "v"
)

// scenarios has a function for each name, which prepares the cluster before the faults. Its
// result runs the operation once, and compares the cluster with a model.
var scenarios = map[string]func(*scenario) (runRound func()){
	"blocks":             prepareBlocks,
	"expire":             prepareExpiry,
	"large_transactions": prepareLargeTransactions,
	"lost_quorum":        prepareLostQuorum,
	"remove_observer":    prepareObserverRemoval,
	"repair":             prepareRepair,
	"restore":            prepareRestore,
	"schema_upgrade":     prepareSchemaUpgrade,
	"tls":                prepareTLS,
}

// scenario repeats one operation under the faults of a seed, instead of the standard load.
type scenario struct {
	*simulation
	t      *testing.T
	random *rand.Rand
	pages  *pageModel
	// roundIndex starts at 1.
	roundIndex int
	// splitRows has rows, with their tables, at which shards are split during the faults.
	splitRows []string
	// requestSent is signaled when a command writes to its connection, if it has a receiver.
	requestSent chan struct{}
	commitCount int
}

// runScenario runs rounds until the faults have healed, and one more in the repaired cluster.
func (s *simulation) runScenario(t *testing.T, name string) {
	require.Contains(t, scenarios, name)
	c := &scenario{simulation: s, t: t, random: rand.New(rand.NewPCG(s.seed, scenarioStream)), requestSent: make(chan struct{})}
	c.pages = newPageModel(c)
	// The clients only connect.
	loadContext, stopLoad := context.WithCancel(context.Background())
	stopLoad()
	s.loadContext = loadContext
	forEachProcess(s.listProcesses(roleWorker, roleClient), (*process).start)
	runRound := scenarios[name](c)

	faultContext, endFaults := context.WithCancel(context.Background())
	var faults sync.WaitGroup
	faults.Go(func() {
		defer endFaults()
		s.injectFaults()
	})
	for _, inject := range []func(*fault){c.interruptRequests, c.splitShards} {
		f := &fault{simulation: s, random: splitRandom(c.random), ctx: faultContext}
		faults.Go(func() { inject(f) })
	}
	for c.roundIndex = 1; faultContext.Err() == nil; c.roundIndex++ {
		time.Sleep(drawSeconds(c.random, 0.1, 1.5))
		s.counts["rounds under faults"]++
		runRound()
	}
	faults.Wait()
	s.requireProgress("repair the stores", s.operator.CheckStoresRepaired)
	runRound()
	c.requireCommand("verify")
	forEachProcess(s.listProcesses(roleClient, roleWorker, roleGateway), (*process).Shutdown)
	s.requireProgress("release all locks", s.operator.CheckUnlocked)
	s.requireProgress("compare the replicas", s.operator.CheckStoresRepaired)
}

// interruptRequests kills a process shortly after a command has sent a request, which the
// planned faults rarely hit.
func (c *scenario) interruptRequests(f *fault) {
	f.name = "kill_in_request"
	for f.ctx.Err() == nil {
		select {
		case <-f.ctx.Done():
		case <-c.requestSent:
			if f.random.IntN(8) == 0 {
				time.Sleep(time.Duration(f.random.Int64N(int64(20 * (f.NetworkLatency + f.SyncLatency)))))
				f.forEachOwned(f.drawProcesses(1, operator.Choose(f.random, roleGateway, roleGateway, roleStore, roleWorker)), func(p *process) {
					p.Kill()
					f.sleepSeconds(0, 0.3)
					p.start()
				})
				f.sleepSeconds(0.5, 2)
			}
		}
	}
}

func (c *scenario) splitShards(f *fault) {
	rpc.Repeat(f.ctx, scenarioSplitInterval, func() {
		ctx, cancel := context.WithTimeout(f.ctx, scenarioSplitInterval)
		defer cancel()
		row := []byte(operator.Choose(f.random, c.splitRows...))
		if _, err := c.operator.Router.CallRow(ctx, row, &pb.Request{Body: &pb.Request_Split{Split: &pb.SplitRequest{}}}); err == nil {
			c.countFault("forced_split")
		}
	})
}

// requireEqual aborts unless the formatted values are equal. fmt sorts the keys of maps.
func (c *scenario) requireEqual(subject string, expected, actual any) {
	c.counts["check "+subject]++
	if expectedText, actualText := fmt.Sprint(expected), fmt.Sprint(actual); expectedText != actualText {
		c.abort(fmt.Errorf("round %d: %s:\nexpected %s\nactual   %s", c.roundIndex, subject, expectedText, actualText))
	}
}

// commitOnce commits write exactly once, however many attempts are undetermined.
func (c *scenario) commitOnce(write func(context.Context, client.ReadWriter) error) {
	c.commitCount++
	receiptKey := client.Key{Table: "scenario_receipts", Row: fmt.Sprint(c.commitCount), Column: scenarioColumn}
	c.requireProgress("commit "+receiptKey.String(), func(ctx context.Context) error {
		_, err := c.operator.Client.Update(ctx, func(transaction client.ReadWriter) error {
			if receipt, err := transaction.Get(ctx, receiptKey); err != nil || receipt.Exists {
				return err
			}
			transaction.Set(receiptKey, nil)
			return write(ctx, transaction)
		})
		return err
	})
}

// readSnapshot repeats read on new snapshots until it succeeds.
func (c *scenario) readSnapshot(step string, read func(context.Context, *client.Snapshot) error) {
	c.requireProgress(step, func(ctx context.Context) error {
		snapshot, err := c.operator.Client.NewSnapshot(ctx)
		if err != nil {
			return err
		}
		return read(ctx, snapshot)
	})
}

// runConcurrently returns once all tasks have.
func runConcurrently(tasks ...func()) {
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(task)
	}
	group.Wait()
}
