package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

// timestampDelayStream delays the timestamp response that takes remainingCount to zero.
type timestampDelayStream struct {
	grpc.ClientStream
	remainingCount *atomic.Int64
}

func (s timestampDelayStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if _, isTimestamp := message.(*pb.TimestampResponse); isTimestamp && s.remainingCount.Add(-1) == 0 {
		time.Sleep(2 * time.Second)
	}
	return err
}

// Each timestamp of a command in turn is collected before its use. Failure: status 410,
// although the request names no snapshot.
func TestBlockChangeAndExpiryOutlastTheRetention(t *testing.T) {
	for _, name := range []string{"block", "unblock", "expire"} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				cluster := clustertest.Start(t, clustertest.Options{Network: new(memnet.Network), Retention: time.Second})
				var remainingCount atomic.Int64
				clusterClient := cluster.NewClient(grpc.WithChainStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc,
					connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption,
				) (grpc.ClientStream, error) {
					stream, err := openStream(ctx, description, connection, method, options...)
					return timestampDelayStream{stream, &remainingCount}, err
				}))
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				index, err := linkindex.Open(ctx, clusterClient)
				require.NoError(t, err)
				require.NoError(t, index.ConfigureRankingViews(ctx, true))
				startWorker(t, cluster)
				s := newService(ctx, ctx, clusterClient, index, 0, defaultIngestLimits, slog.New(slog.DiscardHandler))
				handle := map[string]func(context.Context, *request) (any, error){
					"block": s.jobs.handleBlock, "unblock": s.jobs.handleUnblock, "expire": s.jobs.handleExpire,
				}[name]
				for delayedCount := int64(1); ; delayedCount++ {
					domain := fmt.Sprintf("a%d.com", delayedCount)
					version, err := linkindex.NewVersion(&crawl.Change{URL: targetURL + domain, FetchedAt: time.Unix(1, 0), Kind: crawl.KindLive, Links: []crawl.Link{{URL: "http://" + domain + "/"}}})
					require.NoError(t, err)
					_, err = index.WritePages(ctx, []linkindex.Version{version})
					require.NoError(t, err)
					_, err = s.handleWait(ctx, &request{})
					require.NoError(t, err)
					if name == "unblock" {
						require.NoError(t, index.AddBlock(ctx, linkindex.Block{Kind: linkindex.BlockDomain, Pattern: domain}))
					}

					remainingCount.Store(delayedCount)
					_, err = handle(ctx, &request{parameters: url.Values{"domain": {domain}, "not_seen_since": {"1990-01-01T00:00:00Z"}}})
					require.NoError(t, err, "timestamp %d is delayed", delayedCount)
					isComplete := remainingCount.Swap(0) > 0
					snapshot, err := clusterClient.NewSnapshot(ctx)
					require.NoError(t, err)
					counts, err := linkindex.CountInlinks(ctx, snapshot, []string{"http://" + domain + "/"})
					require.NoError(t, err)
					require.Equal(t, name == "unblock", counts[0] == 1, "timestamp %d is delayed", delayedCount)
					if isComplete {
						return
					}
				}
			})
		})
	}
}
