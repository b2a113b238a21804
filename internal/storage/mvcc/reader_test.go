package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func TestReaderMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelledEngine(t)
		m.commitRandomVersions(t)
		for _, timestamp := range rapid.SliceOfN(rapid.Uint64Range(0, m.lastTimestamp+1), 5, 5).Draw(t, "timestamps") {
			m.requireModelAt(timestamp)
		}
		m.requireModelAt(m.lastTimestamp)
		m.read(nil, func(reader *Reader) {
			for target, versions := range m.versions {
				last := versions[len(versions)-1].timestamp
				if target.family == rowcodec.FamilyCell {
					require.Equal(t, last, reader.GetLatestCommit(rowcodec.FamilyCell, []byte(target.row), []byte(target.column)))
				}
				commitTimestamp, isFound := reader.GetOutcome([]byte(target.row), last-1)
				require.True(t, isFound)
				require.Equal(t, last, commitTimestamp)
				// No transaction started at last, and the record below it is another's.
				_, isFound = reader.GetOutcome([]byte(target.row), last)
				require.False(t, isFound)
			}
		})
	})
}

func TestLongSumIsReportedUntilItIsRolledUp(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	listLongSums := func() (reported []string) {
		m.read(nil, func(reader *Reader) {
			reader.OnLongSum = func(row, column []byte) { reported = append(reported, string(row), string(column)) }
			reader.Get(rowcodec.FamilyCounter, []byte("a\x00"), []byte("c\x01"), m.lastTimestamp)
		})
		return reported
	}
	for range LongSumLength {
		require.Empty(t, listLongSums())
		require.False(t, m.writeRollup("a\x00", "c\x01", m.lastTimestamp))
		m.addDelta("a\x00", "c\x01", 1)
	}
	require.Equal(t, []string{"a\x00", "c\x01"}, listLongSums())
	require.True(t, m.writeRollup("a\x00", "c\x01", m.lastTimestamp))
	require.Empty(t, listLongSums())
	m.requireModelAt(m.lastTimestamp)
}
