package rowcodec

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEncodedVectorsAddElementByElement(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const maxLength = 4
		var sum, encodedSum Vector
		expected := make(Vector, maxLength)
		for _, term := range rapid.SliceOf(rapid.SliceOfN(rapid.Int64(), 0, maxLength)).Draw(t, "terms") {
			for index, value := range term {
				expected[index] += value
			}
			sum, encodedSum = sum.Add(term), encodedSum.AddEncoded(Vector(term).AppendEncoded(nil))
		}
		require.True(t, slices.Equal(expected.Trim(), sum.Trim()), "sum %v, expected %v", sum, expected)
		require.True(t, slices.Equal(expected.Trim(), encodedSum.Trim()), "sum %v, expected %v", encodedSum, expected)
	})
	require.Empty(t, Vector{0, 0}.AppendEncoded(nil))
}
