package mvcc

import "github.com/cutwater/cutwater/internal/storage/lsm"

// ListQuantileRows returns up to maxCount sorted rows, each of which starts about an equal
// part of the fileBytes bytes that a view has in files. A large row appears repeatedly.
func ListQuantileRows(view *lsm.View, maxCount int) (rows [][]byte, fileBytes int64, err error) {
	keys, fileBytes, err := view.Partitions.ListRuns().ListQuantileKeys(&Schema, maxCount)
	for _, key := range keys {
		rows = append(rows, DecodeRow(key))
	}
	return rows, fileBytes, err
}
