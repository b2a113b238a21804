package tunnel

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/rpc"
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
func (t *Table) findPath(address, currentPath string, isRepeated bool) (peerAddress string, err error) {
	peerCount := maxPeerCount
	if isRepeated {
		peerCount = 1
	}
	peers := slices.DeleteFunc(rankPeers(*t.members.Load(), address), func(peer string) bool {
		l := t.findLink(peer)
		return peer == currentPath || t.ownAddress.Load() == peer || (l != nil && (l.isSilent() || l.getFault() != nil))
	})
	paths := append(slices.Compact([]string{currentPath, directPath}), peers[:min(peerCount, len(peers))]...)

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
