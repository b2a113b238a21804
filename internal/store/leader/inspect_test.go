package leader

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestInspectionOfOneRowIsPaged(t *testing.T) {
	var entries, listed []*pb.InspectedEntry
	row := make([]byte, 16<<10)
	for index := range 1000 {
		entries = append(entries, &pb.InspectedEntry{Row: row, Column: fmt.Appendf(nil, "c%04d", index/6), Timestamp: uint64(index / 3), Operation: uint32(index % 3)})
	}
	for first := (&pb.InspectedEntry{}); first != nil; {
		page := selectEntryPage(slices.Clone(entries), &pb.InspectRequest{Limit: math.MaxInt32, FirstEntry: first})
		require.Less(t, page.SizeVT(), 2*MaxResponseBytes)
		listed, first = append(listed, page.Entries...), page.ResumeEntry
	}
	require.True(t, slices.Equal(entries, listed))
}
