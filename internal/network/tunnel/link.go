// Package tunnel keeps a process connected to a node when the network link between them
// fails, by routing its connections through a third node.
//
// It works below gRPC, so it serves every pair of roles alike, and a rerouted connection
// has the same TLS handshake from end to end as a direct one. No safety property depends
// on it: to the layers above, a change of path is a connection that was reset.
//
// A link that answers costs no message. One that has not answered a request is probed,
// first on its current path and then through a few peers. If no path answers, the node
// itself is down or paused, and its connections are left alone. journal/decisions/partial-partitions.md
// has the alternatives.
package tunnel

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/socket"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// A link is probed after silentCheckLimit checks without a response, of which the first may
	// follow the request immediately. Counting checks keeps a pause of this process from causing probes.
	silentCheckLimit = 4
	checkInterval    = timing.LinkProbeDelay / (silentCheckLimit - 1)
	// retryInterval separates the probes of the direct path of a rerouted link. A search
	// that has failed is repeated after searchDelay, which must exceed the time until a probe.
	retryInterval = time.Second
	searchDelay   = 2 * retryInterval
	// healedProbeCount consecutive answers end a reroute. A change of path resets the
	// connections, so a link that flaps must not be used.
	healedProbeCount = 5
)

var errPathChanged = errors.New("the path to the node has changed")

// path is the way to a node, and the lifetime of the connections that take it.
type path struct {
	// peerAddress is the node that forwards the connections, or directPath.
	peerAddress string
	ctx         context.Context
	cancel      context.CancelCauseFunc
}

const directPath = ""

// link is the state of all the connections of a Table to one address.
type link struct {
	table   *Table
	address string
	path    atomic.Pointer[path]
	// silence is zero if the last request has been answered. Otherwise it is one more
	// than the checks since the first request that has not.
	silence atomic.Int32
	// isRepairing is set while repair runs, which alone replaces path.
	isRepairing atomic.Bool
	// isUnreachable is set from a failed search until the next answer or the end of repair.
	isUnreachable atomic.Bool
	// isWatched makes repair go on without requests while isUnreachable is set.
	isWatched atomic.Bool
	// usesPaddedProbes is set during a repair that a stalled connection has begun.
	usesPaddedProbes atomic.Bool
	// delay is the time.Duration of the last slow probe while isMeasuringDelay is set, or zero.
	delay            atomic.Int64
	isMeasuringDelay atomic.Bool
	// history belongs to the goroutine that has set isRepairing.
	history searchHistory
}

func (l *link) recordRequest() {
	if l != nil && l.silence.Load() == 0 && l.silence.CompareAndSwap(0, 1) {
		queue.Signal(l.table.requestSignal)
	}
}

func (l *link) recordAnswer() {
	if l != nil && (l.silence.Load() != 0 || l.isUnreachable.Load()) {
		l.silence.Store(0)
		l.isUnreachable.Store(false)
	}
}

func (l *link) isSilent() bool { return l.silence.Load() > silentCheckLimit }

// checkSilence reports whether a request is unanswered.
func (l *link) checkSilence() bool {
	silence := l.silence.Load()
	if silence == 0 {
		return false
	}
	l.silence.CompareAndSwap(silence, min(silence, silentCheckLimit)+1)
	if l.isSilent() && l.isRepairing.CompareAndSwap(false, true) {
		go l.repair()
	}
	return true
}

// repairStall searches for a path that passes packets of the full size. With a wrong MTU,
// connections stall while the link answers small requests and probes. If it answers nothing,
// a repair is running already.
func (l *link) repairStall() {
	if l == nil || !l.table.isMember(l.address) || !l.isRepairing.CompareAndSwap(false, true) {
		return
	}
	l.usesPaddedProbes.Store(true)
	go func() {
		l.replacePath()
		// A node that has stopped answering altogether needs no padded probes.
		l.usesPaddedProbes.Store(l.path.Load().peerAddress != directPath)
		l.repair()
	}()
}

// repair returns once the link is direct and has no overdue request. So a node that is
// down is probed only for as long as this process sends it requests, unless isWatched is set.
func (l *link) repair() {
	defer l.isRepairing.Store(false)
	defer l.isUnreachable.Store(false)
	defer l.usesPaddedProbes.Store(false)
	defer l.isWatched.Store(false)
	for answeredProbeCount := 0; l.table.ctx.Err() == nil; {
		previous := l.path.Load()
		switch {
		case !l.table.isMember(l.address):
			l.recordAnswer()
			l.setPath(directPath)
			return
		case l.isSilent() || (l.isWatched.Load() && l.isUnreachable.Load()):
			l.replacePath()
			l.waitUntil(searchDelay, func() bool { return !l.isUnreachable.Load() })
		case previous.peerAddress == directPath:
			return
		case l.waitUntil(retryInterval, l.isSilent):
			continue
		}
		// A search that has only confirmed the tunnel must not postpone its end.
		isSameTunnel := l.path.Load() == previous && previous.peerAddress != directPath
		if !isSameTunnel || l.table.probePath(l.table.ctx, directPath, l.address) != nil {
			answeredProbeCount = 0
		} else if answeredProbeCount++; answeredProbeCount == healedProbeCount {
			l.setPath(directPath)
			l.table.logger.Info("link has healed", "address", l.address)
		}
	}
}

