package queue

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongMutexSerializesHoldersInVirtualTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex LongMutex
		var holders sync.WaitGroup
		startTime := time.Now()
		for range 3 {
			holders.Go(func() {
				mutex.Lock()
				defer mutex.Unlock()
				time.Sleep(time.Second)
			})
		}
		holders.Wait()
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}
