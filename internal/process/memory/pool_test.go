package memory

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOneAccountAtATimeExceedsLimitOfPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100)
		first, second, small := &Account{Pool: pool}, &Account{Pool: pool}, &Account{Pool: pool}
		first.ChargeBytes(40)
		second.ChargeBytes(40)
		first.ChargeBytes(1000)
		var hasGrown atomic.Bool
		go func() {
			second.ChargeBytes(40)
			hasGrown.Store(true)
		}()
		synctest.Wait()
		small.ChargeBytes(20)
		first.ChargeBytes(1000)
		first.ReleaseBytes(1999)
		synctest.Wait()
		require.False(t, hasGrown.Load())

		first.ReleaseBytes(1)
		synctest.Wait()
		require.True(t, hasGrown.Load())
		for _, account := range []*Account{first, second, small} {
			account.Close()
		}
		require.Zero(t, pool.usedBytes.Load())
		require.Empty(t, pool.overLimitSlot)
	})
}
