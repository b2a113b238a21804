package tunnel

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// probeStagger separates the starts of the probes of a search. The current path also
	// has that long to answer after another has. So a node that resumes after a pause,
	// and answers all probes at once, keeps its path.
	probeStagger = 200 * time.Millisecond
	// probeTimeout allows for the six round trips of a tunnel, at 100 ms each, on busy nodes.
	probeTimeout = time.Second
	// maxPeerCount is the number of peers in the first search for a node. Later searches
	// try one, so that a node which is down costs each process one tunnel a searchDelay.
	maxPeerCount = 3
)

func (t *Table) probePath(ctx context.Context, peerAddress, address string) error {
	return t.probePathWithin(ctx, peerAddress, address, probeTimeout)
}

func (t *Table) probePathWithin(ctx context.Context, peerAddress, address string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := t.dialPath(ctx, peerAddress, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	probeServer := rpc.ProbeServer
	if l := t.findLink(address); l != nil && l.usesPaddedProbes.Load() {
		probeServer = rpc.ProbeServerWithPadding
	}
	if err := probeServer(connection); err != nil {
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

// findPath returns a path on which the node at address answers, or else directPath and
// the error of currentPath.
func (t *Table) findPath(address, currentPath string, peers []string) (peerAddress string, err error) {
	paths := append(slices.Compact([]string{currentPath, directPath}), peers...)

	type result struct {
		path string
		err  error
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	results := make(chan result, len(paths))
	for index, path := range paths {
		go func() {
			err := rpc.Sleep(ctx, time.Duration(index)*probeStagger)
			if err == nil {
				err = t.probePath(ctx, path, address)
			}
			results <- result{path, err}
		}()
	}
	isFound := false
	for range paths {
		switch r := <-results; {
		case r.path == currentPath && r.err == nil:
			return currentPath, nil
		case r.path == currentPath:
			err = r.err
		case r.err == nil && !isFound:
			peerAddress, isFound = r.path, true
			defer time.AfterFunc(probeStagger, cancel).Stop()
		}
		if isFound && err != nil {
			// A node that has just restarted refused the first probe, and answered a later one.
			if t.probePath(ctx, currentPath, address) == nil {
				return currentPath, nil
			}
			return peerAddress, nil
		}
	}
	return directPath, err
}

// searchHistory describes the searches of a link since the last that found a path.
type searchHistory struct {
	searchCount int
	// attemptCounts has the number of searches that have tried each peer.
	attemptCounts map[string]int
}

// selectPeers returns the peers for the next search, and records them. Those that have failed least
// often come first, so the searches reach every member.
//
// A cut may separate all stores from each other, or from this process. So the first search includes a
// coordinator, and the repeated ones alternate between coordinators and stores.
func (l *link) selectPeers(isRepeated bool) (selected []string) {
	t, history, members := l.table, &l.history, *l.table.members.Load()
	peers := slices.DeleteFunc(rankPeers(members, l.address), func(peer string) bool {
		other := t.findLink(peer)
		return peer == l.path.Load().peerAddress || t.ownAddress.Load() == peer || (other != nil && (other.isSilent() || other.getFault() != nil))
	})
	if len(peers) == 0 {
		return nil
	}
	slices.SortStableFunc(peers, func(first, second string) int { return history.attemptCounts[first] - history.attemptCounts[second] })
	isCoordinator := func(peer string) bool { return slices.Contains(members.Coordinators, peer) }
	if isRepeated {
		// A peer that forwards another link is likely to be outside of this cut too.
		faults := t.ListFaults()
		index := slices.IndexFunc(peers, func(peer string) bool {
			return history.attemptCounts[peer] == 0 && slices.ContainsFunc(faults, func(fault *pb.LinkFault) bool { return fault.PeerAddress == peer })
		})
		if index < 0 {
			index = slices.IndexFunc(peers, func(peer string) bool { return isCoordinator(peer) == (history.searchCount%2 == 1) })
		}
		selected = []string{peers[max(index, 0)]}
	} else {
		selected = peers[:min(maxPeerCount, len(peers))]
		if index := slices.IndexFunc(peers, isCoordinator); index >= len(selected) {
			selected[len(selected)-1] = peers[index]
		}
	}
	if history.searchCount++; history.attemptCounts == nil {
		history.attemptCounts = map[string]int{}
	}
	for _, peer := range selected {
		history.attemptCounts[peer]++
	}
	return selected
}

// rankPeers returns the members other than address, the most promising first and in
// random order otherwise, which spreads the forwarded traffic.
//
// A cut usually separates hosts, so each host has its turn before any has a second, and
// that of address has had one. Stores precede coordinators, which are off the data path.
func rankPeers(members Members, address string) []string {
	var peers []string
	for _, addresses := range [][]string{members.Stores, members.Coordinators} {
		for _, index := range rand.Perm(len(addresses)) {
			if addresses[index] != address {
				peers = append(peers, addresses[index])
			}
		}
	}
	ranks, hostCounts := map[string]int{}, map[string]int{}
	for _, peer := range append([]string{address}, peers...) {
		host, _, _ := net.SplitHostPort(peer)
		ranks[peer] = hostCounts[host]
		hostCounts[host]++
	}
	slices.SortStableFunc(peers, func(first, second string) int { return ranks[first] - ranks[second] })
	return peers
}
