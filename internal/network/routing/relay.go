package routing

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// relayTimeout is how long a relay has to answer before the oracle is asked.
	relayTimeout = 200 * time.Millisecond
	// A request also goes to a spare relay once it has waited minHedgeDelay longer than hedgeLatencyFactor
	// times the last one. If the oracle is slow, the requests are thus not all doubled.
	minHedgeDelay      = 10 * time.Millisecond
	hedgeLatencyFactor = 2
	// A client moves to another relay once every answer for slowRelayDuration has taken
	// longer than slowRelayLatency.
	slowRelayLatency  = 30 * time.Millisecond
	slowRelayDuration = 500 * time.Millisecond
	// Each move without a fast answer since the last doubles slowRelayDuration and
	// relayTimeout, the latter up to timing.CoordinatorCallTimeout. The cause may be an overload of
	// the client or the oracle, to which new connections would add.
	maxMoveCount = 5
	// A relay that was slow or has failed is passed over for relayAvoidDuration.
	relayAvoidDuration = 5 * time.Second
	// After its second failure in a row a client asks the oracle for minRelayPause.
	// Each further failure doubles that.
	minRelayPause = 250 * time.Millisecond
	maxRelayPause = 8 * time.Second
)

// relayConnection is apart from the store's other connection, whose bulk traffic
// would delay timestamps.
type relayConnection struct {
	*pb.Relay
	connection *grpc.ClientConn
}

// retire lets the requests in flight finish before it closes the connection. c may be nil.
func (c *relayConnection) retire() {
	if c != nil {
		time.AfterFunc(timing.CoordinatorCallTimeout, func() { _ = c.connection.Close() })
	}
}

// relaySelector chooses a client's relay from the oracle's list. The zero value has
// no list.
type relaySelector struct {
	dialOptions []grpc.DialOption

	mutex sync.Mutex
	list  *pb.RelayList
	seed  maphash.Seed
	// current is nil until the next request selects a relay.
	current *relayConnection
	// spare is nil until a request is hedged.
	spare *relayConnection
	// lastLatency is that of the last response of the current relay, or of its predecessors.
	lastLatency time.Duration
	// isListChanged makes the next request select again.
	isListChanged bool
	// avoidedUntil is keyed by node ID.
	avoidedUntil map[uint64]time.Time
	slowDuration time.Duration
	moveCount    int
	pause        time.Duration
	resumeTime   time.Time
	// countedTime is when the client last counted itself in a request.
	countedTime time.Time
	// registryCallCount counts the calls of the commit registry since the last timestamp request.
	registryCallCount atomic.Uint64
}

// recordRegistryCall adds a call to the load from which the oracle computes the number of relays.
func (s *relaySelector) recordRegistryCall() { s.registryCallCount.Add(1) }

func (s *relaySelector) newRequest(count int) *pb.TimestampRequest {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	request := &pb.TimestampRequest{Count: uint64(count), RequestCount: 1 + s.registryCallCount.Swap(0), RelayListVersion: s.list.GetVersion()}
	if time.Since(s.countedTime) >= time.Second {
		request.ClientCount, s.countedTime = 1, time.Now()
	}
	return request
}

func (s *relaySelector) getList() *pb.RelayList {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.list
}

// updateList ignores nil. An older list does no harm, as the next response replaces it.
func (s *relaySelector) updateList(list *pb.RelayList) {
	if list == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.list == nil {
		s.seed, s.avoidedUntil = maphash.MakeSeed(), map[uint64]time.Time{}
	}
	s.list, s.isListChanged = list, s.isListChanged || list != s.list
}

// callRelay returns nil if there is no relay to use, or if it has failed. The caller then asks the coordinators.
//
// A relay is a store, and may be paused at any time. So a late request is hedged: it also goes to a spare
// relay, which takes the place of the first if it responds sooner. Hedging at the coordinators would send
// them the requests of all clients whenever they are slow themselves. call must be safe to repeat, may run
// twice at once, and must return once its context ends.
func callRelay[Response any](ctx context.Context, s *relaySelector,
	call func(ctx context.Context, relay *relayConnection, isHedge bool) (*Response, error),
) *Response {
	relay := s.selectRelay()
	if relay == nil {
		return nil
	}
	hedgeDelay, timeout := s.getTimeouts()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var hedgedResponse atomic.Pointer[Response]
	defer time.AfterFunc(hedgeDelay, func() {
		if spare := s.selectSpare(relay); spare != nil {
			if response, err := call(ctx, spare, true); err == nil && ctx.Err() == nil {
				hedgedResponse.Store(response)
				s.promoteSpare(relay, spare)
				cancel()
			}
		}
	}).Stop()
	startTime := time.Now()
	response, err := call(ctx, relay, false)
	if s.recordResult(relay, time.Since(startTime), err); err != nil {
		return hedgedResponse.Load()
	}
	return response
}

