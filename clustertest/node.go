package clustertest

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cutwater/cutwater/internal/node"
)

// Node is one coordinator or store. Its methods are for one goroutine at a time.
type Node struct {
	Name, Address string
	// Disk is the node's file system. Replace it only while the node is stopped.
	Disk *vfs.MemFS
	// WrapDisk, if set, is applied to Disk at each start, to inject I/O errors.
	WrapDisk func(vfs.FS) vfs.FS

	cluster *Cluster
	run     func(context.Context, node.Config) error
	port    *reservedPort
	// cancel and result are nil while the node is stopped.
	cancel context.CancelCauseFunc
	result chan error
}

func (c *Cluster) newNode(name string, run func(context.Context, node.Config) error) *Node {
	listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	n := &Node{Name: name, Address: listener.Addr().String(), Disk: vfs.NewCrashableMem(), cluster: c, run: run, port: &reservedPort{Listener: listener}}
	if c.options.GetDisk != nil {
		n.Disk = c.options.GetDisk(name)
	}
	go n.port.forwardConnections()
	return n
}

// Start runs a node that is stopped.
func (n *Node) Start() {
	options := n.cluster.options
	config := node.Config{
		Name: n.Name, DataDirectory: "/data", FS: n.Disk, Listener: n.port.newListener(), LogRetentionBytes: options.LogRetentionBytes,
		Logger: n.cluster.newLogger(n.Name),
	}
	if n.WrapDisk != nil {
		config.FS = n.WrapDisk(n.Disk)
	}
	if options.GetServerOptions != nil {
		config.ServerOptions = options.GetServerOptions(n.Name)
	}
	if options.GetDialOptions != nil {
		config.DialOptions = options.GetDialOptions(n.Name)
	}
	ctx, cancel := context.WithCancelCause(context.Background())
	result := make(chan error, 1)
	n.cancel, n.result = cancel, result
	go func() { result <- n.run(ctx, config) }()
}

// Stop ends the node at once, if it is running. The test fails if the node had failed.
func (n *Node) Stop() { n.stop(node.ErrAborted) }

// Shutdown is Stop after a handover of leadership, as on SIGTERM.
func (n *Node) Shutdown() { n.stop(nil) }

func (n *Node) stop(cause error) {
	if n.cancel == nil {
		return
	}
	n.cancel(cause)
	if err := n.WaitForExit(); err != nil {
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
	return err
}

// CutPower stops the node, and leaves on its disk what was synced and a part,
// chosen by random, of what was not.
func (n *Node) CutPower(random *rand.Rand) {
	n.Stop()
	n.Disk = n.Disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random})
}

// CopyDisk returns what a power loss at this moment would leave on the disk.
// Assigning it to Disk later rolls the node back.
func (n *Node) CopyDisk() *vfs.MemFS { return n.Disk.CrashClone(vfs.CrashCloneCfg{}) }

func (n *Node) close() {
	n.Stop()
	_ = n.port.Close()
}

// reservedPort keeps a node's address while the node is stopped, so that no other
// test can take it. It closes the connections that arrive meanwhile.
type reservedPort struct {
	net.Listener
	mutex   sync.Mutex
	current *portListener
}

func (p *reservedPort) forwardConnections() {
	for {
		connection, err := p.Accept()
		if err != nil {
			return
		}
		p.mutex.Lock()
		listener := p.current
		p.mutex.Unlock()
		if listener == nil {
			_ = connection.Close()
			continue
		}
		select {
		case listener.connections <- connection:
		case <-listener.ctx.Done():
			_ = connection.Close()
		}
	}
}

func (p *reservedPort) newListener() net.Listener {
	listener := &portListener{address: p.Addr(), connections: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = listener
	return listener
}

// portListener is the listener of one run of a node.
type portListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (l *portListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *portListener) Close() error {
	l.cancel()
	return nil
}

func (l *portListener) Addr() net.Addr { return l.address }
