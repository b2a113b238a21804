package mvcc

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuantileRowsDivideTheBytesOfAllRuns(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	m := newModelledEngine(t)
	listQuantiles := func() ([][]byte, int64) {
		view := m.tree.OpenView()
		defer view.Close()
		rows, fileBytes, err := ListQuantileRows(view, 3)
		require.NoError(t, err)
		return rows, fileBytes
	}
	rows, fileBytes := listQuantiles()
	require.Empty(t, rows)
	require.Zero(t, fileBytes)

	for index := range rowCount {
		if m.addDelta(fmt.Sprintf("%04d", index*7%rowCount), "c", 1); index%1000 == 999 {
			m.flush()
		}
	}
	rows, fileBytes = listQuantiles()
	require.Equal(t, m.tree.GetStatus().Total.ByteCount, fileBytes)
	require.Len(t, rows, 3)
	for index, row := range rows {
		number, err := strconv.Atoi(string(row))
		require.NoError(t, err)
		require.InDelta(t, 1000*index, number, 150)
	}
}
