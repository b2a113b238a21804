package export

import (
	"bytes"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/test/tokentest"
)

func TestConcurrentEncodersWriteEveryRowInBoundedRowGroups(t *testing.T) {
	// Each encoder gets 1.5 row groups of random bytes, which do not compress.
	const encoderCount, randomBytes = 3, 1024
	const rowsPerEncoder = rowGroupBytes * 3 / 2 / randomBytes
	getTarget := func(rowIndex int64) string {
		content := make([]byte, randomBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(rowIndex), byte(rowIndex >> 8)}).Read(content)
		return hex.EncodeToString(content)
	}
	response := new(bytes.Buffer)
	file := newParquetFile(response, tokentest.NewToken(1, 7), newInlinkCountRecord)
	var group errgroup.Group
	for encoderIndex := range int64(encoderCount) {
		encoder := file.newEncoder()
		group.Go(func() error {
			for rowIndex := encoderIndex * rowsPerEncoder; rowIndex < (encoderIndex+1)*rowsPerEncoder; rowIndex++ {
				if err := encoder.addRow(linkindex.InlinkCount{Target: getTarget(rowIndex), Count: rowIndex}); err != nil {
					return err
				}
			}
			return encoder.flushRows()
		})
	}
	require.NoError(t, group.Wait())
	require.NoError(t, file.writer.Close())
	require.GreaterOrEqual(t, len(file.writer.File().Metadata().RowGroups), 2*encoderCount)

	records, err := parquet.Read[inlinkCountRecord](bytes.NewReader(response.Bytes()), int64(response.Len()))
	require.NoError(t, err)
	require.Len(t, records, encoderCount*rowsPerEncoder)
	isSeen := map[int64]bool{}
	for _, record := range records {
		require.True(t, !isSeen[record.Count] && record.Target == getTarget(record.Count), "row %d", record.Count)
		isSeen[record.Count] = true
	}
}
