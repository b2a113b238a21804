package verify

import (
	"fmt"
	"math"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestBucketSumIsExactModulo128Bits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum bucketSum
		expected := new(big.Int)
		for range rapid.IntRange(1, 5).Draw(t, "termCount") {
			number := rapid.Int64().Draw(t, "number")
			hash := math.MaxUint64 - rapid.Uint64().Draw(t, "hashComplement")
			sum.addProduct(number, hash)
			expected.Add(expected, new(big.Int).Mul(big.NewInt(number), new(big.Int).SetUint64(hash)))
		}
		expected.Mod(expected, new(big.Int).Lsh(big.NewInt(1), 128))
		require.Equal(t, fmt.Sprintf("%032x", expected), fmt.Sprintf("%016x%016x", sum.High, sum.Low))
	})
}
