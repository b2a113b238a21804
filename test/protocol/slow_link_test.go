package protocol_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/test/knownbug"
)

const (
	slowLinkBytesPerSecond = 1 << 20
	slowLinkPacketBytes    = 16 << 10
)

// slowConnection shares the bandwidth of each direction with the other connections of its
// client. They take turns, one packet at a time, through the two semaphores.
type slowConnection struct {
	net.Conn
	upload, download chan struct{}
}

func transmitPacket(semaphore chan struct{}, byteCount int) {
	semaphore <- struct{}{}
	time.Sleep(time.Duration(byteCount) * time.Second / slowLinkBytesPerSecond)
	<-semaphore
}

func (c slowConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), slowLinkPacketBytes)])
	transmitPacket(c.download, byteCount)
	return byteCount, err
}

func (c slowConnection) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		packet := data[writtenCount:min(len(data), writtenCount+slowLinkPacketBytes)]
		transmitPacket(c.upload, len(packet))
		_, err = c.Conn.Write(packet)
		writtenCount += len(packet)
	}
	return writtenCount, err
}

func (f *fixture) newSlowClient() *client.Client {
	host, upload, download := f.network.NewHost("slow-client"), make(chan struct{}, 1), make(chan struct{}, 1)
	// The last packets of the closed connections must leave before the virtual time ends.
	f.t.Cleanup(func() { time.Sleep(time.Second) })
	return f.cluster.NewClient(tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := host.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return slowConnection{connection, upload, download}, nil
	}))
}

// Failure: the keep-alives wait behind the prewrites, or the primary lock does, and the
// stores roll the transaction back.
func TestLiveTransactionOnSlowLinkIsNotRolledBack(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.enableResolvers()
		slowClient := f.newSlowClient()
		// The primary row is random, so its lock is early in some attempts and late in others.
		for range 4 {
			transaction, err := slowClient.Begin(f.ctx)
			require.NoError(t, err)
			for index := range 100 {
				transaction.Set(parseKey(fmt.Sprintf("t:%03d", index)), make([]byte, 100<<10))
			}
			_, err = transaction.Commit(f.ctx)
			require.NoError(t, err)
		}
	})
}

// The link needs 32 s for these rows. At half of its rate, so does a worker for a page of 16 MiB.
func TestLargeTransactionPassesSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		transaction, err := f.newSlowClient().Begin(f.ctx)
		require.NoError(t, err)
		for index := range 32 {
			transaction.Set(parseKey(fmt.Sprintf("t:%03d", index)), make([]byte, 1<<20))
		}
		if _, err = transaction.Commit(f.ctx); err != nil {
			require.ErrorContains(t, err, "could not lock its rows")
		}
		knownbug.ExpectFailure(t, "large-transaction-times-out-on-slow-link", func(t require.TestingT) { require.NoError(t, err) })
	})
}

// Failure: the client takes the transfer of one message for silence, and starts it again.
func TestLargeValuePassesSlowLinkInBothDirections(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		slowClient, key, value := f.newSlowClient(), parseKey("t:a"), bytes.Repeat([]byte("x"), 8<<20)
		_, err := slowClient.Update(f.ctx, func(transaction client.ReadWriter) error {
			transaction.Set(key, value)
			return nil
		})
		require.NoError(t, err)
		snapshot, err := slowClient.NewSnapshot(f.ctx)
		require.NoError(t, err)
		cell, err := snapshot.Get(f.ctx, key)
		require.NoError(t, err)
		require.True(t, bytes.Equal(value, cell.Value))
	})
}

// Failure: both responses share one stream.
func TestSmallReadDoesNotWaitBehindLargeResponseOnSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{})
		f.setCells(string(make([]byte, 8<<20)), "t:large")
		snapshot, err := f.newSlowClient().NewSnapshot(f.ctx)
		require.NoError(t, err)
		go func() { _, _ = snapshot.Get(f.ctx, parseKey("t:large")) }()
		time.Sleep(time.Second)
		startTime := time.Now()
		_, err = snapshot.Get(f.ctx, parseKey("t:small"))
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second)
	})
}
