package scheduler

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/scheduler/internal/policy"
)

const (
	stateTable                = "state"
	testTaskCount, stepCount  = 6, 4
	finishedVersion           = "finished"
	firstPhase, secondPhase   = "first", "second"
	stepDuration, longTimeout = 300 * time.Millisecond, time.Hour
)

var (
	versionKey  = client.Key{Table: "input", Row: "version", Column: "v"}
	errFinished = errors.New("the job is finished")
)

func runWithCluster(t *testing.T, test func(*testing.T, *clustertest.Cluster)) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		test(t, clustertest.Start(t, clustertest.Options{Network: new(memnet.Network)}))
	})
}

// newCountingJob returns a job whose steps each add 1 to their own counter, in the row of their plan. Finish
// checks that the last plan of each phase has counted every step once. beforeCommit runs inside each step.
func newCountingJob(t *testing.T, cluster *client.Client, beforeCommit func(context.Context) error) Job {
	newPhase := func(name string) Phase {
		return Phase{
			Name: name, Unit: "steps",
			PlanTasks: func(ctx context.Context) (tasks []Task, _ error) {
				planID, err := cluster.AllocateTimestamp(ctx)
				for index := range byte(testTaskCount) {
					tasks = append(tasks, Task{Start: []byte{index, 0}, End: []byte(planID.String()), Size: stepCount})
				}
				return tasks, err
			},
			RunStep: func(ctx context.Context, commit CommitFunc) error {
				step := func(transaction client.ReadWriter, task Task) (*Task, int64, error) {
					column := fmt.Sprintf("%x", task.Start)
					transaction.Add(client.Key{Table: name, Row: string(task.End), Column: column}, 1)
					if task.Start[1]++; task.Start[1] == stepCount {
						return nil, 1, beforeCommit(ctx)
					}
					task.Size--
					return &task, 1, beforeCommit(ctx)
				}
				_, err := commit(client.WriteOptions{}, step)
				return err
			},
		}
	}
	return Job{
		ID: "test", Name: "counting", Options: Options{Parallelism: 3, MinStallTimeout: 20 * time.Second},
		ReadVersion: func(ctx context.Context, reader client.Reader) (string, error) {
			cell, err := reader.Get(ctx, versionKey)
			if string(cell.Value) == finishedVersion {
				err = errFinished
			}
			return cell.Timestamp.String(), err
		},
		NewPhases: func() []Phase { return []Phase{newPhase(firstPhase), newPhase(secondPhase)} },
		Finish: func(ctx context.Context, transaction client.ReadWriter) error {
			transaction.Set(versionKey, []byte(finishedVersion))
			return checkCounters(ctx, t, transaction, cluster.GetHistoryStart())
		},
	}
}

func checkCounters(ctx context.Context, t *testing.T, reader client.Reader, historyStart client.Timestamp) error {
	version, err := reader.Get(ctx, client.Key{Table: "input", Row: "restart", Column: "v"})
	if err != nil {
		return err
	}
	for _, table := range []string{firstPhase, secondPhase} {
		lastPlanID, counterCount := "", 0
		for counter, err := range reader.ScanCounters(ctx, client.Range{Table: table}) {
			if err != nil {
				return err
			} else if counter.Row != lastPlanID {
				lastPlanID, counterCount = counter.Row, 0
			}
			counterCount++
			assert.EqualValues(t, 1, counter.GetValue(0), "the step %s has taken effect twice", counter.Key)
		}
		assert.Equal(t, testTaskCount*stepCount, counterCount, "phase %s", table)
		assert.Greater(t, lastPlanID, max(version.Timestamp, historyStart).String(), "the plan precedes a restart")
	}
	return nil
}

// restartJob changes the version, unless the job is finished.
func restartJob(ctx context.Context, cluster *client.Client) error {
	_, err := cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cell, err := transaction.Get(ctx, versionKey)
		if string(cell.Value) != finishedVersion {
			transaction.Set(versionKey, nil)
			transaction.Set(client.Key{Table: "input", Row: "restart", Column: "v"}, nil)
		}
		return err
	})
	return err
}

// Processes overlap, are killed without a last write, and are paused inside their steps, while the
// version and the history change.
func TestJobTakesEachStepOnceThroughFaults(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *clustertest.Cluster) { runFaultyJob(t, cluster, seed) })
		})
	}
}

