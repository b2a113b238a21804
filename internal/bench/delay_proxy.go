package bench

import (
	"bytes"
	"net"
	"sync/atomic"
	"time"
)

// These bound the data in transit in one direction of a connection.
const (
	maxSegmentBytes = 64 << 10
	maxSegmentCount = 4096
)

// delayProxy adds half of a round trip to each direction of its connections.
type delayProxy struct{ roundTrip atomic.Int64 }

func newDelayProxy(roundTrip time.Duration) *delayProxy {
	p := &delayProxy{}
	p.setRoundTrip(roundTrip)
	return p
}

func (p *delayProxy) setRoundTrip(roundTrip time.Duration) { p.roundTrip.Store(int64(roundTrip)) }

// serveConnections forwards each connection of listener to one from dialServer. It returns
// when listener is closed.
func (p *delayProxy) serveConnections(listener net.Listener, dialServer func() (net.Conn, error)) {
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
		go p.copyWithDelay(outbound, inbound)
		go p.copyWithDelay(inbound, outbound)
	}
}

// copyWithDelay writes each segment of source to destination half a round trip after its arrival, and
// closes destination at the end of source.
func (p *delayProxy) copyWithDelay(destination, source net.Conn) {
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
			segments <- segment{bytes.Clone(buffer[:byteCount]), time.Now().Add(time.Duration(p.roundTrip.Load() / 2))}
		}
		if err != nil {
			return
		}
	}
}
