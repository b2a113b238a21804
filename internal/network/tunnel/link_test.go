package tunnel_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/security"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	clientName = "client"
	// Each node's name is its address.
	targetAddress = "target:1"
	// rerouteTimeout leaves the rest of 5 s for the backlog of a cluster.
	rerouteTimeout = 2 * time.Second
)

// fixture is a client, a target that it calls, and their peers, in virtual time.
type fixture struct {
	t       *testing.T
	network memnet.Network
	members tunnel.Members
	hosts   map[string]*memnet.Host
	table   *tunnel.Table
	monitor *monitor.Monitor
	target  pb.CoordinatorClient
	// isRefused fails the client's dials to the target.
	isRefused atomic.Bool
	// dialCount counts the dials of the client, and tunnelCount those to peers.
	dialCount, tunnelCount atomic.Int64
}

type identifyServer struct {
	pb.UnimplementedCoordinatorServer
}

func (identifyServer) Identify(context.Context, *pb.Empty) (*pb.IdentifyResponse, error) {
	// The response spans several chunks of a tunnel.
	return &pb.IdentifyResponse{FounderNodeIds: make([]uint64, 40_000)}, nil
}

// startFixture gives the target targetTLS, and all others clusterTLS. Both may be nil.
func startFixture(t *testing.T, peerCount int, clusterTLS, targetTLS *tls.Config) *fixture {
	f := &fixture{t: t, hosts: map[string]*memnet.Host{}, members: tunnel.Members{Coordinators: []string{targetAddress}}, monitor: monitor.New(t.Context())}
	for index := range peerCount {
		f.members.Stores = append(f.members.Stores, fmt.Sprintf("peer-%d:1", index))
	}
	f.startNode(targetAddress, targetTLS)
	for _, address := range f.members.Stores {
		f.startNode(address, clusterTLS)
	}
	host := f.network.NewHost(clientName)
	f.table = f.newTable(clusterTLS, tunnel.WithReporting(clientName, slog.New(slog.DiscardHandler), f.monitor), tunnel.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if f.dialCount.Add(1); address != targetAddress {
			f.tunnelCount.Add(1)
		} else if f.isRefused.Load() {
			return nil, syscall.ECONNREFUSED
		}
		return host.Dial(ctx, address)
	}))
	f.target = pb.NewCoordinatorClient(f.dialNode(targetAddress))
	return f
}

func (f *fixture) newTable(tlsConfig *tls.Config, options ...grpc.DialOption) *tunnel.Table {
	table := tunnel.NewTable(f.t.Context(), append(options, grpc.WithTransportCredentials(rpc.NewCredentials(tlsConfig, nil))))
	table.SetMembers(f.members)
	return table
}

func (f *fixture) startNode(address string, tlsConfig *tls.Config) {
	f.hosts[address] = f.network.NewHost(address)
	listener, err := f.hosts[address].Listen(address)
	require.NoError(f.t, err)
	server := rpc.NewServer([]grpc.ServerOption{grpc.Creds(rpc.NewCredentials(tlsConfig, nil))})
	pb.RegisterCoordinatorServer(server, identifyServer{})
	f.newTable(tlsConfig, tunnel.WithDialer(f.hosts[address].Dial)).RegisterForwarder(server, address)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(server.Stop)
}

func (f *fixture) dialNode(address string) *grpc.ClientConn {
	connection, err := rpc.Dial(address, f.table.GetDialOptions())
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// callTargetFor returns the result of the last of the calls that it makes during duration.
func (f *fixture) callTargetFor(duration time.Duration) (err error) {
	const callInterval = 100 * time.Millisecond
	for range duration / callInterval {
		ctx, cancel := context.WithTimeout(f.t.Context(), callInterval)
		_, err = f.target.Identify(ctx, &pb.Empty{})
		<-ctx.Done()
		cancel()
	}
	return err
}

func (f *fixture) requireRerouted() (peerAddress string) {
	f.t.Helper()
	faults := f.table.ListFaults()
	require.Len(f.t, faults, 1)
	require.Equal(f.t, []string{clientName, targetAddress}, []string{faults[0].SourceName, faults[0].Address})
	require.Contains(f.t, f.members.Stores, faults[0].PeerAddress)
	return faults[0].PeerAddress
}

func (f *fixture) readMonitorRoute(path string) string {
	routes, recorder := http.NewServeMux(), httptest.NewRecorder()
	f.monitor.SetReady()
	f.monitor.AddRoutes(routes, slog.Default())
	routes.ServeHTTP(recorder, httptest.NewRequestWithContext(f.t.Context(), http.MethodGet, path, nil))
	require.Equal(f.t, http.StatusOK, recorder.Code)
	return recorder.Body.String()
}

func TestCutLinkIsReroutedReportedAndRestored(t *testing.T) {
	t.Parallel()
	for name, ends := range map[string][]string{"outbound": {clientName, targetAddress}, "inbound": {targetAddress, clientName}} {
		t.Run(name, func(t *testing.T) {
			clustertest.RunInVirtualTime(t, func(t *testing.T) {
				f := startFixture(t, 2, nil, nil)
				require.NoError(t, f.callTargetFor(time.Second))
				unblock := f.network.Block(ends[:1], ends[1:])
				require.NoError(t, f.callTargetFor(rerouteTimeout))
				peerAddress := f.requireRerouted()
				require.Equal(t, "ok\nwarning: the link to target:1 is cut, and rerouted through "+peerAddress+"\n", f.readMonitorRoute("/readyz"))
				require.Contains(t, f.readMonitorRoute("/metrics"), `cutwater_link_fault{address="target:1",state="rerouted"} 1`)

				tunnelCount := f.tunnelCount.Load()
				for range 3 {
					unblock()
					require.NoError(t, f.callTargetFor(3*time.Second))
					unblock = f.network.Block(ends[:1], ends[1:])
					require.NoError(t, f.callTargetFor(3*time.Second))
				}
				require.Equal(t, tunnelCount, f.tunnelCount.Load(), "a link that flaps keeps its tunnel")

				unblock()
				require.NoError(t, f.callTargetFor(8*time.Second))
				require.Empty(t, f.table.ListFaults())
			})
		})
	}
}

func TestRefusedLinkSurvivesFailureOfItsPeer(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 3, nil, nil)
		f.isRefused.Store(true)
		require.NoError(t, f.callTargetFor(rerouteTimeout))
		f.hosts[f.requireRerouted()].Close()
		require.NoError(t, f.callTargetFor(rerouteTimeout+time.Second))
		f.network.Block([]string{f.requireRerouted()}, []string{targetAddress})
		require.NoError(t, f.callTargetFor(rerouteTimeout+time.Second))
		f.requireRerouted()
	})
}

