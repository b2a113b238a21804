package mvcc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func TestIncrementIsTheSameAfterFlushesAndCollections(t *testing.T) {
	m, column := newModelledEngine(t), []byte("source")
	deletion := rowcodec.Mutation{Operation: rowcodec.OperationDelete, Column: column}
	buildAddition := func(delta int64) rowcodec.Mutation {
		return rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: column, Value: rowcodec.Vector{delta}.AppendEncoded(nil)}
	}
	for _, row := range []string{"changed", "deleted", "unchanged", "changed"} {
		m.writeSimilarValue(row, string(column))
		m.commitMutation(row, buildAddition(5))
	}
	base := m.lastTimestamp
	changed := rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: column, Value: m.writeSimilarValue("changed", string(column))}
	m.commitMutation("changed", buildAddition(1))
	m.commitMutation("deleted", deletion)
	m.commitMutation("deleted", buildAddition(-5))
	buildExpectedBatch := func(changed rowcodec.Mutation) []byte {
		return rowcodec.Batch(nil).Append(nil, []byte("changed"), rowcodec.Mutations(nil).Append(changed)).
			Append([]byte("changed"), []byte("deleted"), rowcodec.Mutations(nil).Append(deletion))
	}
	for _, rewriteEngine := range []func(){func() {}, func() { m.flush() }, func() { m.collectGarbage(base) }} {
		rewriteEngine()
		m.read(nil, func(reader *Reader) {
			chunk, resume := reader.ReadBackupChunk(BackupOptions{Base: base, Since: m.lastTimestamp, Timestamp: m.lastTimestamp, MaxBytes: math.MaxInt})
			require.Nil(t, resume)
			require.Equal(t, buildExpectedBatch(changed), chunk.Cells)
			require.Equal(t, buildExpectedBatch(buildAddition(11)), chunk.Counters)
		})
	}
}
