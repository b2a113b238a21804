package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func newBlockOfOneEntry(selectedGroup, value []byte) *decodedBlock {
	block := &decodedBlock{selectedGroup: selectedGroup}
	block.appendEntry(len(selectedGroup), selectedGroup, value)
	return block
}

func TestEntryCacheKeepsPopularGroupWithinCapacity(t *testing.T) {
	t.Parallel()
	const capacityBytes = 128 << 10
	cache, address := newEntryCache(bytesPerGroupSlot, func() int64 { return capacityBytes }), blockAddress{fileNumber: 1}
	popular := newBlockOfOneEntry([]byte("popular/"), []byte("value"))
	cache.addEntries(address, popular)
	for index := range 1000 {
		for range popularHitCount * popularHitCount {
			require.Equal(t, popular, cache.findEntries(address, popular.selectedGroup))
		}
		group := fmt.Appendf(nil, "%03d/", index)
		require.Nil(t, cache.findEntries(address, group), "group %q has the entries of another group of its block", group)
		cache.addEntries(address, newBlockOfOneEntry(group, bytes.Repeat(group, 1500)))
		cachedBytes := 0
		for slotIndex := range cache.slots {
			cachedBytes += cache.slots[slotIndex].block.countBytes()
		}
		require.LessOrEqual(t, cachedBytes, capacityBytes)
	}
}

func TestBlockCacheAdmitsFreelyOnlyWhileItHasSpace(t *testing.T) {
	t.Parallel()
	const blockCount = 10 * missesPerEviction
	capacityBytes, block := int64(2<<20), newBlockOfOneEntry(nil, make([]byte, 60<<10))
	cache := newEntryCache(bytesPerBlockSlot, func() int64 { return capacityBytes })
	readFile := func(number uint64) (admittedCount int) {
		for offset := range int64(blockCount) {
			if address := (blockAddress{number, offset}); cache.admitBlock(address) {
				cache.addEntries(address, block)
				admittedCount++
			}
		}
		require.LessOrEqual(t, cache.byteCount.Load(), capacityBytes)
		return admittedCount
	}
	require.Greater(t, readFile(1), 2*blockCount/missesPerEviction)
	require.Equal(t, blockCount/missesPerEviction, readFile(2))
	cache.removeFile(&File{Number: 1})
	require.Positive(t, cache.byteCount.Load())
	cache.removeFile(&File{Number: 2})
	require.Zero(t, cache.byteCount.Load())

	readFile(3)
	capacityBytes = 0
	cache.evictExcess()
	require.Zero(t, readFile(4))
}
