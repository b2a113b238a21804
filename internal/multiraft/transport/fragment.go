package transport

import (
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// MaxCommandBytes holds the largest request with the fields of its command, and leaves
// room in one message for those of its append.
const MaxCommandBytes = rpc.MaxItemBytes + rpc.MaxBatchBytes/2

// sendBatch sends a batch that may exceed the message limit in fragments. A log of data
// directory version 4 can have an entry above MaxCommandBytes, and its group commits nothing
// else until that is replicated or overwritten.
func sendBatch(stream grpc.ClientStreamingClient[pb.RaftBatch, pb.RaftReceipt], batch *pb.RaftBatch) error {
	if EstimateMessageBytes(batch.Messages[0]) <= rpc.MaxItemBytes {
		return stream.Send(batch)
	}
	for encoded := pb.MustMarshal(batch); len(encoded) > 0; {
		byteCount := min(len(encoded), rpc.MaxBatchBytes)
		if err := stream.Send(&pb.RaftBatch{Fragment: encoded[:byteCount], IsLastFragment: byteCount == len(encoded)}); err != nil {
			return err
		}
		encoded = encoded[byteCount:]
	}
	return nil
}

// ReceiveBatch returns the batch of the next call of sendBatch.
func ReceiveBatch(stream grpc.ClientStreamingServer[pb.RaftBatch, pb.RaftReceipt]) (*pb.RaftBatch, error) {
	var encoded []byte
	for {
		batch, err := stream.Recv()
		if err != nil || len(batch.Fragment) == 0 {
			return batch, err
		}
		if encoded = append(encoded, batch.Fragment...); batch.IsLastFragment {
			batch = &pb.RaftBatch{}
			return batch, batch.UnmarshalVTUnsafe(encoded)
		}
	}
}