// selectRelay returns nil if the client is to ask the oracle.
func (s *relaySelector) selectRelay() *relayConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil && !s.isListChanged {
		return s.current
	}
	s.isListChanged = false
	if next := s.connectToBest(s.current, 0); next != s.current {
		s.current, s.slowDuration = next, 0
	}
	return s.current
}

// selectSpare returns a relay other than late, or nil.
func (s *relaySelector) selectSpare(late *relayConnection) *relayConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if late != s.current {
		// A concurrent request has left that relay already.
		return s.current
	}
	s.spare = s.connectToBest(s.spare, late.NodeId)
	return s.spare
}

// promoteSpare exchanges the two relays, unless a concurrent request has replaced either.
func (s *relaySelector) promoteSpare(late, spare *relayConnection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if late == s.current && spare == s.spare {
		s.avoidedUntil[late.NodeId] = time.Now().Add(relayAvoidDuration)
		s.current, s.spare, s.slowDuration = spare, late, 0
	}
}

// connectToBest returns previous if that is still the best relay apart from excludedNodeID. Otherwise it
// retires previous, and returns a new connection or nil.
func (s *relaySelector) connectToBest(previous *relayConnection, excludedNodeID uint64) *relayConnection {
	best := s.findBestRelay(time.Now(), excludedNodeID)
	if previous != nil && previous.EqualVT(best) {
		return previous
	}
	if previous.retire(); best != nil {
		if connection, err := rpc.Dial(best.Address, s.dialOptions); err == nil {
			return &relayConnection{Relay: best, connection: connection}
		}
	}
	return nil
}

// findBestRelay uses rendezvous hashing, so a change of the list moves few clients. If
// all relays are avoided, it returns the one that has been avoided longest: when all
// are slow, the oracle would be slower.
func (s *relaySelector) findBestRelay(now time.Time, excludedNodeID uint64) (best *pb.Relay) {
	if now.Before(s.resumeTime) {
		return nil
	}
	var bestDelay time.Duration
	var bestScore uint64
	for _, relay := range s.list.GetRelays() {
		if relay.NodeId == excludedNodeID {
			continue
		}
		delay, score := max(s.avoidedUntil[relay.NodeId].Sub(now), 0), maphash.Comparable(s.seed, relay.NodeId)
		if best == nil || delay < bestDelay || (delay == bestDelay && score > bestScore) {
			best, bestDelay, bestScore = relay, delay, score
		}
	}
	return best
}

func (s *relaySelector) getTimeouts() (hedgeDelay, timeout time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return minHedgeDelay + hedgeLatencyFactor*s.lastLatency, min(relayTimeout<<s.moveCount, timing.CoordinatorCallTimeout)
}

// recordResult leaves a relay that has failed or stayed slow.
func (s *relaySelector) recordResult(relay *relayConnection, latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.lastLatency = latency
	}
	switch {
	case relay != s.current:
		return
	case err != nil:
		s.resumeTime, s.pause = time.Now().Add(s.pause), min(max(2*s.pause, minRelayPause), maxRelayPause)
	case latency <= slowRelayLatency:
		s.pause, s.slowDuration, s.moveCount = 0, 0, 0
		return
	default:
		if s.pause, s.slowDuration = 0, s.slowDuration+latency; s.slowDuration < slowRelayDuration<<s.moveCount {
			return
		}
	}
	s.moveCount = min(s.moveCount+1, maxMoveCount)
	s.avoidedUntil[relay.NodeId] = time.Now().Add(relayAvoidDuration)
	s.current.retire()
	s.current, s.slowDuration = nil, 0
}

// close also empties the list, so that a late hedge opens no connection.
func (s *relaySelector) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, relay := range []*relayConnection{s.current, s.spare} {
		if relay != nil {
			_ = relay.connection.Close()
		}
	}
	s.list = nil
}
