package routing

import (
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

// relaySelector chooses a client's relay from the oracle's list. The zero value has
// no list.
type relaySelector struct {
	mutex sync.Mutex
	list  *pb.RelayList
	seed  maphash.Seed
	// current is nil until the next request selects a relay.
	current *relayConnection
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

// selectRelay returns nil if the client is to ask the oracle.
func (s *relaySelector) selectRelay(dialOptions []grpc.DialOption) *relayConnection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil && !s.isListChanged {
		return s.current
	}
	s.isListChanged = false
	best := s.findBestRelay(time.Now())
	if s.current != nil && s.current.EqualVT(best) {
		return s.current
	}
	s.dropCurrent()
	if best != nil {
		if connection, err := rpc.Dial(best.Address, dialOptions); err == nil {
			s.current = &relayConnection{Relay: best, connection: connection}
		}
	}
	return s.current
}

// findBestRelay uses rendezvous hashing, so a change of the list moves few clients. If
// all relays are avoided, it returns the one that has been avoided longest: when all
// are slow, the oracle would be slower.
func (s *relaySelector) findBestRelay(now time.Time) (best *pb.Relay) {
	if now.Before(s.resumeTime) {
		return nil
	}
	var bestDelay time.Duration
	var bestScore uint64
	for _, relay := range s.list.GetRelays() {
		delay, score := max(s.avoidedUntil[relay.NodeId].Sub(now), 0), maphash.Comparable(s.seed, relay.NodeId)
		if best == nil || delay < bestDelay || (delay == bestDelay && score > bestScore) {
			best, bestDelay, bestScore = relay, delay, score
		}
	}
	return best
}

func (s *relaySelector) getTimeout() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(relayTimeout<<s.moveCount, timing.CoordinatorCallTimeout)
}

// recordResult leaves a relay that has failed or stayed slow.
func (s *relaySelector) recordResult(relay *relayConnection, latency time.Duration, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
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
	s.dropCurrent()
}

// dropCurrent lets the requests in flight finish before it closes the connection.
func (s *relaySelector) dropCurrent() {
	if dropped := s.current; dropped != nil {
		time.AfterFunc(timing.CoordinatorCallTimeout, func() { _ = dropped.connection.Close() })
	}
	s.current, s.slowDuration = nil, 0
}

func (s *relaySelector) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		_ = s.current.connection.Close()
	}
}
