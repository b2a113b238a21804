package oracle

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/coordinator/placement"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	loadWindow = time.Second
	// Relays are used from this many active clients and requests a second, and until
	// either has halved. A few busy clients already send large batches.
	minRelayedClientCount = 64
	minRelayedRequestRate = 2000
	// There is one relay for so many requests a second, if it has so many clients.
	requestRatePerRelay = 500
	minClientsPerRelay  = 8
	// MaxRelayCount bounds the oracle's load, since each relay paces its requests.
	MaxRelayCount = 48
)

// relayPlanner measures the load of the oracle's clients, and chooses the stores that
// relay their requests. It is not safe for concurrent use.
type relayPlanner struct {
	windowStart               time.Time
	requestCount, clientCount uint64
	// list is nil in a term's first window, in which clients keep the relays they have.
	list *pb.RelayList
}

// recordLoad counts a request, and returns the current list.
func (p *relayPlanner) recordLoad(request *pb.TimestampRequest, now time.Time, listCandidates func() []*pb.Relay) *pb.RelayList {
	if p.windowStart.IsZero() {
		p.windowStart = now
	}
	p.requestCount += request.RequestCount
	p.clientCount += request.ClientCount
	if elapsed := now.Sub(p.windowStart); elapsed >= loadWindow {
		p.updateList(p.computeRelayCount(float64(p.requestCount)/elapsed.Seconds(), float64(p.clientCount)/elapsed.Seconds()), listCandidates)
		p.windowStart, p.requestCount, p.clientCount = now, 0, 0
	}
	return p.list
}

// computeRelayCount keeps the present number while it is near the one that the load needs.
func (p *relayPlanner) computeRelayCount(requestRate, clientCount float64) int {
	currentCount := len(p.list.GetRelays())
	loadRatio := min(requestRate/minRelayedRequestRate, clientCount/minRelayedClientCount)
	if loadRatio < 0.5 || (loadRatio < 1 && currentCount == 0) {
		return 0
	}
	neededCount := int(min(requestRate/requestRatePerRelay, clientCount/minClientsPerRelay, MaxRelayCount))
	if 2*neededCount >= currentCount && 3*neededCount < 4*currentCount {
		return currentCount
	}
	return neededCount
}

func (p *relayPlanner) updateList(relayCount int, listCandidates func() []*pb.Relay) {
	var relays []*pb.Relay
	if relayCount > 0 {
		relays = listCandidates()
		relays = relays[:min(len(relays), relayCount)]
	}
	switch {
	case len(relays) == 0:
		p.list = &pb.RelayList{}
	case !slices.EqualFunc(relays, p.list.GetRelays(), (*pb.Relay).EqualVT):
		p.list = &pb.RelayList{Version: rand.Uint64() | 1, Relays: relays}
	}
}

// listRelayCandidates returns the live stores, in the order of the directory.
func (o *Oracle) listRelayCandidates() (relays []*pb.Relay) {
	for _, store := range o.term.State.GetDirectory().GetStores() {
		if o.stores.GetStoreState(store) == placement.StoreLive {
			relays = append(relays, &pb.Relay{NodeId: store.NodeId, Address: store.Address})
		}
	}
	return relays
}
