package protocol_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// Unbounded checks from every store would keep a stalled shard of primary rows stalled.
func TestStoreBoundsItsUnansweredLockChecks(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const maxConcurrentSweeps, attemptsPerCheck = 16, 10
		f := startFixture(t, clustertest.Options{StoreCount: 1, ReplicaCount: 1})
		f.splitAt("t:m")
		for index := range 3 * maxConcurrentSweeps {
			f.beginRaw("t:a").prewriteEach(newSet(fmt.Sprint([]string{"t:b", "t:z"}[index%2], index), "x"))
		}

		// After a restart, the locks of both shards become due together.
		var mutex sync.Mutex
		attemptCounts, maxAttemptCount := map[uint64]int{}, 0
		f.cluster.StoreNodes[0].Stop()
		f.interceptCheck.Store(new(requestInterceptor(func(request *pb.Request) responseInterceptor {
			mutex.Lock()
			defer mutex.Unlock()
			startTimestamp := request.GetDecide().StartTimestamp
			attemptCounts[startTimestamp]++
			maxAttemptCount = max(maxAttemptCount, attemptCounts[startTimestamp])
			return dropRequest(request)
		})))
		f.cluster.StoreNodes[0].Start()
		var checkedCount int
		f.waitUntil("the store has repeated its checks", func() bool {
			mutex.Lock()
			defer mutex.Unlock()
			checkedCount = len(attemptCounts)
			return checkedCount >= maxConcurrentSweeps && maxAttemptCount >= attemptsPerCheck
		})
		require.Equal(t, maxConcurrentSweeps, checkedCount)

		f.enableResolvers()
		f.waitUntil("every lock is resolved", func() bool { return f.getProgress("t:b").LockedRowCount+f.getProgress("t:z").LockedRowCount == 0 })
	})
}
