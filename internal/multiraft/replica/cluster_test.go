package replica

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cutwater/cutwater/internal/multiraft/probe"
	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/recovery"
	"github.com/cutwater/cutwater/proto/pb"
)

// leaderTerm is the one in which startCluster elects replica 1. Its empty entry has index 2.
const leaderTerm = 2

// cluster runs three replicas and their registry on the test's goroutine. Replica IDs are node IDs.
// Each piece of work in a Ready is an event with one line of transcript, in which a position is term/index.
type cluster struct {
	t       *testing.T
	nodes   map[uint64]*testNode
	record  *pb.ShardCommit
	pending []event
	// heldPatterns delay the events whose lines contain one of them.
	heldPatterns []string
	transcript   []string
	nonce        uint64
}

type event struct {
	// line is empty for an event that the transcript omits.
	line   string
	action func()
}

type testNode struct {
	*Replica
	log    *evictingLog
	prober *probe.Prober
}

// evictingLog has no cached entries while isEvicted is set.
type evictingLog struct {
	*raftlog.Log
	isEvicted bool
}

func (l *evictingLog) GetCachedEntries(id raftlog.ID, low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := l.Log.GetCachedEntries(id, low, high, maxBytes)
	if l.isEvicted {
		return nil, err
	}
	return entries, err
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{t: t, nodes: map[uint64]*testNode{}, record: &pb.ShardCommit{ShardId: 1, IsComplete: true}}
	for nodeID := uint64(1); nodeID <= 3; nodeID++ {
		c.startNode(nodeID, &recovery.Bounds{})
	}
	return c
}

// startCluster returns once replica 1 leads.
func startCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.nodes[1].Tick(0)
	c.runEvents()
	return c
}

