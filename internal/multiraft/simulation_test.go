package multiraft

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
	"github.com/cutwater/cutwater/internal/multiraft/replica"
	"github.com/cutwater/cutwater/internal/multiraft/restart"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/proto/pb"
)

var simulationSeedCount = flag.Uint64("simulation-seeds", 4, "number of fault schedules of TestRandomFaultsKeepOneHistory")

// One group runs on a virtual clock, through power losses, rollbacks of one disk, one-way
// partitions, delayed and repeated messages, handovers and outages of the CommitRegistry.
// A seed fixes the faults, but not Raft's timeouts or the order of goroutines.
func TestRandomFaultsKeepOneHistory(t *testing.T) { runRandomFaults(t, (*simulation).injectFault) }

// A third of the faults are crashes that leave the restart record: with the same disk, with
// an old one, or with a move between two machines.
func TestRandomFaultsWithRestartRecordsKeepOneHistory(t *testing.T) {
	runRandomFaults(t, func(s *simulation) {
		if s.random.IntN(3) == 0 {
			s.injectRestartFault()
		} else {
			s.injectFault()
		}
	}, omitRegistry)
}

func runRandomFaults(t *testing.T, injectFault func(*simulation), options ...func(*simulation)) {
	t.Parallel()
	for seed := range *simulationSeedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := startSimulation(t, seed, []int{3, 5}[seed%2], options...)
				for range 60 {
					injectFault(s)
					advanceClock(time.Duration(s.random.ExpFloat64() * float64(time.Second)))
				}
				s.removeFaults()
				advanceClock(10 * time.Second)
				acknowledgedIndex := s.getAcknowledgedIndex()
				advanceClock(2 * time.Second)
				for _, n := range s.nodes {
					require.Greater(t, n.replica.Load().getApplied().Index, acknowledgedIndex, "node %d applies no new command", n.id)
				}
			})
		})
	}
}

// Failure: a replica acknowledges an entry, forgets it, and recovers from a majority that
// lacks it. The leader then completes a quorum with that acknowledgement, and the three
// replicas without the entry elect a leader.
func TestFiveVotersKeepCommitThatCountsForgottenAcknowledgement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSimulation(t, 0, 5)
		s.requestInterval.Store(math.MaxInt64 / 2)
		advanceClock(time.Minute)
		leaderIndex := slices.IndexFunc(s.nodes, func(n *simulatedNode) bool { return n.replica.Load().leaderTerm.Load() != 0 })
		leader, rolledBack, follower := s.nodes[leaderIndex], s.nodes[(leaderIndex+1)%5], s.nodes[(leaderIndex+2)%5]
		sendEntriesOnlyTo := func(n *simulatedNode) {
			s.setFilter(func(e envelope) bool {
				return (e.fromNodeID == leader.id && e.toNodeID != n.id && len(e.Entries) > 0) || s.interceptMessage(e)
			})
		}
		rolledBack.saveOldDisk()
		sendEntriesOnlyTo(rolledBack)
		r, result := leader.replica.Load(), make(chan error, 1)
		go func() { result <- r.group.Propose(r.leaderTerm.Load(), []byte("command"), r) }()
		advanceClock(time.Second)

		s.disconnectNodes(leader, rolledBack)
		rolledBack.restartWithOldDisk()
		advanceClock(time.Second)
		sendEntriesOnlyTo(follower)
		require.NoError(t, <-result)

		s.disconnectNodes(leader, s.nodes...)
		s.disconnectNodes(follower, s.nodes...)
		s.setFilter(s.interceptMessage)
		advanceClock(10 * time.Second)
		s.removeFaults()
		advanceClock(10 * time.Second)
		for _, n := range s.nodes {
			require.GreaterOrEqual(t, n.replica.Load().getApplied().Index, s.getAcknowledgedIndex())
		}
	})
}

