// Package probe confirms leadership and keeps idle groups quiescent, with one message
// for all the groups that two nodes share.
//
// A probe has a heartbeat for each of many groups. It keeps quiescent followers from
// campaigning, tells them the commit index, and confirms leadership exactly as Raft's
// ReadIndex does: by a quorum of replicas that were still in the leader's term when they
// received a message sent after the request.
//
// A heartbeat round probes every follower. The rounds in between probe only a quorum of
// each group, from as few peers as possible.
//
// The package has no I/O, goroutine or clock. A Prober and all its replicas together
// need one caller at a time.
package probe

import "github.com/cutwater/cutwater/proto/pb"

// Config has the timing of a Prober, in calls of Tick. No confirmation depends on it.
type Config struct {
	// HeartbeatTicks is the least distance between two heartbeat rounds.
	HeartbeatTicks uint64
	// ActiveTicks is how recently a replica must have been heard from to count as active.
	ActiveTicks uint64
	// ProbesAllFollowers extends the rounds between the heartbeats from a quorum to all followers.
	ProbesAllFollowers bool
}

// Prober builds the probes of one node. A round is StartRound, Replica.AddToRound for
// each replica, and FinishRound, with no other call in between.
type Prober struct {
	config    Config
	tickCount uint64
	// roundID is that of the last round that began. isHeartbeat describes that round.
	roundID     uint64
	isHeartbeat bool
	// heartbeatTick is when the last heartbeat round began.
	heartbeatTick uint64
	peers         map[uint64]*peer
}

// peer is another node.
type peer struct {
	// probe is nil unless the round that is being built has an entry for the peer.
	probe                          *pb.Probe
	probedRoundID, answeredRoundID uint64
	// heartbeatSize is the length of the entries in the last heartbeat round.
	heartbeatSize int
}

// NewProber returns a prober with no replicas.
func NewProber(config Config) *Prober { return &Prober{config: config, peers: map[uint64]*peer{}} }

// Tick advances time, and reports whether the caller must run a round. Rounds for
// confirmations, if there are any, carry the heartbeats one tick earlier.
func (p *Prober) Tick() (isRoundDue bool) {
	p.tickCount++
	return p.tickCount-p.heartbeatTick > p.config.HeartbeatTicks
}

// StartRound begins a round, which serves the confirmations requested so far.
func (p *Prober) StartRound() {
	p.roundID++
	if p.isHeartbeat = p.tickCount-p.heartbeatTick >= p.config.HeartbeatTicks; p.isHeartbeat {
		p.heartbeatTick = p.tickCount
	}
}

// GetRoundID returns the ID of the last round that began.
func (p *Prober) GetRoundID() uint64 { return p.roundID }

// FinishRound passes the round's probes to send, at most one for each node.
func (p *Prober) FinishRound(send func(nodeID uint64, probe *pb.Probe)) {
	for nodeID, peer := range p.peers {
		if p.isHeartbeat {
			peer.heartbeatSize = len(peer.probe.GetEntries())
		}
		if peer.probe != nil {
			send(nodeID, peer.probe)
			peer.probe, peer.probedRoundID = nil, p.roundID
		}
	}
}

// ReceiveReply notes that a node has answered a round. Each entry of the reply also
// goes to Replica.ReceiveReply.
func (p *Prober) ReceiveReply(nodeID, roundID uint64) {
	if peer := p.peers[nodeID]; peer != nil {
		peer.answeredRoundID = roundID
	}
}

func (p *Prober) getPeer(nodeID uint64) *peer {
	if p.peers[nodeID] == nil {
		p.peers[nodeID] = &peer{}
	}
	return p.peers[nodeID]
}

func (p *Prober) addEntry(peer *peer, entry pb.ProbeEntry) {
	if peer.probe == nil {
		peer.probe = &pb.Probe{RoundId: p.roundID, Entries: make([]uint64, 0, peer.heartbeatSize)}
	}
	peer.probe.AppendEntry(entry)
}
