package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
)

// Protocol is a release's part in the protocol between nodes. Two releases are
// compatible if the Version of each is at least the MinPeerVersion of the other.
//
// A message or Raft command that an older peer would misread takes two releases, so
// that a cluster can be upgraded one node at a time. The first increments Version
// and understands it. The second sends it, and raises MinPeerVersion to that Version.
type Protocol struct{ Version, MinPeerVersion uint16 }

// CurrentProtocol is the protocol of this release.
var CurrentProtocol = Protocol{Version: 7, MinPeerVersion: 7}

// greetingMagic is a whole line, so that an HTTP server at a mistaken address answers it.
var greetingMagic = [9]byte([]byte("cutwater\n"))

// probeMagic replaces it in a client that only asks for the server's greeting.
var probeMagic = [9]byte([]byte("cutprobe\n"))

// ProbeServer succeeds once a node has answered on a new connection, which has no further
// use. It costs the node no TLS handshake, so many clients may probe one that is overloaded.
func ProbeServer(connection io.ReadWriter) error {
	if err := (greeting{Magic: probeMagic}).send(connection); err != nil {
		return err
	}
	return receiveNodeGreeting(connection)
}

func receiveNodeGreeting(connection io.Reader) error {
	peer, err := receiveGreeting(connection)
	if err == nil && peer.Magic != greetingMagic {
		return fmt.Errorf("expected the greeting %q of a node, actual %q", greetingMagic, peer.Magic)
	}
	return err
}

// paddedProbeMagic asks for it too, after a probePadding has passed in each direction.
var paddedProbeMagic = [9]byte([]byte("cutlarge\n"))

// probePadding fills a packet of the largest common MTU, which is 9,000 bytes.
type probePadding [10 << 10]byte

// ProbeServerWithPadding is ProbeServer with a packet of the full size in each direction.
func ProbeServerWithPadding(connection io.ReadWriter) error {
	if err := (greeting{Magic: paddedProbeMagic}).send(connection); err != nil {
		return err
	}
	var padding probePadding
	if _, err := connection.Write(padding[:]); err != nil {
		return err
	}
	if _, err := io.ReadFull(connection, padding[:]); err != nil {
		return err
	}
	return receiveNodeGreeting(connection)
}

// echoPadding is the server's part of a padded probe, between the greetings.
func echoPadding(connection io.ReadWriter) error {
	var padding probePadding
	_, err := io.ReadFull(connection, padding[:])
	if err == nil {
		_, err = connection.Write(padding[:])
	}
	return err
}

// greeting is the first thing that each end of a connection sends, in big-endian
// order. Its layout is the same in every release.
type greeting struct {
	Magic    [9]byte
	Protocol Protocol
	UsesTLS  bool
}

func (g greeting) send(connection io.Writer) error {
	return binary.Write(connection, binary.BigEndian, g)
}

func receiveGreeting(connection io.Reader) (peer greeting, err error) {
	err = binary.Read(connection, binary.BigEndian, &peer)
	return peer, err
}

// checkPeer returns a refusal unless the senders of g and peer can communicate.
func (g greeting) checkPeer(peer greeting) error {
	switch own, other := g.Protocol, peer.Protocol; {
	case peer.Magic != greetingMagic:
		return fmt.Errorf("%w: the peer does not speak the protocol of Cutwater nodes", errRefused)
	case own.Version < other.MinPeerVersion || other.Version < own.MinPeerVersion:
		return fmt.Errorf("%w: the peer has protocol version %d and needs at least %d, while this process has protocol version %d and needs at least %d; upgrade the older one",
			errRefused, other.Version, other.MinPeerVersion, own.Version, own.MinPeerVersion)
	case peer.UsesTLS && !g.UsesTLS:
		return fmt.Errorf("%w: the peer requires TLS, and this process has no TLS directory (--tls-dir)", errRefused)
	case !peer.UsesTLS && g.UsesTLS:
		return fmt.Errorf("%w: this process requires TLS, and the peer has no TLS directory (--tls-dir)", errRefused)
	}
	return nil
}