type simulation struct {
	*testCluster
	random     *rand.Rand
	listeners  map[string]*bufconn.Listener
	membership *pb.Membership
	nodes      []*simulatedNode
	// registry is nil in a group like that of the coordinators.
	registry *memoryRegistry
	// registryDelay, requestInterval and minSyncDelay are values of time.Duration.
	registryDelay, requestInterval, minSyncDelay atomic.Int64

	// testCluster.mutex guards the remaining fields.
	isCut             map[[2]uint64]bool
	disorderPercent   int
	entryTerms        map[uint64]uint64
	leaderNodeIDs     map[uint64]uint64
	acknowledgedIndex uint64
}

// simulatedDisk has a log, and the position of a state machine that has no other state.
type simulatedDisk struct {
	fs      *vfs.MemFS
	applied raftlog.Position
}

type simulatedNode struct {
	connectedOwner
	simulation *simulation
	id         uint64
	service    *Service
	// host is nil while the node is down.
	host    atomic.Pointer[Host]
	replica atomic.Pointer[simulatedReplica]
	stop    func()
	// lifecycle is held to replace or stop the replica. A mutex would stop the virtual clock.
	lifecycle chan struct{}
	// testCluster.mutex guards disk. oldDisk is an earlier copy.
	disk, oldDisk simulatedDisk
	// memory has the restart record, and otherMemory that of a machine where the node is
	// not running. witnessedIncarnation stands for the coordinators.
	memory, otherMemory  *vfs.MemFS
	witnessedIncarnation uint64
	// savedIncarnation is witnessedIncarnation as of the last snapshot with memory.
	savedIncarnation uint64
	// stallEnd, unless nil, blocks each fsync until the process has ended.
	stallEnd atomic.Pointer[chan struct{}]
	// beforeRead, unless nil, runs before each read of log entries from the disk.
	beforeRead atomic.Pointer[func()]
}

func startSimulation(t *testing.T, seed uint64, nodeCount int, options ...func(*simulation)) *simulation {
	s := &simulation{
		testCluster: &testCluster{t: t}, random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*bufconn.Listener{},
		membership: pb.NewMembership([]uint64{1, 2, 3, 4, 5}[:nodeCount]),
		isCut:      map[[2]uint64]bool{}, registry: &memoryRegistry{}, entryTerms: map[uint64]uint64{}, leaderNodeIDs: map[uint64]uint64{},
	}
	s.requestInterval.Store(int64(50 * time.Millisecond))
	s.setFilter(s.interceptMessage)
	for _, applyOption := range options {
		applyOption(s)
	}
	for _, member := range s.membership.Members {
		n := &simulatedNode{connectedOwner: connectedOwner{isolatedOwner{t: t}}, simulation: s, id: member.NodeId, lifecycle: make(chan struct{}, 1)}
		n.disk, n.oldDisk = simulatedDisk{vfs.NewCrashableMem(), InitialPosition}, simulatedDisk{vfs.NewCrashableMem(), InitialPosition}
		n.memory, n.otherMemory = vfs.NewMem(), vfs.NewMem()
		listener := bufconn.Listen(1 << 16)
		server, service := s.startServer(listener)
		s.listeners[strconv.FormatUint(n.id, 10)], n.service, s.nodes = listener, service, append(s.nodes, n)
		t.Cleanup(server.Stop)
	}
	for _, n := range s.nodes {
		n.start()
		t.Cleanup(func() { n.cutPower(0) })
	}
	return s
}

// interceptMessage runs with the mutex held.
func (s *simulation) interceptMessage(e envelope) (isDropped bool) {
	if s.delivered = nil; s.nodes[e.fromNodeID-1].host.Load() == nil || s.isCut[[2]uint64{e.fromNodeID, e.toNodeID}] {
		return true
	}
	switch {
	case rand.IntN(100) < s.disorderPercent:
		s.deliverLater(e, time.Duration(rand.ExpFloat64()*float64(time.Second)))
		return rand.IntN(4) != 0
	case e.Reject:
		// A leader that holds a lost acknowledgement repeats its append after each rejection,
		// until a heartbeat ends its term. Without a delay the clock would never advance.
		s.deliverLater(e, 5*time.Millisecond)
		return true
	default:
		return false
	}
}

func (s *simulation) deliverLater(e envelope, delay time.Duration) {
	time.AfterFunc(delay, func() {
		if host := s.nodes[e.toNodeID-1].host.Load(); host != nil {
			host.events.Push(func() { host.receiveMessage(e.fromNodeID, e.RaftMessage) })
		}
	})
}

