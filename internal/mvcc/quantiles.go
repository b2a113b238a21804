package mvcc

import "github.com/cutwater/cutwater/internal/lsm"

// ListQuantileRows returns up to maxCount sorted rows, each of which starts about an equal
// part of the fileBytes bytes that a view has in files. A large row appears repeatedly.
func ListQuantileRows(view *lsm.View, maxCount int) (rows [][]byte, fileBytes int64, err error) {
	keys, fileBytes, err := view.Partitions.ListRuns().ListQuantileKeys(&Schema, maxCount)
	if err != nil {
		return nil, 0, err
	}
	iterator := view.NewIterator(lsm.IteratorOptions{})
	for _, key := range keys {
		if iterator.Seek(key) {
			rows = append(rows, DecodeRow(iterator.GetKey()))
		}
	}
	return rows, fileBytes, iterator.Close()
}
