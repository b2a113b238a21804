// Package network injects faults into the connections and gRPC messages that a
// node receives and answers. Every rule is applied at the server, which learns
// the name of its peer from a preamble on the connection.
package network

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// Rule disturbs the traffic from the processes in From to those in To.
type Rule struct {
	From, To []string
	// FreezesConnections stops all bytes, handshakes and keepalives included.
	FreezesConnections bool
	// ResetsConnections closes the connections that From has dialed, at their next byte.
	ResetsConnections bool
	// BlocksMessages holds messages on connections that stay healthy, so that the
	// opposite direction still works. Raft messages are dropped instead.
	BlocksMessages bool
	// A message is delayed with DelayProbability. Store requests and Raft messages
	// overtake each other, and a store request can outlive its sender.
	DelayProbability float64
	// A store request, Raft message or unary call is repeated, after a delay,
	// with DuplicateProbability.
	DuplicateProbability float64
	// MaxDelay bounds both delays.
	MaxDelay time.Duration
	// With LossProbability a Raft message is dropped, and any other message fails
	// its call or stream.
	LossProbability float64
}

// Injector applies rules to the server of one node. It is safe for concurrent use.
type Injector struct {
	name string
	// orphanedRequests passes the requests of ended streams, and duplicates, to
	// any open stream.
	orphanedRequests  chan *pb.Request
	inbound, outbound bandwidthLimit

	mutex sync.Mutex
	rules []Rule
	// changed is closed when rules is replaced.
	changed chan struct{}
}

// maxOrphanedRequests bounds the requests that wait for an open stream.
const maxOrphanedRequests = 4096

// NewInjector returns the injector of the node called name, without rules.
func NewInjector(name string) *Injector {
	return &Injector{name: name, orphanedRequests: make(chan *pb.Request, maxOrphanedRequests), changed: make(chan struct{})}
}

// SetRules replaces the rules, and releases the traffic that they no longer hold.
func (i *Injector) SetRules(rules []Rule) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	close(i.changed)
	i.rules, i.changed = rules, make(chan struct{})
}

// mergeRules returns the strongest value of each field among the rules for one
// direction, and a channel that is closed when they change.
func (i *Injector) mergeRules(from, to string) (merged Rule, changed <-chan struct{}) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, rule := range i.rules {
		if from != to && slices.Contains(rule.From, from) && slices.Contains(rule.To, to) {
			merged.FreezesConnections = merged.FreezesConnections || rule.FreezesConnections
			merged.ResetsConnections = merged.ResetsConnections || rule.ResetsConnections
			merged.BlocksMessages = merged.BlocksMessages || rule.BlocksMessages
			merged.DelayProbability = max(merged.DelayProbability, rule.DelayProbability)
			merged.DuplicateProbability = max(merged.DuplicateProbability, rule.DuplicateProbability)
			merged.MaxDelay = max(merged.MaxDelay, rule.MaxDelay)
			merged.LossProbability = max(merged.LossProbability, rule.LossProbability)
		}
	}
	return merged, i.changed
}

// waitWhile returns the merged rule of a direction once isHeld is false for it.
func (i *Injector) waitWhile(ctx context.Context, from, to string, isHeld func(Rule) bool) (Rule, error) {
	for {
		rule, changed := i.mergeRules(from, to)
		if !isHeld(rule) {
			return rule, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return rule, context.Cause(ctx)
		}
	}
}

func drawBernoulli(probability float64) bool { return rand.Float64() < probability }

// drawDelay favors short delays, so that messages race at every time scale.
func (r Rule) drawDelay() time.Duration {
	fraction := rand.Float64()
	return time.Duration(fraction * fraction * fraction * float64(r.MaxDelay))
}
