package protocol_test

import (
	"cmp"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/proto/pb"
)

const pathMTUBytes = 1500

// smallPacketConnection loses a write or a read above pathMTUBytes, and with it, as in TCP,
// all later data of that direction.
type smallPacketConnection struct {
	net.Conn
	limitsUpload                       bool
	isUploadStalled, isDownloadStalled atomic.Bool
}

func (c *smallPacketConnection) Write(data []byte) (int, error) {
	if c.isUploadStalled.Load() || (c.limitsUpload && len(data) > pathMTUBytes) {
		c.isUploadStalled.Store(true)
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *smallPacketConnection) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := c.Conn.Read(buffer)
		if err != nil || (!c.isDownloadStalled.Load() && (c.limitsUpload || byteCount <= pathMTUBytes)) {
			return byteCount, err
		}
		c.isDownloadStalled.Store(true)
	}
}

// Failure: the probes of the link pass, so each retry takes the same path and stalls again.
func TestLinkThatLosesLargePacketsIsRerouted(t *testing.T) {
	for name, limitsUpload := range map[string]bool{"upload": true, "download": false} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, clustertest.Options{StoreCount: 2, ReplicaCount: 1})
				// The other store learns of its peer, and can then forward to it.
				time.Sleep(2 * time.Second)
				leaderNodeID := f.findShard("t:a").Membership.Members[0].NodeId
				leaderAddress := f.router.GetDirectory().Stores[leaderNodeID].Address
				host, key, value := f.network.NewHost("limited-client"), parseKey("t:a"), make([]byte, 100<<10)
				limitedClient := f.cluster.NewClient(tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
					connection, err := host.Dial(ctx, address)
					if err != nil || address != leaderAddress {
						return connection, err
					}
					return &smallPacketConnection{Conn: connection, limitsUpload: limitsUpload}, nil
				}))
				for index := range 15 {
					// The first round finds the fault. Small probes would end the tunnel after 5 s.
					timeout := time.Second
					if index == 0 {
						timeout = 5 * time.Second
					}
					ctx, cancel := context.WithTimeout(f.ctx, timeout)
					_, err := limitedClient.Update(ctx, func(transaction client.ReadWriter) error {
						_, err := transaction.Get(ctx, key)
						transaction.Set(key, value)
						return err
					})
					if err == nil {
						_, err = limitedClient.Update(ctx, func(transaction client.ReadWriter) error {
							_, err := transaction.Get(ctx, key)
							return err
						})
					}
					cancel()
					require.NoError(t, err, "round %d", index)
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// Failure: only a stream to a store reports its stall, so the link to a coordinator stays direct.
func TestCoordinatorLinkThatLosesLargePacketsIsRerouted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{CoordinatorCount: 1, StoreCount: 2, ReplicaCount: 1})
		time.Sleep(2 * time.Second)
		host, coordinatorAddress := f.network.NewHost("limited-client"), f.cluster.Coordinators()[0]
		router := f.newRouter(tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := host.Dial(ctx, address)
			if err != nil || address != coordinatorAddress {
				return connection, err
			}
			return &smallPacketConnection{Conn: connection, limitsUpload: true}, nil
		}))
		// The router learns of the stores, which can forward its connections.
		require.NoError(t, router.Refresh(f.ctx, []byte("t:a")))
		ctx, cancel := context.WithTimeout(f.ctx, 15*time.Second)
		defer cancel()
		_, err := routing.CallCoordinator(ctx, router, pb.CoordinatorClient.PinSnapshot, &pb.PinRequest{PinId: 1, Holder: strings.Repeat("x", 2*pathMTUBytes)})
		require.NoError(t, err)
	})
}

// greetingOnlyConnection receives nothing after a node's greeting, as if the next record
// were too large for its link.
type greetingOnlyConnection struct {
	net.Conn
	receivedBytes int
}

func (c *greetingOnlyConnection) Read(buffer []byte) (int, error) {
	const greetingBytes = 14
	if c.receivedBytes == greetingBytes {
		_, err := io.Copy(io.Discard, c.Conn)
		return 0, cmp.Or(err, io.EOF)
	}
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), greetingBytes-c.receivedBytes)])
	c.receivedBytes += byteCount
	return byteCount, err
}

// Failure: the greeting counts as an answer, so each attempt to connect takes the same path.
// Like the Raft transport, the caller reports no stall.
func TestLinkOnWhichHandshakesStallIsRerouted(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, clustertest.Options{StoreCount: 2, ReplicaCount: 1})
		time.Sleep(2 * time.Second)
		require.NoError(t, f.router.Refresh(f.ctx, []byte("t:a")))
		host, coordinatorAddress := f.network.NewHost("limited-client"), f.cluster.Coordinators()[0]
		links := tunnel.NewTable(f.ctx, f.cluster.NewDialOptions(tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := host.Dial(ctx, address)
			if err != nil || address != coordinatorAddress {
				return connection, err
			}
			return &greetingOnlyConnection{Conn: connection}, nil
		})))
		members := tunnel.Members{Coordinators: f.cluster.Coordinators()}
		for _, store := range f.router.GetDirectory().Stores {
			members.Stores = append(members.Stores, store.Address)
		}
		links.SetMembers(members)
		connection, err := rpc.Dial(coordinatorAddress, links.GetDialOptions())
		require.NoError(t, err)
		defer connection.Close()
		ctx, cancel := context.WithTimeout(f.ctx, 8*time.Second)
		defer cancel()
		_, err = pb.NewCoordinatorClient(connection).Identify(ctx, &pb.Empty{}, grpc.WaitForReady(true))
		require.NoError(t, err)
	})
}
