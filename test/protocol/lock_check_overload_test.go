package protocol_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/proto/pb"
)

// serialServer is the CPU that virtual time lacks: it spends checkDuration on each lock check
// that any store receives, one at a time, and records the longest wait.
type serialServer struct {
	mutex    sync.Mutex
	idleTime time.Time
	maxDelay time.Duration
}

const checkDuration = 10 * time.Millisecond

// enqueueCheck returns the delay until the check has been served.
func (s *serialServer) enqueueCheck() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := max(time.Until(s.idleTime), 0) + checkDuration
	s.idleTime, s.maxDelay = time.Now().Add(delay), max(s.maxDelay, delay)
	return delay
}

// serialStream delays each batch of requests until its lock checks have been served.
type serialStream struct {
	grpc.ServerStream
	server *serialServer
}

func (s serialStream) RecvMsg(message any) error {
	err := s.ServerStream.RecvMsg(message)
	var delay time.Duration
	if batch, isBatch := message.(*pb.RequestBatch); isBatch {
		for _, request := range batch.Requests {
			if request.GetDecide() != nil {
				delay = s.server.enqueueCheck()
			}
		}
	}
	time.Sleep(delay)
	return err
}

// Abandoned transactions have a lock in every shard, and all their primary rows in one.
func TestLockChecksOfAllShardsDoNotOverloadThePrimaryShard(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		const storeCount, shardCount, transactionCount = 3, 12, 50
		var server serialServer
		f := startFixture(t, clustertest.Options{StoreCount: storeCount, GetServerOptions: func(string) []grpc.ServerOption {
			return []grpc.ServerOption{grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
				return handle(service, serialStream{stream, &server})
			})}
		}})
		f.splitAt(listShardRows(shardCount, 0, 1)...)
		for index := range transactionCount {
			transaction := f.beginRaw(fmt.Sprint("primary:", index))
			for _, row := range append([]string{transaction.primaryRow}, listShardRows(shardCount, index, 1)...) {
				transaction.prewriteEach(newSet(row, "x"))
			}
		}
		f.enableResolvers()
		f.waitForAllStable()
		require.GreaterOrEqual(t, f.checkCount.Load(), int64(shardCount*transactionCount))
		server.mutex.Lock()
		defer server.mutex.Unlock()
		require.Less(t, server.maxDelay, time.Second)
	})
}
