package tunnel

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Table has the links of one process. It is safe for concurrent use.
type Table struct {
	ctx        context.Context
	name       string
	logger     *slog.Logger
	dialDirect func(ctx context.Context, address string) (net.Conn, error)
	// routedOptions make a connection follow its link's path. directOptions do not.
	routedOptions, directOptions []grpc.DialOption

	// links maps each address that has been dialed to its *link.
	links   sync.Map
	members atomic.Pointer[Members]
	// checkedClients has each *grpc.ClientConn for which CheckConnection is running.
	checkedClients sync.Map
	// ownAddress holds a string once the process is a node that forwards.
	ownAddress atomic.Value
	// requestSignal wakes checkLinks, and faultSignal WaitForFault.
	requestSignal, faultSignal chan struct{}
}

// Members are the addresses of a cluster's nodes. Only a member forwards connections, and
// only to another member.
type Members struct{ Stores, Coordinators []string }

// NewTable returns a table for connections that have options. It watches their links
// until ctx ends.
func NewTable(ctx context.Context, options []grpc.DialOption) *Table {
	hostName, _ := os.Hostname()
	t := &Table{
		ctx: ctx, name: fmt.Sprintf("process %d on %s", os.Getpid(), hostName), logger: slog.New(slog.DiscardHandler), dialDirect: rpc.DialTCP,
		requestSignal: make(chan struct{}, 1), faultSignal: make(chan struct{}, 1),
	}
	var others []grpc.DialOption
	for _, dialOption := range options {
		if own, isOwn := dialOption.(option); isOwn {
			own.configure(t)
		} else {
			others = append(others, dialOption)
		}
	}
	t.directOptions = append([]grpc.DialOption{grpc.WithContextDialer(t.dialDirect)}, others...)
	t.routedOptions = append([]grpc.DialOption{
		grpc.WithContextDialer(t.dialRouted), grpc.WithChainUnaryInterceptor(t.interceptCall), grpc.WithChainStreamInterceptor(t.interceptStream),
		rpc.WithConnectTimeout(routedConnectTimeout),
	}, others...)
	t.SetMembers(Members{})
	go t.checkLinks()
	return t
}

// GetDialOptions returns the options of NewTable, for connections that the table reroutes.
func (t *Table) GetDialOptions() []grpc.DialOption { return slices.Clip(t.routedOptions) }

// SetMembers replaces the members. The caller must not modify their slices afterwards.
func (t *Table) SetMembers(members Members) { t.members.Store(&members) }

func (t *Table) isMember(address string) bool {
	members := t.members.Load()
	return slices.Contains(members.Coordinators, address) || slices.Contains(members.Stores, address)
}

// RecordAnswer notes that the node at address has received a recent message. A protocol
// that answers on another connection calls it, or its link would be probed all the time.
func (t *Table) RecordAnswer(address string) { t.findLink(address).recordAnswer() }

// ReportStall notes that a connection to address has delivered nothing although an answer
// was due, whatever other connections to it have delivered.
func (t *Table) ReportStall(address string) {
	t.ReportTimeout(address)
	t.findLink(address).repairStall()
}

// ListFaults returns the links that are rerouted, delayed or unreachable, by address.
func (t *Table) ListFaults() (faults []*pb.LinkFault) {
	for _, l := range t.links.Range {
		if fault := l.(*link).getFault(); fault != nil {
			faults = append(faults, fault)
		}
	}
	slices.SortFunc(faults, func(first, second *pb.LinkFault) int { return cmp.Compare(first.Address, second.Address) })
	return faults
}

// WatchUnreachableStores returns the addresses of the stores that answer on no path, or later than
// a search would accept. Each is then probed until that ends, also if it gets no request.
func (t *Table) WatchUnreachableStores() (addresses []string) {
	for _, fault := range t.ListFaults() {
		if (fault.IsDelayed || fault.PeerAddress == directPath) && slices.Contains(t.members.Load().Stores, fault.Address) {
			t.findLink(fault.Address).isWatched.Store(true)
			addresses = append(addresses, fault.Address)
		}
	}
	return addresses
}

// WaitForFault returns true once a link has a fault, or false once the table's context
// has ended. It is for one goroutine.
func (t *Table) WaitForFault() bool {
	for len(t.ListFaults()) == 0 && t.ctx.Err() == nil {
		select {
		case <-t.faultSignal:
		case <-t.ctx.Done():
		}
	}
	return t.ctx.Err() == nil
}

// checkLinks runs no timer while every request has been answered.
func (t *Table) checkLinks() {
	for {
		select {
		case <-t.requestSignal:
		case <-t.ctx.Done():
			return
		}
		for isWaiting := true; isWaiting && rpc.Sleep(t.ctx, checkInterval) == nil; {
			isWaiting = false
			for _, l := range t.links.Range {
				isWaiting = l.(*link).checkSilence() || isWaiting
			}
		}
	}
}

// findLink returns nil for an address that the table has not dialed.
func (t *Table) findLink(address string) *link {
	value, _ := t.links.Load(address)
	l, _ := value.(*link)
	return l
}

func (t *Table) dialRouted(ctx context.Context, address string) (net.Conn, error) {
	created := &link{table: t, address: address}
	created.setPath(directPath)
	l, isKnown := t.links.LoadOrStore(address, created)
	if !isKnown {
		// The interceptors found no link for this request. Later attempts may have none.
		created.recordRequest()
	}
	return l.(*link).dial(ctx)
}

func (t *Table) dialPath(ctx context.Context, peerAddress, address string) (net.Conn, error) {
	if peerAddress == directPath {
		return t.dialDirect(ctx, address)
	}
	return t.dialTunnel(ctx, peerAddress, address)
}

// The interceptors note the requests. A write to a connection would not do, since nothing
// answers the acknowledgements of HTTP/2.

func (t *Table) interceptCall(ctx context.Context, method string, request, response any, client *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	t.findLink(rpc.GetAddress(client)).recordRequest()
	return invoke(ctx, method, request, response, client, options...)
}

func (t *Table) interceptStream(ctx context.Context, description *grpc.StreamDesc, client *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	t.findLink(rpc.GetAddress(client)).recordRequest()
	stream, err := open(ctx, description, client, method, options...)
	if err != nil {
		return nil, err
	}
	return watchedStream{stream, t.findLink(rpc.GetAddress(client))}, nil
}

type watchedStream struct {
	grpc.ClientStream
	link *link
}

// SendMsg implements grpc.ClientStream.
func (s watchedStream) SendMsg(message any) error {
	s.link.recordRequest()
	return s.ClientStream.SendMsg(message)
}
