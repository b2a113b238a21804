package store

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLargeResponseIsAnnouncedAndOversizedOneFailsAlone(t *testing.T) {
	stream := &clientStream{store: &store{Node: &node.Node{}}}
	var announcedSizes []uint64
	prepareResponse := func(valueBytes int) *pb.Response {
		read := &pb.ReadResponse{Changes: make([]byte, valueBytes)}
		require.True(t, stream.admitResponse(read))
		return stream.prepareLoneResponse(&pb.Response{Id: 7, Read: read}, func(batch *pb.ResponseBatch) error {
			announcedSizes = append(announcedSizes, batch.NextBatchBytes)
			return nil
		})
	}
	replacement := prepareResponse(rpc.MaxItemBytes)
	require.EqualValues(t, 7, replacement.Id)
	require.ErrorContains(t, replacement.Failure, "the limit is")
	require.Zero(t, stream.unsentBytes.Load())

	require.Nil(t, prepareResponse(1).Failure)
	large := prepareResponse(minAnnouncedBytes)
	require.Equal(t, []uint64{uint64(large.SizeVT())}, announcedSizes)
}

func TestInspectionOfOneRowIsPaged(t *testing.T) {
	var entries, listed []*pb.InspectedEntry
	row := make([]byte, 16<<10)
	for index := range 1000 {
		entries = append(entries, &pb.InspectedEntry{Row: row, Column: fmt.Appendf(nil, "c%04d", index/6), Timestamp: uint64(index / 3), Operation: uint32(index % 3)})
	}
	for first := (&pb.InspectedEntry{}); first != nil; {
		page := selectEntryPage(slices.Clone(entries), &pb.InspectRequest{Limit: math.MaxInt32, FirstEntry: first})
		require.Less(t, page.SizeVT(), 2*maxResponseBytes)
		listed, first = append(listed, page.Entries...), page.ResumeEntry
	}
	require.True(t, slices.Equal(entries, listed))
}
