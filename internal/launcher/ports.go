package launcher

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// FindFreeBasePort draws from this range, which lies below the ephemeral ports of
// Linux and macOS: an outgoing connection cannot take the port of a node that is
// restarting.
const (
	minFreePort = 10000
	maxFreePort = 32000
)

// FindFreeBasePort returns a BasePort from which all the loopback ports that
// config needs are free at the time of the call.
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
		if err = checkPortsFree(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("no %d consecutive free ports in %d attempts: %w", portCount, attemptCount, err)
}

func checkPortsFree(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, but port %d is not available: %w", basePort, basePort+portCount-1, port, err)
		}
		listener.Close()
	}
	return nil
}

func formatAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}
