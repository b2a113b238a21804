package queue

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestGoroutinePoolRunsAllTasksAtOnceAndKeepsFewGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxIdleCount = 3
		ctx, cancel := context.WithCancel(t.Context())
		pool := NewGoroutinePool(ctx, maxIdleCount)
		runTasks := func(taskCount, expectedIdleDuring, expectedIdleAfter int64) {
			var startedCount atomic.Int64
			release := make(chan struct{})
			for range taskCount {
				pool.StartTask(func() {
					startedCount.Add(1)
					<-release
				})
			}
			synctest.Wait()
			require.Equal(t, taskCount, startedCount.Load())
			require.Equal(t, expectedIdleDuring, pool.idleCount.Load())
			close(release)
			synctest.Wait()
			require.Equal(t, expectedIdleAfter, pool.idleCount.Load())
		}
		runTasks(10, 0, maxIdleCount)
		runTasks(1, maxIdleCount-1, maxIdleCount)
		cancel()
		runTasks(2, 0, 0)
	})
}
