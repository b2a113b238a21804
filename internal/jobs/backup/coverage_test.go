package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func TestPartitionsMustCoverAllRows(t *testing.T) {
	first, last := Summary{Range: span{"", "m"}.encode()}, Summary{Range: span{"n", string(rowcodec.MaxRow)}.encode()}
	_, err := JoinSummaries([]Summary{first, {Range: api.BackupEnd}, last})
	require.ErrorIs(t, err, ErrInconsistent)
	require.ErrorContains(t, err, `no partition has the rows from "m"`)
}
