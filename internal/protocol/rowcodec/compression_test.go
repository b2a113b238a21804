package rowcodec_test

import (
	"math/rand/v2"
	"testing"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// newCompressibleBytes returns randomByteCount random bytes, and then zeros.
func newCompressibleBytes(byteCount, randomByteCount int) rowcodec.Batch {
	data := make(rowcodec.Batch, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data[:randomByteCount])
	return data
}

func TestOnlyBatchesWithinTheLimitsAreCompressed(t *testing.T) {
	for _, sizes := range [][2]int{{10_000, 8_000}, {10_000, 500}, {1000, 300}, {2<<20 + 1, 1 << 20}} {
		require.Nil(t, newCompressibleBytes(sizes[0], sizes[1]).Compress(), "sizes %d", sizes)
	}
	decoded, err := rowcodec.DecodeRows(&pb.PrewriteRequest{CompressedRows: newCompressibleBytes(2<<20, 1<<20).Compress()})
	require.NoError(t, err)
	require.Len(t, decoded, 2<<20)
}

func TestDecodeRowsNamesTheDefect(t *testing.T) {
	valid := newCompressibleBytes(4000, 1000).Compress()
	for expectedMessage, request := range map[string]*pb.PrewriteRequest{
		"must be empty":          {Rows: []byte("rows"), CompressedRows: valid},
		"not a MinLZ block":      {CompressedRows: []byte{1, 0, 'a'}},
		"at most 2097152":        {CompressedRows: minlz.TryEncode(nil, newCompressibleBytes(2<<20+1, 1<<20), minlz.LevelFastest)},
		"decoded bytes":          {CompressedRows: minlz.TryEncode(nil, make([]byte, 4000), minlz.LevelFastest)},
		"decode compressed_rows": {CompressedRows: valid[:len(valid)-1]},
	} {
		_, err := rowcodec.DecodeRows(request)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzDecodeRows(f *testing.F) {
	batch := newCompressibleBytes(2000, 500)
	f.Add([]byte(batch))
	f.Add([]byte(batch.Compress()))
	f.Add([]byte(newCompressibleBytes(9000, 1000).Compress()))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, _ := rowcodec.DecodeRows(&pb.PrewriteRequest{CompressedRows: data})
		require.LessOrEqual(t, len(decoded), 2<<20)
		if compressed := rowcodec.Batch(data).Compress(); compressed != nil {
			decoded, err := rowcodec.DecodeRows(&pb.PrewriteRequest{CompressedRows: compressed})
			require.NoError(t, err)
			require.Equal(t, data, []byte(decoded))
		}
	})
}
