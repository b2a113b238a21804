package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupCacheKeepsPopularGroupWithinCapacity(t *testing.T) {
	t.Parallel()
	const capacityBytes = 128 << 10
	cache, address := newGroupCache(capacityBytes), blockAddress{fileNumber: 1}
	popular := groupEntries{[]byte("popular/"), []byte("entries")}
	cache.addEntries(address, popular)
	for index := range 1000 {
		for range popularHitCount * popularHitCount {
			actual, _ := cache.findEntries(address, popular.group)
			require.Equal(t, popular, actual)
		}
		group := fmt.Appendf(nil, "%03d/", index)
		_, isCached := cache.findEntries(address, group)
		require.False(t, isCached, "group %q has the entries of another group of its block", group)
		cache.addEntries(address, groupEntries{group, bytes.Repeat(group, 1500)})
		cachedBytes := 0
		for slotIndex := range cache.slots {
			cachedBytes += len(cache.slots[slotIndex].entries)
		}
		require.LessOrEqual(t, cachedBytes, capacityBytes)
	}
}