// waitUntil reports whether condition has held within timeout.
func (l *link) waitUntil(timeout time.Duration, condition func() bool) bool {
	for timeout > 0 && !condition() && rpc.Sleep(l.table.ctx, checkInterval) == nil {
		timeout -= checkInterval
	}
	return condition()
}

// replacePath moves the link to a path that answers.
// Without one the link becomes direct, so that attempts to reconnect load no peer.
func (l *link) replacePath() {
	previousAddress, wasUnreachable := l.path.Load().peerAddress, l.isUnreachable.Load()
	peerAddress, err := l.table.findPath(l.address, previousAddress, l.selectPeers(wasUnreachable))
	if err == nil {
		l.history = searchHistory{}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		l.startDelayMeasurement()
	}
	l.isUnreachable.Store(err != nil)
	l.setPath(peerAddress)
	l.silence.Store(0)
	queue.Signal(l.table.faultSignal)
	switch logger := l.table.logger.With("address", l.address); {
	case err != nil && !wasUnreachable && !l.isDelayed() && l.table.ctx.Err() == nil:
		logger.Info("node answers neither directly nor through peers", "error", err)
	case err != nil || peerAddress == previousAddress:
	case peerAddress == directPath:
		logger.Info("link has healed")
	default:
		logger.Warn("link is cut; rerouting its connections through a peer", "peer", peerAddress)
	}
}

// setPath closes the connections of the previous path, if it is another.
func (l *link) setPath(peerAddress string) {
	previous := l.path.Load()
	if previous != nil && previous.peerAddress == peerAddress {
		return
	}
	next := &path{peerAddress: peerAddress}
	next.ctx, next.cancel = context.WithCancelCause(context.Background())
	if l.path.Store(next); previous != nil {
		previous.cancel(errPathChanged)
	}
}

// getFault returns nil for a link that is direct and not known to have failed or to be delayed.
func (l *link) getFault() *pb.LinkFault {
	if peerAddress, isDelayed := l.path.Load().peerAddress, l.isDelayed(); peerAddress != directPath || isDelayed || l.isUnreachable.Load() {
		return &pb.LinkFault{SourceName: l.table.name, Address: l.address, PeerAddress: peerAddress, IsDelayed: isDelayed}
	}
	return nil
}

// dial connects on the current path. A change of path ends the attempt or the connection.
// gRPC ends attemptContext once the handshakes have succeeded or failed.
func (l *link) dial(attemptContext context.Context) (net.Conn, error) {
	current := l.path.Load()
	ctx, cancel := context.WithTimeout(attemptContext, l.getConnectTimeout())
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	opened, err := l.table.dialPath(ctx, current.peerAddress, l.address)
	if err != nil {
		return nil, cmp.Or(context.Cause(current.ctx), err)
	}
	c := &connection{Conn: opened, link: l, unregister: context.AfterFunc(current.ctx, func() { _ = opened.Close() })}
	go c.watchHandshakes(attemptContext)
	return c, nil
}

func (l *link) getConnectTimeout() time.Duration {
	return rpc.ConnectTimeout + l.table.GetTimeoutExtension(l.address)
}

// connection takes every byte that it receives for an answer.
type connection struct {
	net.Conn
	link       *link
	unregister func() bool
	// readCount counts the reads that have returned bytes.
	readCount atomic.Int64
}

// watchHandshakes closes c if it receives nothing for a timeout before attemptContext ends. With
// a wrong MTU, that happens after the small greeting, when the large records of TLS are lost.
func (c *connection) watchHandshakes(attemptContext context.Context) {
	for previousCount := int64(0); rpc.Sleep(attemptContext, c.link.getConnectTimeout()) == nil; {
		count := c.readCount.Load()
		if count == previousCount {
			if count > 0 {
				c.link.repairStall()
			}
			_ = c.Conn.Close()
			return
		}
		previousCount = count
	}
}

// CountUnacknowledgedBytes serves socket.CountUnacknowledgedBytes. It is 0 for a tunnel.
func (c *connection) CountUnacknowledgedBytes() int { return socket.CountUnacknowledgedBytes(c.Conn) }

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.readCount.Add(1)
		c.link.recordAnswer()
	} else if errors.Is(err, syscall.ETIMEDOUT) {
		// The kernel has given up on data that this process sent.
		c.link.repairStall()
	}
	return count, err
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.unregister()
	return c.Conn.Close()
}
