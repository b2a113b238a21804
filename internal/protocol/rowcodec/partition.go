package rowcodec

import "github.com/zeebo/xxh3"

// IsInPartition reports whether the changes of group, a row key up to its first byte 0 or 1, are in the partition
// index of count, which is zero for all rows. The result must never change: consumers keep the rows of their partition.
func IsInPartition(group []byte, index, count uint32) bool {
	return count == 0 || xxh3.Hash(group)%uint64(count) == uint64(index)
}