func (s *simulation) withMutex(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func (s *simulation) getAcknowledgedIndex() (index uint64) {
	s.withMutex(func() { index = s.acknowledgedIndex })
	return index
}

func (s *simulation) injectFault() {
	n, other := s.nodes[s.random.IntN(len(s.nodes))], s.nodes[s.random.IntN(len(s.nodes))]
	// Only a minority of the disks may be rolled back.
	rolledBack := s.nodes[0]
	switch s.random.IntN(12) {
	case 0:
		n.cutPower(s.random.IntN(101))
	case 1:
		if r := n.replica.Load(); r != nil {
			ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Second)
			defer cancel()
			r.group.TransferLeadership(ctx, 0)
		}
	case 2, 3:
		rolledBack.restartWithOldDisk()
	case 4:
		rolledBack.saveOldDisk()
	case 5:
		s.withMutex(func() { s.isCut[[2]uint64{n.id, other.id}] = true })
	case 6:
		s.disconnectNodes(n, s.nodes...)
	case 7:
		s.withMutex(func() { s.disorderPercent = s.random.IntN(40) })
		s.registryDelay.Store(int64(s.random.ExpFloat64() * float64(500*time.Millisecond)))
	case 8:
		// The longer interval lets the group become quiescent.
		s.requestInterval.Store(int64([]time.Duration{20 * time.Millisecond, time.Second}[s.random.IntN(2)]))
	case 9:
		n.start()
	default:
		s.removeFaults()
	}
}

func (s *simulation) disconnectNodes(n *simulatedNode, peers ...*simulatedNode) {
	s.withMutex(func() {
		for _, peer := range peers {
			s.isCut[[2]uint64{n.id, peer.id}], s.isCut[[2]uint64{peer.id, n.id}] = true, true
		}
	})
}

func (s *simulation) removeFaults() {
	s.withMutex(func() {
		clear(s.isCut)
		s.disorderPercent = 0
	})
	s.registryDelay.Store(0)
	for _, n := range s.nodes {
		n.start()
	}
}

func (d simulatedDisk) copyDisk(unsyncedPercent int) simulatedDisk {
	return simulatedDisk{d.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}), d.applied}
}

func (n *simulatedNode) delayOperation(operation errorfs.Op) error {
	if beforeRead := n.beforeRead.Load(); beforeRead != nil && operation.Kind == errorfs.OpFileReadAt {
		(*beforeRead)()
	}
	if operation.Kind == errorfs.OpFileSyncData {
		if end := n.stallEnd.Load(); end != nil {
			<-*end
		}
		time.Sleep(time.Duration(n.simulation.minSyncDelay.Load()) + time.Duration(rand.ExpFloat64()*float64(20*time.Millisecond)))
	}
	return nil
}

// start does nothing if the node is running.
func (n *simulatedNode) start() {
	if n.host.Load() != nil {
		return
	}
	s := n.simulation
	record, err := restart.Open(n.memory, "record", slog.New(slog.DiscardHandler))
	require.NoError(s.t, err)
	log, err := raftlog.Open(errorfs.Wrap(n.disk.fs, errorfs.InjectorFunc(n.delayOperation)), "log", raftlog.WithTailRecorder(record.TrackLog(restart.RaftLog)))
	require.NoError(s.t, err)
	if s.registry != nil {
		if records, _ := s.registry.registerCommits([]*pb.CommitRegistration{{ShardId: 1}}); replica.IsCommittedEntryMissing(log, n.id, records[0]) {
			require.NoError(s.t, record.DiscardProof(errors.New("the log lacks a registered commit")))
		}
	}
	require.NoError(s.t, record.ResolveClaim(n.witnessedIncarnation))
	require.NoError(s.t, record.Register(func(incarnation uint64) (uint64, error) {
		n.witnessedIncarnation = max(n.witnessedIncarnation, incarnation)
		return n.witnessedIncarnation, nil
	}))
	ctx, cancel := context.WithCancel(context.Background())
	host := NewHost(Config{
		ClusterID: 1, NodeID: n.id, Log: log, RestartRecord: record, LogRetentionBytes: 4 << 10, Owner: n, DialOptions: s.getDialOptions(s.listeners), Logger: slog.New(slog.DiscardHandler),
		// A node that has lost writes runs on, and so tries to lead again.
		CommitRegistry: s.getCommitRegistry(ctx), FailWithLostWrites: func(error) {},
	})
	n.host.Store(host)
	n.startReplica(host)
	n.service.Attach(host)
	var tasks sync.WaitGroup
	for _, request := range []func(*simulatedReplica, uint64){(*simulatedReplica).proposeCommand, (*simulatedReplica).checkRead, (*simulatedReplica).checkProbedRead} {
		tasks.Go(func() {
			for rpc.Sleep(ctx, rand.N(time.Duration(s.requestInterval.Load()))) == nil {
				if r := n.replica.Load(); r != nil && r.leaderTerm.Load() != 0 {
					request(r, r.leaderTerm.Load())
				}
			}
		})
	}
	n.stop = func() {
		cancel()
		n.replica.Swap(nil).group.Stop()
		tasks.Wait()
		host.Close()
		require.NoError(s.t, log.Close())
		require.NoError(s.t, record.Close())
	}
}

