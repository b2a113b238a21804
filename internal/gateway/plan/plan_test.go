package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/client"
)

func TestJoinedSpansCoverThePiecesExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		starts := rapid.SliceOfNDistinct(rapid.StringMatching("[ab]{0,5}"), 1, 20, rapid.ID).Draw(t, "starts")
		slices.Sort(starts)
		pieces, end := make([]client.SizedRange, len(starts)), ""
		for index := len(starts) - 1; index >= 0; index-- {
			rows := client.Range{Start: strings.ReplaceAll(starts[index], "a", strings.Repeat("a", maxBoundaryBytes/2)), End: end}
			pieces[index], end = client.SizedRange{Range: rows, ByteCount: rapid.Int64Range(0, 1<<40).Draw(t, "byteCount")}, rows.Start
		}
		maxCount := rapid.IntRange(1, 30).Draw(t, "maxCount")
		spans := JoinPieces(pieces, maxCount)
		require.LessOrEqual(t, len(spans), maxCount)
		require.Equal(t, pieces[0].Start, string(spans[0].Start))
		require.Empty(t, spans[len(spans)-1].End)
		for index, span := range spans[1:] {
			require.Equal(t, spans[index].End, span.Start)
			require.Less(t, spans[index].Start, span.Start)
		}
	})
}

func TestJoinedSpansHaveEqualSizes(t *testing.T) {
	var pieces []client.SizedRange
	for index, byteCount := range []int64{400, 100, 100, 100, 100, 300, 100} {
		pieces = append(pieces, client.SizedRange{Range: client.Range{Start: strings.Repeat("a", index)}, ByteCount: byteCount})
	}
	for _, span := range JoinPieces(pieces, 3) {
		require.EqualValues(t, 400, span.ByteCount)
	}
}
