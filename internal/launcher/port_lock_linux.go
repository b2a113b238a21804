package launcher

import (
	"fmt"
	"io"
	"net"
)

// lockPort binds an abstract Unix socket that is named after port. Like the port, the name
// is unique in a network namespace, and the kernel releases it when the process exits.
func lockPort(port int) (io.Closer, error) {
	return net.ListenPacket("unixgram", fmt.Sprint("@cutwater-port-", port))
}