func (n *simulatedNode) startReplica(host *Host) {
	r := &simulatedReplica{node: n}
	n.simulation.withMutex(func() { r.applied = n.disk.applied })
	var err error
	r.group, err = host.NewGroup(GroupConfig{GroupID: 1, Membership: n.simulation.membership, Applied: r.applied, StateMachine: r})
	require.NoError(n.t, err)
	r.group.Start()
	n.replica.Store(r)
}

// halt ends the process, unless the node is down. captureState runs when the node has
// sent its last message, and returns the state that the next process finds.
func (n *simulatedNode) halt(captureState func() (disk simulatedDisk, memory *vfs.MemFS)) {
	// The installation of a snapshot holds the lifecycle lock while it waits for a stalled write.
	if n.stallEnd.Load() == nil {
		n.lifecycle <- struct{}{}
	}
	if n.host.Swap(nil) == nil {
		<-n.lifecycle
		return
	}
	defer func() { <-n.lifecycle }()
	n.service.Attach(nil)
	var disk simulatedDisk
	n.simulation.withMutex(func() { disk, n.memory = captureState() })
	if end := n.stallEnd.Swap(nil); end != nil {
		close(*end)
		n.lifecycle <- struct{}{}
	}
	n.stop()
	synctest.Wait()
	n.simulation.withMutex(func() { n.disk = disk })
}

func (n *simulatedNode) cutPower(unsyncedPercent int) {
	n.halt(func() (simulatedDisk, *vfs.MemFS) { return n.disk.copyDisk(unsyncedPercent), vfs.NewMem() })
}

// kill keeps the record. It drops what was not synced, as a copy of the disk would.
func (n *simulatedNode) kill() {
	n.halt(func() (simulatedDisk, *vfs.MemFS) {
		memory := vfs.NewMem()
		_, err := vfs.Clone(n.memory, memory, "record", "record")
		require.NoError(n.t, err)
		return n.disk.copyDisk(0), memory
	})
}

// injectRestartFault ends a process and leaves its record.
func (s *simulation) injectRestartFault() {
	n, rolledBack := s.nodes[s.random.IntN(len(s.nodes))], s.nodes[0]
	switch s.random.IntN(4) {
	case 0:
		n.kill()
		n.start()
	case 1:
		// The copy runs on the other machine, and the original stays with its record.
		rolledBack.kill()
		rolledBack.saveOldDisk()
		rolledBack.memory, rolledBack.otherMemory = rolledBack.otherMemory, rolledBack.memory
	case 2:
		rolledBack.kill()
		rolledBack.memory, rolledBack.otherMemory = rolledBack.otherMemory, rolledBack.memory
		rolledBack.restartWithOldDisk()
	default:
		rolledBack.kill()
		rolledBack.restartWithOldDisk()
	}
	rolledBack.start()
}

func (n *simulatedNode) saveOldDisk() {
	n.simulation.withMutex(func() { n.oldDisk = n.disk.copyDisk(0) })
}

