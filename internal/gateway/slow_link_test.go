package gateway

import (
	"context"
	"encoding/hex"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/linkindex"
)

// throttledConnection sends 0.5 Mbit/s.
type throttledConnection struct{ net.Conn }

func (c throttledConnection) Write(data []byte) (int, error) {
	const bytesPerSecond, packetBytes = 64 << 10, 4 << 10
	for packet := range slices.Chunk(data, packetBytes) {
		time.Sleep(time.Duration(len(packet)) * time.Second / bytesPerSecond)
		if _, err := c.Conn.Write(packet); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// formatLargePage returns a page with 8 MB of links, which either share a prefix or are stored in full.
func formatLargePage(pageIndex int, hasSharedPrefix bool) string {
	links, path, random := make([]string, 2000), make([]byte, 2000), rand.NewChaCha8([32]byte{})
	for index := range links {
		if !hasSharedPrefix {
			_, _ = random.Read(path)
		}
		links[index] = fmt.Sprintf(`"https://example.com/%s/%d"`, hex.EncodeToString(path), index)
	}
	return formatLine(fmt.Sprintf("https://large.example/%d", pageIndex), 1, `"links":[`+strings.Join(links, ",")+"]")
}

// bufferedConnection is a throttledConnection with a send buffer that is never full.
type bufferedConnection struct {
	throttledConnection
	// lastWriteDone is closed once the last write has left the buffer.
	lastWriteDone chan struct{}
	bufferedBytes atomic.Int64
}

func newBufferedConnection(transport net.Conn) net.Conn {
	connection := &bufferedConnection{throttledConnection: throttledConnection{transport}, lastWriteDone: make(chan struct{})}
	close(connection.lastWriteDone)
	return connection
}

func (c *bufferedConnection) Write(data []byte) (int, error) {
	content, previousDone, done := slices.Clone(data), c.lastWriteDone, make(chan struct{})
	c.lastWriteDone = done
	c.bufferedBytes.Add(int64(len(content)))
	go func() {
		defer close(done)
		<-previousDone
		_, _ = c.throttledConnection.Write(content) // Read reports a closed connection.
		c.bufferedBytes.Add(-int64(len(content)))
	}()
	return len(data), nil
}

func (c *bufferedConnection) CountUnacknowledgedBytes() int { return int(c.bufferedBytes.Load()) }

func startSlowLinkFixture(t *testing.T, storeCount int) *rollbackFixture {
	return startFixtureWithTransport(t, storeCount, func(transport net.Conn) net.Conn { return throttledConnection{transport} })
}

func startFixtureWithTransport(t *testing.T, storeCount int, wrapTransport func(net.Conn) net.Conn) *rollbackFixture {
	network := new(memnet.Network)
	cluster, host := clustertest.Start(t, clustertest.Options{Network: network, StoreCount: storeCount}), network.NewHost("gateway")
	// The last packets of the closed connections must leave before the virtual time ends.
	t.Cleanup(func() { time.Sleep(time.Second) })
	slowClient := cluster.NewClient(tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := host.Dial(ctx, address)
		return wrapTransport(connection), err
	}))
	index, err := linkindex.Open(t.Context(), slowClient)
	require.NoError(t, err)
	return &rollbackFixture{t: t, cluster: cluster, service: newService(t.Context(), t.Context(), slowClient, index, 0, defaultIngestLimits, slog.New(slog.DiscardHandler))}
}

func TestIngestOutlastsUploadOnSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startSlowLinkFixture(t, 1)
		startWorker(t, f.cluster)

		// Each message of the small pages takes 16 s, and the large page two minutes.
		var smallPages strings.Builder
		for pageIndex := range 1000 {
			smallPages.WriteString(formatLine(fmt.Sprintf("https://a.example/%d", pageIndex), 1, fmt.Sprintf(`"links":["https://b.example/%04000d"]`, pageIndex)))
		}
		require.Contains(t, f.serveRequest("POST /v1/ingest", strings.NewReader(smallPages.String()), nil), `"committed":1000,`)
		require.Contains(t, f.serveRequest("POST /v1/ingest", strings.NewReader(formatLargePage(0, false)), nil), `"committed":1,`)
	})
}

// Failure: each retry is uploaded to the remaining store, and postpones the timeout.
func TestIngestWithoutQuorumTimesOutOnSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startSlowLinkFixture(t, 3)
		formatPages := func(fetchSecond int) *strings.Reader {
			var pages strings.Builder
			for pageIndex := range 100 {
				pages.WriteString(formatLine(fmt.Sprintf("https://a.example/%d", pageIndex), fetchSecond, fmt.Sprintf(`"links":["https://b.example/%04000d"]`, pageIndex)))
			}
			return strings.NewReader(pages.String())
		}
		stopWorker := startWorker(t, f.cluster)
		require.Contains(t, f.serveRequest("POST /v1/ingest", formatPages(1), nil), `"committed":100,`)
		stopWorker()
		f.cluster.StoreNodes[1].Kill()
		f.cluster.StoreNodes[2].Kill()
		// One upload takes 6 s.
		startTime := time.Now()
		require.Contains(t, f.serveRequest("POST /v1/ingest?timeout=5m", formatPages(2), nil), `"error"`)
		require.Less(t, time.Since(startTime), time.Minute)
	})
}

// ingestRevision sends 400 pages with one fetch time. One upload of them takes 25 s.
func (f *rollbackFixture) ingestRevision(revision int) string {
	var pages strings.Builder
	for pageIndex := range 400 {
		fields := fmt.Sprintf(`"revision":%d,"links":["https://b.example/%d/%04000d"]`, revision, revision, pageIndex)
		pages.WriteString(formatLine(fmt.Sprintf("https://a.example/%d", pageIndex), 1, fields))
	}
	response := f.serveRequest("POST /v1/ingest?timeout=5m", strings.NewReader(pages.String()), nil)
	time.Sleep(time.Minute) // The remaining uploads end, since a goroutine that waits for their mutex stops the virtual time.
	return response
}

func TestRevisedPagesCommitOnSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startSlowLinkFixture(t, 1)
		startWorker(t, f.cluster)
		require.Contains(t, f.ingestRevision(1), `"committed":400,`)
		require.Contains(t, f.ingestRevision(2), `"committed":400,`)
	})
}

// requireTimeoutAfterQuorumLoss ends the quorum while the transactions of the revised pages are being uploaded.
func (f *rollbackFixture) requireTimeoutAfterQuorumLoss() {
	stopWorker := startWorker(f.t, f.cluster)
	require.Contains(f.t, f.ingestRevision(1), `"committed":400,`)
	stopWorker()
	time.AfterFunc(35*time.Second, func() {
		f.cluster.StoreNodes[1].Kill()
		f.cluster.StoreNodes[2].Kill()
	})
	require.Contains(f.t, f.ingestRevision(2), `"code":"unavailable"`)
}

func TestRevisedPagesWithoutQuorumTimeOutOnSlowLink(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startSlowLinkFixture(t, 3)
		f.requireTimeoutAfterQuorumLoss()
	})
}

func TestRevisedPagesCommitWhileSendBufferDrains(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithTransport(t, 1, newBufferedConnection)
		startWorker(t, f.cluster)
		require.Contains(t, f.ingestRevision(1), `"committed":400,`)
		require.Contains(t, f.ingestRevision(2), `"committed":400,`)
	})
}

func TestIngestWithoutQuorumTimesOutWithSendBuffer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWithTransport(t, 3, newBufferedConnection)
		f.requireTimeoutAfterQuorumLoss()
	})
}