// startNode gives the node the disk of a new group, whatever it had before.
func (c *cluster) startNode(nodeID uint64, bounds *recovery.Bounds) {
	stored, err := raftlog.Open(vfs.NewMem(), "log")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, stored.Close()) })
	id, initial := raftlog.ID{Group: 1, Replica: nodeID}, raftlog.Position{Term: 1, Index: 1}
	require.NoError(c.t, stored.Write([]raftlog.Update{{ID: id, Reset: &initial, HardState: &raftlog.HardState{Term: 1, Commit: 1}}}, true))
	n := &testNode{log: &evictingLog{Log: stored}, prober: probe.NewProber(probe.Config{HeartbeatTicks: heartbeatTicks, ActiveTicks: electionTicks, ProbesAllFollowers: true})}
	n.Replica, err = New(Config{
		ID: id, NodeID: nodeID, Membership: pb.NewMembership([]uint64{1, 2, 3}), Tail: NewTail(EntryChecksum{Position: initial}), Log: n.log, Bounds: bounds,
		CampaignsImmediately: nodeID == 1, HasRegistry: true, HasProtobufCommands: true, Prober: n.prober,
		OnReady: func() {}, IsLost: func(uint64) bool { return false }, NewNonce: func() uint64 { c.nonce++; return c.nonce }, ResolveAddress: func(uint64) string { return "" },
		Logger: slog.New(slog.DiscardHandler), RaftLogger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	require.NoError(c.t, err)
	c.nodes[nodeID] = n
}

func (c *cluster) holdEvents(patterns ...string) { c.heldPatterns = patterns }

// dropEvents discards the held events, and holds no further one.
func (c *cluster) dropEvents() { c.pending, c.heldPatterns = nil, nil }

// runEvents runs until only held events are left, and returns the transcript since its last call.
func (c *cluster) runEvents() (transcript []string) {
	for {
		for nodeID := uint64(1); nodeID <= 3; nodeID++ {
			if n := c.nodes[nodeID]; n.isReadyPending {
				c.handleReady(n, n.Ready())
				n.Advance()
			}
		}
		index := slices.IndexFunc(c.pending, func(e event) bool {
			return !slices.ContainsFunc(c.heldPatterns, func(pattern string) bool { return strings.Contains(e.line, pattern) })
		})
		if index < 0 {
			transcript, c.transcript = c.transcript, nil
			return transcript
		}
		next := c.pending[index]
		if c.pending = slices.Delete(c.pending, index, index+1); next.line != "" {
			c.transcript = append(c.transcript, next.line)
		}
		next.action()
	}
}

// requireTranscript compares the result of runEvents with the indented lines of expected.
func (c *cluster) requireTranscript(expected string) {
	c.t.Helper()
	require.Equal(c.t, strings.TrimSpace(strings.ReplaceAll(expected, "\t", "")), strings.Join(c.runEvents(), "\n"))
}

func (c *cluster) addEvent(action func(), format string, arguments ...any) {
	c.pending = append(c.pending, event{fmt.Sprintf(format, arguments...), action})
}

func (c *cluster) recordResult(request string) func(error) {
	return func(err error) {
		c.transcript = append(c.transcript, fmt.Sprint(request, ": ", cmp.Or[any](err, "ok")))
	}
}

func (c *cluster) proposeCommand(command string) {
	c.nodes[1].Propose(leaderTerm, &Proposal{Entry: &raftpb.Entry{Data: []byte(command)}, Done: c.recordResult("proposal"), IsLazy: true})
}

func (c *cluster) confirmLeadership() { c.nodes[1].Confirm(leaderTerm, c.recordResult("confirmation")) }

func (c *cluster) handleReady(n *testNode, ready *Ready) {
	nodeID := n.id.Replica
	if err := cmp.Or(ready.LostWrites, ready.Failure); err != nil {
		c.addEvent(func() {}, "%d fails: %v", nodeID, err)
	}
	for _, message := range ready.Messages {
		c.addEvent(func() { c.nodes[message.NodeID].Step(nodeID, message.Body) }, "%d->%d %s", nodeID, message.NodeID, describeMessage(message.Body))
	}
	for _, write := range ready.Writes {
		c.addEvent(func() {
			if write.Update != nil {
				require.NoError(c.t, n.log.Write([]raftlog.Update{*write.Update}, write.MustSync))
			}
			if write.OnDone != nil {
				write.OnDone()
			}
		}, "")
	}
	for _, task := range ready.ApplyTasks {
		c.addApplyEvent(n, task)
	}
	for _, read := range ready.EntryReads {
		c.addEvent(func() {
			entries, err := n.log.GetEntries(n.id, read.Low-1, read.High, math.MaxUint64)
			require.NoError(c.t, err)
			read.OnDone(GetEntryChecksum(entries[0]), entries[1:])
		}, "%d reads entries %d to %d", nodeID, read.Low, read.High-1)
	}
	for _, request := range ready.RegistryRequests {
		c.addRegistryEvent(nodeID, request)
	}
	if ready.NeedsProbeRound {
		c.addEvent(func() { c.runProbeRound(n) }, "")
	}
}

func (c *cluster) addApplyEvent(n *testNode, task ApplyTask) {
	if task.StepsDown {
		c.addEvent(func() {}, "%d steps down", n.id.Replica)
		return
	}
	if len(task.Entries) == 0 {
		c.addEvent(func() {}, "%d serves term %d without a commit", n.id.Replica, task.LeaderTerm)
		return
	}
	c.addEvent(func() {
		for _, proposal := range task.Proposals {
			defer proposal.Done(nil)
		}
		n.FinishApply(&task, true)
	}, "%d applies through %d%s", n.id.Replica, task.Entries[len(task.Entries)-1].GetIndex(), map[bool]string{true: " from the disk"}[task.HasOnlyHeaders])
}

func (c *cluster) addRegistryEvent(nodeID uint64, request RegistryRequest) {
	registration, description := request.Registration, "read"
	if registration.Index != 0 {
		description = fmt.Sprintf("commit %d/%d", registration.Term, registration.Index)
	} else if registration.SealsLog {
		description = fmt.Sprint("seal of term ", registration.Term)
	} else if registration.IsWrite() {
		description = fmt.Sprint("candidacy for term ", registration.Term)
	}
	c.addEvent(func() {
		if c.record.Admits(registration) {
			c.record = c.record.NewSuccessor(registration)
			c.record.IsComplete = true
		}
		record := c.record
		c.addEvent(func() { request.OnDone(record) }, "registry->%d term %d, position %d/%d", nodeID, record.GrantedTerm, record.Term, record.Index)
	}, "%d->registry %s", nodeID, description)
}

func (c *cluster) runProbeRound(n *testNode) {
	leaderID, probes := n.id.Replica, map[uint64]*pb.Probe{}
	n.prober.StartRound()
	n.AddToProbeRound()
	n.prober.FinishRound(func(nodeID uint64, request *pb.Probe) { probes[nodeID] = request })
	for _, nodeID := range slices.Sorted(maps.Keys(probes)) {
		for entry := range probes[nodeID].ListEntries() {
			c.addEvent(func() {
				if reply, hasReply := c.nodes[nodeID].StepProbe(leaderID, entry); hasReply {
					c.addEvent(func() { n.StepProbeReply(nodeID, probes[nodeID].RoundId, reply) }, "%d->%d probe reply", nodeID, leaderID)
				}
			}, "%d->%d probe", leaderID, nodeID)
		}
	}
}

func describeMessage(message *pb.RaftMessage) string {
	switch messageType := raftpb.MessageType(message.Type); {
	case message.RecoveryQuery != nil:
		return "recovery query"
	case message.RecoveryReply != nil:
		return "recovery reply"
	case message.Reject:
		return fmt.Sprint(messageType, " rejected")
	case messageType == raftpb.MsgApp:
		return fmt.Sprintf("MsgApp after %d/%d, entries=%d commit=%d", message.LogTerm, message.Index, len(message.Entries), message.Commit)
	case messageType == raftpb.MsgAppResp:
		return fmt.Sprint("MsgAppResp index=", message.Index)
	default:
		return fmt.Sprint(messageType, " term=", message.Term)
	}
}
