package ranking

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
)

func TestCacheReturnsOnlyTheLastValueOfAKey(t *testing.T) {
	for _, capacityBytes := range []int{cacheBytesPerSlot, 1000, 5 * minCacheBytes} {
		random, cache := rand.New(rand.NewPCG(1, 2)), &cellCache{capacityBytes: capacityBytes}
		expected, hitCount := map[client.Key][]byte{}, 0
		for step := range 50_000 {
			key := buildKey(Tables[random.IntN(2)], fmt.Sprint(drawSkewed(random, capacityBytes/32)))
			if value, isCached := cache.findValue(key); isCached {
				require.Equal(t, expected[key], value)
				hitCount++
			}
			expected[key] = bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(11)))
			cache.storeCell(key, expected[key])
		}
		require.Greater(t, hitCount, 5000)
		require.Equal(t, capacityBytes, len(cache.ring)+slotBytes*len(cache.slots))
	}
}
