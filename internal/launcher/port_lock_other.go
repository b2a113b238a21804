//go:build !linux

package launcher

import (
	"fmt"
	"io"
	"net"
)

// lockPort binds a UDP port that is derived from port. It is not port itself, which
// FindFreeBasePort may have reserved for this launcher.
func lockPort(port int) (io.Closer, error) {
	const firstLockPort, lockPortCount = 32768, 32768
	return net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", firstLockPort+port%lockPortCount))
}
