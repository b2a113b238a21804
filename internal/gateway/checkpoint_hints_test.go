package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// readRewritingStream passes each read response of a store to rewriteResponse.
type readRewritingStream struct {
	grpc.ClientStream
	rewriteResponse func(*pb.ReadResponse)
}

func (s readRewritingStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	batch, _ := message.(*pb.ResponseBatch)
	for _, response := range batch.GetResponses() {
		if response.Read != nil {
			s.rewriteResponse(response.Read)
		}
	}
	return err
}

func rewriteReadResponses(rewriteResponse func(*pb.ReadResponse)) grpc.DialOption {
	return grpc.WithChainStreamInterceptor(
		func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := openStream(ctx, description, connection, method, options...)
			return readRewritingStream{stream, rewriteResponse}, err
		})
}

// A store of v0.4.0 sends no hints, and those of a shard that has since merged omit some of its locks.
func TestExtendedCheckpointCoversNoLockedRowWithAnyHints(t *testing.T) {
	const table = "t"
	for hintsName, rewriteHints := range map[string]func(*pb.ReadResponse){
		"exact hints":   func(*pb.ReadResponse) {},
		"missing hints": func(read *pb.ReadResponse) { read.PreviousLockedRow, read.NextLockedRow = nil, nil },
		"stale hints": func(read *pb.ReadResponse) {
			read.PreviousLockedRow, read.NextLockedRow = []byte(table+":a"), []byte(table+":z")
		},
	} {
		for lockName, lockedRow := range map[string]string{"lock before the range": "c", "lock after the range": "x"} {
			t.Run(hintsName+" and "+lockName, func(t *testing.T) {
				clustertest.RunInVirtualTime(t, func(t *testing.T) {
					f := startRollbackFixture(t, 1)
					ctx, stopWriter := context.WithCancel(t.Context())
					holdUndecidedLock(ctx, t, f.cluster, client.Key{Table: table, Row: lockedRow, Column: "c"})
					snapshot, err := f.cluster.NewClient(rewriteReadResponses(rewriteHints)).NewCheckpointOfRanges(t.Context(), client.NewPrefixRange(table, "m"))
					require.NoError(t, err)
					checkpoint, err := client.ParseToken(snapshot.Token().String())
					require.NoError(t, err)
					rollBack := f.copyRunningCluster()
					stopWriter()
					rollBack()
					reader := f.cluster.NewClient()
					require.NoError(t, reader.CheckToken(t.Context(), checkpoint.LimitToRanges(client.NewPrefixRange(table, "m"))))
					require.ErrorIs(t, reader.CheckToken(t.Context(), checkpoint.LimitToRanges(client.NewPrefixRange(table, lockedRow))), client.ErrTimelineMismatch)
				})
			})
		}
	}
}