func runFaultyJob(t *testing.T, cluster *clustertest.Cluster, seed uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), longTimeout)
	defer cancel()
	random, operator := rand.New(rand.NewPCG(seed, 0)), cluster.NewClient()
	var processes sync.WaitGroup
	var killFunctions []func()
	startProcess := func() {
		process, pauses := cluster.NewClient(), make(chan time.Duration, 2)
		for range cap(pauses) {
			pauses <- time.Duration(random.IntN(30)) * time.Second
		}
		close(pauses)
		job := newCountingJob(t, process, func(context.Context) error {
			time.Sleep(stepDuration + <-pauses)
			return nil
		})
		processContext, cancel := context.WithCancel(ctx)
		killFunctions = append(killFunctions, func() {
			_ = process.Close()
			cancel()
		})
		processes.Go(func() {
			err := client.ErrUnavailable
			for client.IsTransient(err) && processContext.Err() == nil {
				err = New(process, stateTable).Execute(processContext, job)
			}
			isExpected := err == nil || errors.Is(err, errFinished) || errors.Is(err, client.ErrClusterReplaced)
			assert.True(t, isExpected || processContext.Err() != nil, err)
		})
	}
	startProcess()
	for range 8 {
		time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
		switch fault := random.IntN(8); {
		case fault < 4:
			killFunctions[0]()
			killFunctions = killFunctions[1:]
		case fault == 4:
			require.NoError(t, restartJob(ctx, operator))
		case fault == 5:
			cluster.Recover(cluster.StoreNodes...)
			operator = cluster.NewClient()
		}
		startProcess()
	}
	processes.Wait()
	snapshot, err := operator.NewSnapshot(ctx)
	require.NoError(t, err)
	version, err := snapshot.Get(ctx, versionKey)
	require.NoError(t, err)
	require.Equal(t, finishedVersion, string(version.Value))
	cells, _, err := scanValues[any](ctx, snapshot, client.Range{Table: stateTable})
	require.NoError(t, err)
	require.Empty(t, cells)
}

func TestFailedJobIsListedAndResumedWithoutTakeoverTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		process, errStep := cluster.NewClient(), errors.New("the step has failed")
		jobs, startTime := New(process, stateTable), time.Now()
		failing := newCountingJob(t, process, func(ctx context.Context) error {
			if time.Since(startTime) > 6*time.Second {
				return errStep
			}
			return sleep(ctx, time.Second)
		})
		require.ErrorIs(t, jobs.Execute(t.Context(), failing), errStep)
		list, err := jobs.ListProgress(t.Context())
		require.NoError(t, err)
		require.Len(t, list, 1)
		require.Equal(t, []string{"counting", firstPhase, "steps"}, []string{list[0].Name, list[0].Phase, list[0].Unit})
		require.InDelta(t, 0.6, list[0].Fraction, 0.2)
		require.InDelta(t, 3, list[0].Rate, 1)
		require.Positive(t, list[0].RemainingMilliseconds)

		startTime = time.Now()
		require.NoError(t, jobs.Execute(t.Context(), newCountingJob(t, process, func(context.Context) error { return nil })))
		require.Less(t, time.Since(startTime), policy.TakeoverTimeout, "in virtual time")
	})
}

func TestReportOfKilledCommandExpires(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		jobs := New(cluster.NewClient(), stateTable)
		requireList := func(expected ...Progress) {
			list, err := jobs.ListProgress(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, list)
		}
		killed, running := Progress{Name: "killed"}, Progress{Name: "running"}
		require.NoError(t, jobs.ReportProgress(t.Context(), "1", killed))
		requireList(killed)
		time.Sleep(2 * reportLifetime)
		requireList()
		require.NoError(t, jobs.ReportProgress(t.Context(), "2", running))
		requireList(running)
		require.NoError(t, jobs.ReportProgress(t.Context(), "2", Progress{}))
		snapshot, err := jobs.cluster.NewSnapshot(t.Context())
		require.NoError(t, err)
		cells, _, err := jobs.scanRecords(t.Context(), snapshot)
		require.NoError(t, err)
		require.Empty(t, cells)
	})
}

// Each partition runs twice at once, and once more afterwards.
func TestAllRunsOfPartitionGetEqualTasks(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		const taskCount, partitionCount = 41, 4
		jobs := New(cluster.NewClient(), stateTable)
		claimAll := func(partitionIndex int) (tasks []int) {
			partition := client.Partition{Index: partitionIndex, Count: partitionCount}
			for {
				task, exists, err := jobs.ClaimTask(t.Context(), Claim{"claims", taskCount, partition, len(tasks)})
				if !assert.NoError(t, err) || !exists {
					return tasks
				}
				tasks = append(tasks, task)
				time.Sleep(time.Duration(partitionIndex/2) * time.Second)
			}
		}
		var runs sync.WaitGroup
		var results [2][partitionCount][]int
		for index := range 2 * partitionCount {
			runs.Go(func() { results[index%2][index/2] = claimAll(index / 2) })
		}
		runs.Wait()
		for index, tasks := range results[0] {
			require.Equal(t, tasks, results[1][index])
			require.Equal(t, tasks, claimAll(index))
		}
		allTasks := slices.Concat(results[0][:]...)
		require.Len(t, allTasks, taskCount)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(allTasks))), taskCount)
		require.Greater(t, len(results[0][0]), len(results[0][3]))

		_, _, err := jobs.ClaimTask(t.Context(), Claim{Row: "other", TaskCount: taskCount, Index: 1})
		require.ErrorIs(t, err, ErrInvalidClaim)
	})
}
