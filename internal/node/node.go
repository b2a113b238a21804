package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/tunnel"
	"github.com/cutwater/cutwater/internal/process/memory"
	"github.com/cutwater/cutwater/internal/process/monitor"
	"github.com/cutwater/cutwater/internal/process/timeslice"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
	"github.com/cutwater/cutwater/internal/storage/iobudget"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	shutdownTimeout = 20 * time.Second
)

// Config configures a node. Only DataDirectory and ListenAddress are required.
type Config struct {
	// Name identifies the node to operators. The default is AdvertiseAddress.
	Name          string
	DataDirectory string
	ListenAddress string
	// AdvertiseAddress is where others reach the node. The default is the
	// listener's address.
	AdvertiseAddress string
	// LogRetentionBytes is how much Raft log is kept for lagging replicas. Each
	// role has its own default.
	LogRetentionBytes int64
	// CatchUpRetentionBytes is as in multiraft.Config.
	CatchUpRetentionBytes int64
	// HeadroomBytes is the argument of diskspace.NewBudget. The default suits a coordinator.
	HeadroomBytes int64
	Logger        *slog.Logger
	// MemoryBudget sizes the caches and queues.
	MemoryBudget memory.Budget
	// Monitor, if not nil, receives the metrics and the readiness check.
	Monitor *monitor.Monitor
	// Scheduler, if not nil, lets commits go before long reads and builds of files.
	Scheduler *timeslice.Scheduler
	// DefersRaftLog leaves the call of OpenRaftLog to the role.
	DefersRaftLog bool

	// FS replaces the operating system's file system.
	FS vfs.FS
	// RuntimeFS replaces the tmpfs that holds the restart record. It must be emptied at
	// each simulated boot. Without it, a node keeps a record only if FS is nil or wraps
	// the operating system's file system.
	RuntimeFS vfs.FS
	// Listener replaces ListenAddress. Run closes it.
	Listener      net.Listener
	ServerOptions []grpc.ServerOption
	DialOptions   []grpc.DialOption
}

// Node is a running node. Its Config has every default filled in.
type Node struct {
	Config
	// Server is for the role to register its service, before Serve.
	Server *grpc.Server
	// RestartRecord is for the role to register with its witnesses, before NewHost.
	RestartRecord *restart.Record
	// Disk is the space budget of the data directory. FS keeps it current.
	Disk *diskspace.Budget
	// IOBudget follows the syncs of the Raft log.
	IOBudget *iobudget.Budget

	// checkConnection is nil before AttachLinks.
	checkConnection func(*grpc.ClientConn)
	// identity is replaced under identityMutex, never modified.
	identity        atomic.Pointer[pb.NodeIdentity]
	identityMutex   queue.LongMutex
	log             *raftlog.Log
	readTimer       *readTimer
	raftService     multiraft.Service
	cancel          context.CancelCauseFunc
	transferLeaders atomic.Pointer[func(context.Context)]
	recoveryWaits   atomic.Pointer[[]*pb.RecoveryWait]
	isStopping      atomic.Bool
	// lostWrites is nil unless a log is known or suspected to lack synced writes.
	lostWrites        atomic.Pointer[lostWrites]
	lostWritesFailure sync.Once
	// readiness is the last result of AwaitReadiness's check.
	readiness atomic.Pointer[error]
}

// fatalError marks the cause of a shutdown that Run must report.
type fatalError struct{ error }