func (n *simulatedNode) restartWithOldDisk() {
	n.cutPower(0)
	n.simulation.withMutex(func() { n.disk = n.oldDisk.copyDisk(0) })
	n.start()
}

func (n *simulatedNode) ReceiveSnapshot(header *pb.SnapshotHeader) (SnapshotSink, error) {
	return simulatedSink{node: n, header: header}, nil
}

type simulatedSink struct {
	SnapshotSink
	node   *simulatedNode
	header *pb.SnapshotHeader
}

func (simulatedSink) Close() {}

func (sink simulatedSink) Install() error {
	n := sink.node
	n.lifecycle <- struct{}{}
	defer func() { <-n.lifecycle }()
	host := n.host.Load()
	if host == nil || n.replica.Load() == nil {
		return ErrStopped
	}
	n.replica.Load().group.Stop()
	if id, position := GetSnapshotTarget(sink.header); !host.HasPosition(id, position) {
		n.simulation.withMutex(func() { n.disk.applied = position })
	}
	n.startReplica(host)
	return nil
}

// simulatedReplica compares each entry with what any replica has applied at that index.
type simulatedReplica struct {
	node       *simulatedNode
	group      *Group
	leaderTerm atomic.Uint64
	// testCluster.mutex guards applied.
	applied raftlog.Position
}

func (r *simulatedReplica) getApplied() (applied raftlog.Position) {
	r.node.simulation.withMutex(func() { applied = r.applied })
	return applied
}

func (r *simulatedReplica) Apply(entries []Entry) error {
	s := r.node.simulation
	s.withMutex(func() {
		for _, entry := range entries {
			if term, isApplied := s.entryTerms[entry.Position.Index]; isApplied {
				assert.Equal(s.t, term, entry.Position.Term, "term of entry %d on node %d", entry.Position.Index, r.node.id)
			}
			assert.Equal(s.t, r.applied.Index+1, entry.Position.Index)
			s.entryTerms[entry.Position.Index], r.applied = entry.Position.Term, entry.Position
			if entry.Attachment != nil {
				s.acknowledgedIndex = max(s.acknowledgedIndex, entry.Position.Index)
			}
		}
	})
	return nil
}

func (r *simulatedReplica) BecomeLeader(term uint64) error {
	s := r.node.simulation
	s.withMutex(func() {
		assert.Zero(s.t, s.leaderNodeIDs[term], "node %d leads term %d, which has had a leader", r.node.id, term)
		s.leaderNodeIDs[term] = r.node.id
	})
	r.leaderTerm.Store(term)
	return nil
}

func (r *simulatedReplica) StepDown() { r.leaderTerm.Store(0) }

func (r *simulatedReplica) OpenSnapshot() (*Snapshot, error) {
	return &Snapshot{Applied: r.getApplied(), WriteChunks: func(func([]byte) error) error { return nil }, Close: func() {}}, nil
}

func (r *simulatedReplica) MakeDurable(index uint64) (uint64, error) {
	r.node.simulation.withMutex(func() { r.node.disk.applied = r.applied })
	return index, nil
}

func (r *simulatedReplica) proposeCommand(term uint64) {
	_ = r.group.ProposeLazily(term, []byte("command"), r)
}

func (r *simulatedReplica) checkRead(term uint64) {
	acknowledgedIndex := r.node.simulation.getAcknowledgedIndex()
	r.checkConfirmation(acknowledgedIndex, r.group.ConfirmLeadership(term))
}

func (r *simulatedReplica) checkProbedRead(term uint64) {
	acknowledgedIndex, result := r.node.simulation.getAcknowledgedIndex(), make(chan error, 1)
	r.group.host.ConfirmAll([]Confirmation{{Group: r.group, Term: term, Done: func(err error) { result <- err }}})
	r.checkConfirmation(acknowledgedIndex, <-result)
}

func (r *simulatedReplica) checkConfirmation(acknowledgedIndex uint64, err error) {
	if err == nil {
		assert.GreaterOrEqual(r.node.t, r.getApplied().Index, acknowledgedIndex, "node %d confirmed a stale read", r.node.id)
	}
}
