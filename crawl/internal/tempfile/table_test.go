package tempfile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableKeepsValuesWhileItGrows(t *testing.T) {
	const keyCount = 20 * bucketBytes / slotBytes
	for maxMemoryBytes, hasFiles := range map[int]bool{0: true, 50_000: true, 1 << 30: false} {
		table := Table{MaxMemoryBytes: maxMemoryBytes}
		t.Cleanup(table.Close)
		for index := range 2 * keyCount {
			require.NoError(t, table.SetValue(fmt.Sprint(index/2), fmt.Append(nil, index)))
		}
		require.Equal(t, hasFiles, table.buckets != nil)
		for index := range 2 * keyCount {
			value, found, err := table.GetValue(fmt.Sprint(index))
			require.NoError(t, err)
			require.Equal(t, index < keyCount, found)
			if found {
				require.Equal(t, fmt.Sprint(2*index+1), string(value))
			}
		}
	}
}
