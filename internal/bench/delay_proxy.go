package bench

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/cutwater/cutwater/internal/launcher"
)

// These bound the data in transit in one direction of a connection.
const (
	maxSegmentBytes = 64 << 10
	maxSegmentCount = 4096
)

// startStoreProxies makes each store advertise a proxy that adds Options.LinkDelay until ctx ends.
func (s *session) startStoreProxies(ctx context.Context) error {
	s.Cluster.AdvertiseAddresses = map[string]string{}
	for _, address := range launcher.ListStoreAddresses(s.Cluster) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return fmt.Errorf("start the proxy of the store at %s: %w", address, err)
		}
		context.AfterFunc(ctx, func() { listener.Close() })
		s.Cluster.AdvertiseAddresses[address] = listener.Addr().String()
		go serveDelayProxy(listener, s.LinkDelay, func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", address) })
	}
	return nil
}

// serveDelayProxy forwards each connection of listener to one from dialServer, and adds
// half of roundTrip in each direction. It returns when listener is closed.
func serveDelayProxy(listener net.Listener, roundTrip time.Duration, dialServer func() (net.Conn, error)) {
	for {
		inbound, err := listener.Accept()
		if err != nil {
			return
		}
		outbound, err := dialServer()
		if err != nil {
			inbound.Close()
			continue
		}
		go copyWithDelay(outbound, inbound, roundTrip/2)
		go copyWithDelay(inbound, outbound, roundTrip/2)
	}
}

// copyWithDelay writes each segment of source to destination delay after its arrival, and
// closes destination at the end of source.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, maxSegmentCount)
	defer close(segments)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueTime))
			if _, err := destination.Write(next.data); err != nil {
				source.Close()
			}
		}
	}()
	for buffer := make([]byte, maxSegmentBytes); ; {
		byteCount, err := source.Read(buffer)
		if byteCount > 0 {
			segments <- segment{bytes.Clone(buffer[:byteCount]), time.Now().Add(delay)}
		}
		if err != nil {
			return
		}
	}
}
