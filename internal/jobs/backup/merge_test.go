package backup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

func writeTestBackup(t *testing.T, root location.Directory, index int, chunks ...*pb.BackupChunk) location.Directory {
	manifest, directory := Manifest{ID: fmt.Sprint(index)}, root.GetSubdirectory(fmt.Sprint(index))
	if index > 0 {
		manifest.Base = BaseReference{fmt.Sprint(index - 1), fmt.Sprint("../", index-1)}
	}
	require.NoError(t, manifest.Snapshot.UnmarshalText(fmt.Append(nil, index+1)))
	writer := &Writer{directory: directory, files: map[string]File{}}
	require.NoError(t, writer.WriteFile(t.Context(), RowFilePrefix, "", func(yield func([]byte, error) bool) {
		for _, chunk := range chunks {
			yield(api.CompressChunk(pb.MustMarshal(chunk)), nil)
		}
	}))
	_, err := writer.Finish(t.Context(), manifest)
	require.NoError(t, err)
	return directory
}

func FuzzMergeOfValidChunksIsValid(f *testing.F) {
	buildBatch := func(row string, mutations ...rowcodec.Mutation) []byte {
		var encoded rowcodec.Mutations
		for _, mutation := range mutations {
			encoded = encoded.Append(mutation)
		}
		return rowcodec.Batch(nil).Append(nil, []byte(row), encoded)
	}
	set := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("s"), Value: []byte("value")}
	copied := rowcodec.Mutation{Operation: rowcodec.OperationCopy, Column: []byte("i"), Value: rowcodec.NewReference("s", 0)}
	f.Add(buildBatch("t:a", copied, set), buildBatch("t:a", rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: set.Column}), buildBatch("t:b", set))
	f.Fuzz(func(t *testing.T, fullCells, changedCells, changedCounters []byte) {
		root := location.Local(t.TempDir())
		writeTestBackup(t, root, 0, &pb.BackupChunk{Cells: fullCells})
		reader, err := Open(t.Context(), writeTestBackup(t, root, 1, &pb.BackupChunk{Cells: changedCells, Counters: changedCounters}))
		require.NoError(t, err)
		for content, err := range reader.ReadChunks(t.Context(), reader.Files[0]) {
			if err != nil {
				require.ErrorContains(t, err, "the backup is damaged")
				continue
			}
			_, err = decodeChunk(content)
			require.NoError(t, err)
		}
	})
}
