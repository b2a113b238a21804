package scheduler

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func countTasks(taskCount int, takenCount *atomic.Int64) iter.Seq2[int, error] {
	return func(yield func(int, error) bool) {
		for task := 0; task < taskCount && takenCount.Add(1) > 0 && yield(task, nil); task++ {
		}
	}
}

func TestRunTakesTasksOnlyForFreeSlotsAndStopsAtFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var takenCount atomic.Int64
		errTask := errors.New("the task has failed")
		runTask := func(ctx context.Context, task int, _ func()) error {
			if task == 2 {
				return errTask
			}
			<-ctx.Done()
			return ctx.Err()
		}
		require.ErrorIs(t, Run(t.Context(), Options{Parallelism: 3}, countTasks(100, &takenCount), runTask), errTask)
		require.EqualValues(t, 3, takenCount.Load())
	})
}

func TestRunRepeatsOnlyTasksThatReportNoProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stuckTask, reportingTask, silentTask = 0, 1, 2
		var attemptCounts, runningCounts [3]atomic.Int64
		runTask := func(ctx context.Context, task int, reportProgress func()) error {
			assert.EqualValues(t, 1, runningCounts[task].Add(1))
			defer runningCounts[task].Add(-1)
			if attemptCounts[task].Add(1) == 1 && task == stuckTask {
				<-ctx.Done()
				time.Sleep(time.Hour) // The next attempt waits for this one.
			}
			for range 30 {
				if err := sleep(ctx, time.Second); err != nil {
					return err
				} else if task == reportingTask {
					reportProgress()
				}
			}
			return nil
		}
		options := Options{Parallelism: 3, MinStallTimeout: 10 * time.Second}
		require.NoError(t, Run(t.Context(), options, countTasks(3, new(atomic.Int64)), runTask))
		require.EqualValues(t, 2, attemptCounts[stuckTask].Load())
		require.EqualValues(t, 1, attemptCounts[reportingTask].Load())
		require.EqualValues(t, 3, attemptCounts[silentTask].Load(), "it fails after 10 s and after 20 s")
	})
}
