package mvcc

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/lsm"
)

// FindMiddleRow returns the first row of a view that has about byteCount bytes of
// data below it, or nil if there is none. It is not the view's first row.
func FindMiddleRow(view *lsm.View, byteCount int64) (row []byte, err error) {
	key, bytesBelow, err := view.Partitions.ListRuns().FindKey(byteCount)
	if err != nil {
		return nil, err
	}
	iterator := view.NewIterator(lsm.IteratorOptions{})
	for iterator.Seek(key); iterator.IsValid(); iterator.Next() {
		if bytesBelow += int64(len(iterator.GetKey()) + len(iterator.GetValue())); bytesBelow >= byteCount {
			key = iterator.GetKey()
			// The byte 0 ends a row, so 1 in its place is above all the row's keys.
			if iterator.Seek(append(bytes.Clone(key[:getRowPrefixLength(key)-1]), 1)) {
				row = DecodeRow(iterator.GetKey())
			}
			break
		}
	}
	return row, iterator.Close()
}
