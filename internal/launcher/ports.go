package launcher

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// FindFreeBasePort draws from this range, which lies below the ephemeral ports of
// Linux and macOS: an outgoing connection cannot take the port of a node that is
// restarting.
const (
	minFreePort = 10000
	maxFreePort = 32000
)

// reservations keeps the sockets of reservePorts open until the process exits.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FindFreeBasePort returns a BasePort from which all the loopback ports that
// config needs are free. No other call returns them, in any process, until this one exits.
func FindFreeBasePort(config Config) (int, error) {
	const attemptCount = 100
	config.applyDefaults(layout{})
	portCount := config.countPorts()
	if portCount < 1 || portCount >= maxFreePort-minFreePort {
		return 0, fmt.Errorf("%w: the cluster needs %d ports", ErrInvalidConfig, portCount)
	}
	var err error
	for range attemptCount {
		basePort := minFreePort + rand.IntN(maxFreePort-minFreePort-portCount)
		if err = reservePorts(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("no %d consecutive free ports in %d attempts: %w", portCount, attemptCount, err)
}

// reservePorts binds the UDP ports of the same numbers, which leaves the TCP ports to the nodes.
// test/clients/local_cluster.py reserves its ports in the same way.
func reservePorts(basePort, portCount int) (err error) {
	var sockets []net.PacketConn
	for port := basePort; port < basePort+portCount && err == nil; port++ {
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", formatAddress(port)); err == nil {
			sockets = append(sockets, socket)
		}
	}
	if err == nil {
		err = checkPortsFree(basePort, portCount)
	}
	if err != nil {
		for _, socket := range sockets {
			socket.Close()
		}
		return err
	}
	reservations.Lock()
	defer reservations.Unlock()
	reservations.sockets = append(reservations.sockets, sockets...)
	return nil
}

func checkPortsFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return newPortError(basePort, portCount, port, err)
		}
		listener.Close()
	}
	return nil
}

// portLocks excludes other launchers from the ports of a cluster. The TCP ports cannot:
// they are free until the nodes bind them, and again whenever a node restarts.
type portLocks []io.Closer

// lockPorts locks the ports in ascending order, and checks that no other program listens on them.
func lockPorts(basePort, portCount int) (portLocks, error) {
	var locks portLocks
	for port := basePort; port < basePort+portCount; port++ {
		lock, err := lockPort(port)
		if err != nil {
			locks.unlock()
			return nil, newPortError(basePort, portCount, port, fmt.Errorf("another local cluster uses it: %w", err))
		}
		locks = append(locks, lock)
	}
	if err := checkPortsFree(basePort, portCount); err != nil {
		locks.unlock()
		return nil, err
	}
	return locks, nil
}

func (l portLocks) unlock() {
	for _, lock := range l {
		lock.Close()
	}
}

func newPortError(basePort, portCount, port int, cause error) error {
	return fmt.Errorf("the cluster needs ports %d to %d, but port %d is not available: %w", basePort, basePort+portCount-1, port, cause)
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