// Run opens the node and calls runRole, whose context ends on Fail, or after the
// handover that the end of ctx begins.
// Before it returns, runRole must stop Server and close the host that it made.
func Run(ctx context.Context, config Config, role string, runRole func(context.Context, *Node) error) (err error) {
	n := &Node{Config: config, IOBudget: iobudget.New(), readTimer: newReadTimer()}
	n.Logger = cmp.Or(n.Logger, slog.Default())
	if n.FS == nil {
		n.FS = vfs.Default
	}
	n.FS = countingFS{n.FS, n.readTimer, new(readScheduler)}
	if n.Listener == nil {
		if n.Listener, err = new(net.ListenConfig).Listen(ctx, "tcp", n.ListenAddress); err != nil {
			return err
		}
	}
	defer func() { _ = n.Listener.Close() }()
	if n.AdvertiseAddress == "" {
		if address, isTCP := n.Listener.Addr().(*net.TCPAddr); isTCP && address.IP.IsUnspecified() {
			return fmt.Errorf("listen address %s names no host, so an advertise address is required", n.ListenAddress)
		}
		n.AdvertiseAddress = n.Listener.Addr().String()
	}
	n.Name = cmp.Or(n.Name, n.AdvertiseAddress)
	n.DialOptions = append(slices.Clip(n.DialOptions), tunnel.WithReporting(n.Name, n.Logger, n.Monitor))

	directoryLock, err := n.openDirectory(role)
	if err != nil {
		return err
	}
	defer func() { _ = directoryLock.Close() }()
	n.Disk = diskspace.NewBudget(n.FS, n.DataDirectory, cmp.Or(n.HeadroomBytes, diskspace.CoordinatorHeadroomBytes), n.Logger)
	n.FS = n.Disk.GetFS()
	diskContext, closeDisk := context.WithCancel(ctx)
	defer closeDisk()
	go n.Disk.Run(diskContext)
	n.Monitor.AddSource(n.readDiskMetrics)
	if err := n.raiseFormatVersion(migration.MinClusterVersion); err != nil {
		return err
	}
	if err := n.readLostWrites(); err != nil {
		return err
	}
	n.RestartRecord = n.openRestartRecord(config)
	defer func() { _ = n.RestartRecord.Close() }()
	if !n.DefersRaftLog {
		if err := n.OpenRaftLog(); err != nil {
			return err
		}
	}
	n.Server = rpc.NewServer(n.ServerOptions)
	pb.RegisterRaftServer(n.Server, &n.raftService)

	stopContext := ctx
	ctx, n.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	defer n.cancel(nil)
	context.AfterFunc(ctx, closeDisk)
	defer context.AfterFunc(stopContext, func() { n.stopRole(ctx, context.Cause(stopContext)) })()
	result := make(chan error, 1)
	go func() {
		err := runRole(ctx, n)
		if ctx.Err() != nil {
			err = nil
		}
		if n.log != nil {
			err = cmp.Or(err, n.log.Close())
		}
		result <- err
	}()
	// A failed disk can block a write, and with it the shutdown, for ever.
	expired := make(chan struct{})
	defer context.AfterFunc(ctx, func() { time.AfterFunc(shutdownTimeout, func() { close(expired) }) })()
	select {
	case err = <-result:
	case <-expired:
		err = fmt.Errorf("%s did not stop within %s", role, shutdownTimeout)
	}
	if fatal, isFatal := errors.AsType[fatalError](context.Cause(ctx)); isFatal {
		return fatal.error
	}
	return err
}

// OpenRaftLog starts a new segment, after which no restart record of another machine matches the log.
func (n *Node) OpenRaftLog() (err error) {
	if n.log, err = n.OpenLog(restart.RaftLog, n.GetPath(logDirectoryName)); err != nil {
		return fmt.Errorf("open the Raft log in %s: %w", n.DataDirectory, err)
	}
	n.log.ScaleCache(n.MemoryBudget)
	return nil
}

// GetID returns the node's ID, which is random and lives as long as its disk.
func (n *Node) GetID() uint64 { return n.identity.Load().NodeId }

// GetPath returns the path of a file in the data directory.
func (n *Node) GetPath(name string) string { return n.FS.PathJoin(n.DataDirectory, name) }

// Fail stops the node, and makes Run return the first such error.
func (n *Node) Fail(err error) { n.cancel(fatalError{err}) }

// HasFailed reports whether Fail has ended the context that Run gave to the role.
func HasFailed(ctx context.Context) bool {
	_, isFatal := errors.AsType[fatalError](context.Cause(ctx))
	return isFatal
}

// Serve starts to accept connections.
func (n *Node) Serve() {
	go func() {
		if err := n.Server.Serve(n.Listener); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
			n.Fail(err)
		}
	}()
}

// NewHost starts the Raft host of a node that has joined its cluster. The groups of a node
// with a registry register their memberships too.
func (n *Node) NewHost(owner multiraft.Owner, registry multiraft.CommitRegistry, memberships multiraft.MembershipSource) *multiraft.Host {
	return multiraft.NewHost(multiraft.Config{
		ClusterID: n.GetClusterID(), NodeID: n.GetID(), Log: n.log, RestartRecord: n.RestartRecord, LogRetentionBytes: n.LogRetentionBytes,
		Owner: owner, DialOptions: n.DialOptions, Logger: n.Logger, MemoryBudget: n.MemoryBudget, LogSpace: logSpace{n.Disk},
		CatchUpRetentionBytes: n.CatchUpRetentionBytes, MembershipSource: memberships, CheckLostWrites: n.CheckLostWrites,
		TakeLongestRead: n.readTimer.takeLongestRead, CommitRegistry: registry, FailWithLostWrites: n.FailWithLostWrites,
		HasProtobufCommands: true, IOBudget: n.IOBudget, CheckConnection: n.checkConnection,
	})
}

// AttachHost lets Raft traffic reach the host. Call it once the replicas that
// are on disk have been started.
func (n *Node) AttachHost(host *multiraft.Host) {
	host.PublishMetrics(n.Monitor)
	n.raftService.Attach(host)
}

// ListLogs returns the replicas that have a Raft log.
func (n *Node) ListLogs() []raftlog.ID { return n.log.ListIDs() }
