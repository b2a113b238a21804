package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/cutwater/cutwater/internal/network/socket"
)

// refusalLogInterval spaces out the warnings about peers, which reconnect twice a second.
const refusalLogInterval = 10 * time.Second

// errRefused marks a failed handshake that no retry can repair.
var errRefused = errors.New("incompatible connection")

// GetRefusal reports whether a call failed because the peer has an incompatible
// protocol version or TLS settings, and if so why.
func GetRefusal(err error) (reason string, isRefusal bool) {
	// gRPC keeps only the text of the error of a handshake, and quotes it.
	_, reason, isRefusal = strings.Cut(status.Convert(err).Message(), "handshake failed: "+errRefused.Error()+": ")
	return strings.ReplaceAll(strings.TrimSuffix(reason, `"`), `\"`, `"`), isRefusal
}

// handshaker exchanges greetings on a new connection, and then starts TLS if it is configured.
type handshaker struct {
	credentials.TransportCredentials
	greeting   greeting
	serverName string
	logger     *slog.Logger
	// lastLogTime is when a refusal was last logged, in Unix nanoseconds.
	lastLogTime atomic.Int64
}

// NewCredentials returns the transport credentials of a client or a server. A nil
// tlsConfig selects clear text. logger, unless nil, receives refusals.
func NewCredentials(tlsConfig *tls.Config, logger *slog.Logger) credentials.TransportCredentials {
	h := &handshaker{TransportCredentials: insecure.NewCredentials(), greeting: greeting{greetingMagic, CurrentProtocol, tlsConfig != nil}, logger: logger}
	if tlsConfig != nil {
		h.TransportCredentials, h.serverName = credentials.NewTLS(tlsConfig), tlsConfig.ServerName
	}
	return h
}

// Clone implements credentials.TransportCredentials. The configuration of h is immutable.
func (h *handshaker) Clone() credentials.TransportCredentials { return h }

// ClientHandshake implements credentials.TransportCredentials. gRPC closes raw when ctx ends.
func (h *handshaker) ClientHandshake(ctx context.Context, _ string, raw net.Conn) (connection net.Conn, info credentials.AuthInfo, err error) {
	defer func() { err = h.finishHandshake(raw, err) }()
	if err := h.greeting.send(raw); err != nil {
		return nil, nil, err
	}
	if err := h.checkServer(raw); err != nil {
		return nil, nil, err
	}
	connection, info, err = h.TransportCredentials.ClientHandshake(ctx, h.serverName, raw)
	if err == nil && h.greeting.UsesTLS {
		// The first greeting is not authenticated. Besides, in TLS 1.3 a client learns
		// only from a read that its certificate was refused.
		err = h.checkServer(connection)
	}
	return startFraming(raw, connection, info, err)
}

func (h *handshaker) checkServer(connection net.Conn) error {
	peer, err := receiveGreeting(connection)
	if err != nil {
		return err
	}
	return h.greeting.checkPeer(peer)
}

// ServerHandshake implements credentials.TransportCredentials. gRPC has set a deadline on raw.
func (h *handshaker) ServerHandshake(raw net.Conn) (connection net.Conn, info credentials.AuthInfo, err error) {
	defer func() { err = h.finishHandshake(raw, err) }()
	peer, err := receiveGreeting(raw)
	if err != nil {
		return nil, nil, err
	}
	if peer.Magic == paddedProbeMagic && echoPadding(raw) != nil {
		return nil, nil, io.EOF
	}
	if peer.Magic == probeMagic || peer.Magic == paddedProbeMagic {
		// gRPC logs every error but io.EOF.
		return nil, nil, cmp.Or(h.greeting.send(raw), io.EOF)
	}
	// A refused client gets a greeting too, from which it derives the same refusal.
	if err := errors.Join(h.greeting.checkPeer(peer), h.greeting.send(raw)); err != nil {
		return nil, nil, err
	}
	connection, info, err = h.TransportCredentials.ServerHandshake(socket.WrapConnection(raw))
	if err == nil && h.greeting.UsesTLS {
		// The client's preface takes a third round trip, for which an authenticated peer gets a new deadline.
		err = errors.Join(raw.SetDeadline(time.Now().Add(handshakeTimeout)), h.greeting.send(connection))
	}
	return startFraming(raw, connection, info, err)
}

// finishHandshake returns err, marked and logged if it is a refusal.
func (h *handshaker) finishHandshake(raw net.Conn, err error) error {
	if err == nil {
		return nil
	}
	_ = raw.Close()
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		err = fmt.Errorf("%w: %w", errRefused, err)
	} else if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		err = fmt.Errorf("%w: the peer refused the certificate of this process: %w", errRefused, err)
	}
	now, last := time.Now().UnixNano(), h.lastLogTime.Load()
	if errors.Is(err, errRefused) && h.logger != nil && time.Duration(now-last) >= refusalLogInterval && h.lastLogTime.CompareAndSwap(last, now) {
		h.logger.Warn("handshake failed", "peer", raw.RemoteAddr().String(), "error", err)
	}
	return err
}
