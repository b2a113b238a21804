package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestLargeResponseIsAnnouncedAndOversizedOneFailsAlone(t *testing.T) {
	controller := admission.NewController(admission.Config{})
	stream := &clientStream{budget: controller.OpenStreamBudget()}
	var announcedSizes []uint64
	prepareResponse := func(valueBytes int) *pb.Response {
		read := &pb.ReadResponse{Changes: make([]byte, valueBytes)}
		require.True(t, stream.budget.AdmitResponse(read))
		return stream.prepareUnbatchedResponse(&pb.Response{Id: 7, Read: read}, func(batch *pb.ResponseBatch) error {
			announcedSizes = append(announcedSizes, batch.NextBatchBytes)
			return nil
		})
	}
	replacement := prepareResponse(rpc.MaxItemBytes)
	require.EqualValues(t, 7, replacement.Id)
	require.ErrorContains(t, replacement.Failure, "the limit is")
	require.Zero(t, controller.GetUnsentBytes())

	require.Nil(t, prepareResponse(1).Failure)
	large := prepareResponse(minAnnouncedBytes)
	require.Equal(t, []uint64{uint64(large.SizeVT())}, announcedSizes)
}
