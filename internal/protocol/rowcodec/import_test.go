package rowcodec

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func FuzzDecodeImport(f *testing.F) {
	rows := Batch(nil).Append(nil, []byte("t:m"), Mutations(nil).Append(Mutation{Operation: OperationSet, Column: []byte("c"), Value: bytes.Repeat([]byte("value"), 300)}))
	for _, command := range []*pb.ImportCommand{{Rows: rows}, {Rows: rows, CompressedRows: rows}, {Chunk: &pb.BackupChunk{Cells: rows}}, {BatchNumber: MaxImportBatchCount}} {
		f.Add(pb.MustMarshal(command))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var command pb.ImportCommand
		if command.UnmarshalVT(encoded) != nil {
			return
		}
		decoded, err := DecodeImport(&command, []byte("t:a"), []byte("t:z"))
		if err != nil {
			return
		}
		require.Less(t, command.BatchNumber, uint64(MaxImportBatchCount))
		for _, batch := range []Batch{decoded, command.Chunk.GetCells(), command.Chunk.GetCounters()} {
			for row, mutations := range batch.All() {
				require.True(t, string(row) >= "t:a" && string(row) < "t:z" && len(mutations) > 0, "row %q", row)
			}
		}
	})
}
