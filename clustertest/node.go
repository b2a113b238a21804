package clustertest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest/memnet"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/process/monitor"
)

const dataDirectory = "/data"

var errKilled = errors.New("the node was killed")

// Node is one coordinator or store. Its methods are for one goroutine at a time.
type Node struct {
	// AllowedExitError, if not nil, is a failure of the node that does not fail the test when the node is stopped.
	AllowedExitError error

	Name, Address string
	// Disk is the node's file system. Replace it only while the node is stopped.
	Disk *vfs.MemFS
	// Memory is what the node's machine keeps until it loses power: the record by which a
	// restarted node proves that Disk is current. An empty one simulates a reboot.
	Memory *vfs.MemFS
	// WrapDisk, if set, is applied to Disk at each start, to inject I/O errors.
	WrapDisk func(vfs.FS) vfs.FS
	// MonitorRoutes, if set, gets the routes of --monitor-listen at a start. Each start needs an empty one.
	MonitorRoutes *http.ServeMux

	cluster *Cluster
	run     func(context.Context, node.Config) error
	// port is nil on an in-memory network, and host is nil on loopback.
	port *reservedPort
	host *memnet.Host
	// isKilled makes the disk refuse writes until the node has stopped.
	isKilled atomic.Bool
	// cancel and result are nil while the node is stopped.
	cancel context.CancelCauseFunc
	result chan error
}

func (c *Cluster) newNode(name string, run func(context.Context, node.Config) error) *Node {
	n := &Node{Name: name, Disk: vfs.NewCrashableMem(), Memory: vfs.NewMem(), cluster: c, run: run}
	if c.options.GetDisk != nil {
		n.Disk = c.options.GetDisk(name)
	}
	if c.options.Network != nil {
		// An address without a port cannot reach a real socket by mistake.
		c.nodeCount++
		n.Address = fmt.Sprintf("%s.%d", name, c.nodeCount)
		return n
	}
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	n.Address, n.port = listener.Addr().String(), &reservedPort{Listener: listener}
	go n.port.forwardConnections()
	return n
}

// Start runs a node that is stopped.
func (n *Node) Start() {
	options := n.cluster.options
	config := node.Config{
		Name: n.Name, DataDirectory: dataDirectory, Listener: n.newListener(), LogRetentionBytes: options.LogRetentionBytes,
		FS: errorfs.Wrap(n.Disk, errorfs.InjectorFunc(n.refuseWriteIfKilled)), RuntimeFS: n.Memory, Logger: n.cluster.newLogger(n.Name),
	}
	if n.WrapDisk != nil {
		config.FS = n.WrapDisk(config.FS)
	}
	if options.GetServerOptions != nil {
		config.ServerOptions = options.GetServerOptions(n.Name)
	}
	if options.GetDialOptions != nil {
		config.DialOptions = options.GetDialOptions(n.Name)
	}
	if n.host != nil {
		config.DialOptions = append([]grpc.DialOption{tunnel.WithDialer(n.host.Dial)}, config.DialOptions...)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	if n.MonitorRoutes != nil {
		config.Monitor = monitor.New(ctx)
		config.Monitor.AddRoutes(n.MonitorRoutes, config.Logger)
	}
	result := make(chan error, 1)
	n.cancel, n.result = cancel, result
	go func() { result <- n.run(ctx, config) }()
}

func (n *Node) newListener() net.Listener {
	if n.port != nil {
		return n.port.newListener()
	}
	n.host = n.cluster.options.Network.NewHost(n.Name)
	listener, err := n.host.Listen(n.Address)
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	return listener
}

func (n *Node) refuseWriteIfKilled(operation errorfs.Op) error {
	if n.isKilled.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		return errKilled
	}
	return nil
}

// Stop ends the node at once, if it is running. The test fails if the node had failed.
func (n *Node) Stop() { n.stop(node.ErrAborted) }

// Shutdown is Stop after a handover of leadership, as on SIGTERM.
func (n *Node) Shutdown() { n.stop(nil) }

// Kill is Stop as on SIGKILL: from this moment the node writes and syncs nothing, and on
// an in-memory network it sends nothing. Its unsynced writes stay unsynced.
func (n *Node) Kill() {
	n.closeHost()
	n.isKilled.Store(true)
	defer n.isKilled.Store(false)
	n.Stop()
}

func (n *Node) closeHost() {
	if n.host != nil {
		n.host.Close()
	}
}

func (n *Node) stop(cause error) {
	if n.cancel == nil {
		return
	}
	n.cancel(cause)
	err := n.WaitForExit()
	// A killed node can notice its disk or its listener before the end of its context.
	if isCausedByKill := n.isKilled.Load() && (errors.Is(err, errKilled) || errors.Is(err, net.ErrClosed)); err != nil && !isCausedByKill && !errors.Is(err, n.AllowedExitError) {
		n.cluster.t.Errorf("%s failed: %v", n.Name, err)
	}
}

// HasExited reports whether the node has ended by itself, so that WaitForExit
// would not block.
func (n *Node) HasExited() bool { return len(n.result) > 0 }

// WaitForExit waits until the node ends by itself, and returns why it did.
func (n *Node) WaitForExit() error {
	err := <-n.result
	n.cancel(node.ErrAborted)
	n.cancel, n.result = nil, nil
	n.closeHost()
	return err
}

// CutPower kills the node, and leaves on its disk what was synced and a part,
// chosen by random, of what was not.
func (n *Node) CutPower(random *rand.Rand) {
	n.Kill()
	n.Memory = vfs.NewMem()
	n.Disk = n.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
}

// CopyDisk returns what a power loss at this moment would leave on the disk.
// Assigning it to Disk later rolls the node back.
func (n *Node) CopyDisk() *vfs.MemFS { return n.Disk.CrashClone(vfs.CrashCloneCfg{}) }

func (n *Node) close() {
	n.Stop()
	if n.port != nil {
		_ = n.port.Close()
	}
}