// An overdue request starts a search, which confirms the tunnel.
func TestLinkIsRestoredDespiteOverdueRequests(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 2, nil, nil)
		f.isRefused.Store(true)
		require.NoError(t, f.callTargetFor(rerouteTimeout))
		f.isRefused.Store(false)
		target := pb.NewLinkClient(f.dialNode(targetAddress))
		for range 100 {
			// The target sends nothing on a stream that has had no request.
			_, _ = target.Forward(t.Context())
			time.Sleep(100 * time.Millisecond)
		}
		require.Empty(t, f.table.ListFaults())
	})
}

func TestHealthyLinkIsNeverProbed(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 2, nil, nil)
		require.NoError(t, f.callTargetFor(5*time.Second))
		// The server's keepalives are acknowledged meanwhile.
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, f.dialCount.Load())
	})
}

func TestNodeThatIsDownCostsFewTunnels(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 400, nil, nil)
		require.NoError(t, f.callTargetFor(time.Second))
		f.hosts[targetAddress].Close()
		require.Error(t, f.callTargetFor(time.Minute))
		require.Equal(t, "unreachable", f.table.ListFaults()[0].GetState())
		require.LessOrEqual(t, f.tunnelCount.Load(), int64(3+30), "3 tunnels, and then one every 2 s")

		time.Sleep(10 * time.Second)
		f.tunnelCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, f.tunnelCount.Load(), "a node that gets no request is not probed")

		f.startNode(targetAddress, nil)
		require.NoError(t, f.callTargetFor(time.Second))
		require.Empty(t, f.table.ListFaults())
	})
}

func TestNodeThatResumesKeepsItsDirectPath(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 3, nil, nil)
		for duration := 500 * time.Millisecond; duration < 3*time.Second; duration += 100 * time.Millisecond {
			resume := f.network.Block([]string{targetAddress}, append([]string{clientName}, f.members.Stores...))
			require.Error(t, f.callTargetFor(duration))
			resume()
			require.NoError(t, f.callTargetFor(time.Second))
			require.Empty(t, f.table.ListFaults(), "after a pause of %s", duration)
		}
	})
}

func TestPeerForwardsOnlyToMembers(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t, 1, nil, nil)
		f.startNode("outsider:1", nil)
		stream, err := pb.NewLinkClient(f.dialNode(f.members.Stores[0])).Forward(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.TunnelChunk{Address: "outsider:1"}))
		_, err = stream.Recv()
		require.Equal(t, codes.PermissionDenied, status.Code(err))
	})
}

func TestTunnelAuthenticatesItsTarget(t *testing.T) {
	clustertest.RunInVirtualTime(t, func(t *testing.T) {
		clusterTLS := createNodeTLS(t)
		trusted, foreign := startFixture(t, 1, clusterTLS, clusterTLS), startFixture(t, 1, clusterTLS, createNodeTLS(t))
		trusted.isRefused.Store(true)
		foreign.isRefused.Store(true)
		require.NoError(t, trusted.callTargetFor(rerouteTimeout))
		require.ErrorContains(t, foreign.callTargetFor(rerouteTimeout), "certificate")
	})
}

// createNodeTLS returns the configuration of a node under a new authority.
func createNodeTLS(t *testing.T) *tls.Config {
	directory := t.TempDir()
	_, err := security.CreateFiles(directory, nil)
	require.NoError(t, err)
	config, err := security.LoadNodeTLS(filepath.Join(directory, security.NodeDirectoryName))
	require.NoError(t, err)
	return config
}
