package backup

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// A backup of v0.4.0 has the ID of its index only in its manifest. A restore adds the record of that
// ID, so that "revert" knows the backup as that of an ancestor.

func (r *Reader) findIDRecord(chunk *pb.BackupChunk) {
	record := linkindex.NewIDRecord(r.IndexID)
	recordRow := rowcodec.EncodeRowKey(record.Table, record.Row)
	for row := range rowcodec.Batch(chunk.Cells).AllFrom(recordRow) {
		if bytes.Equal(row, recordRow) {
			r.hasIDRecord.Store(true)
		}
		break
	}
}

// BuildIDChunk follows CheckContent. It returns a chunk with the record of the backup's index ID,
// or nil if the checked files have that record, or the backup names no index.
func (r *Reader) BuildIDChunk() []byte {
	if r.IndexID == 0 || r.hasIDRecord.Load() {
		return nil
	}
	record := linkindex.NewIDRecord(r.IndexID)
	mutation := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte(record.Column), Value: record.Value}
	cells := rowcodec.Batch(nil).AppendMutation(nil, rowcodec.EncodeRowKey(record.Table, record.Row), mutation)
	return api.CompressChunk(pb.MustMarshal(&pb.BackupChunk{Cells: cells}))
}
