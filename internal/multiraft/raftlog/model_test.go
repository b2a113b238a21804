package raftlog

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// testLimits make a few kilobytes cover rotation, eviction and relocation.
var testLimits = limits{replayedSegmentCount: 1, segmentBytes: 8 << 10, chunkBytes: 256, cacheBytes: 4 << 10}

const testDirectory = "/node/log"

// modelLog is the specification of one replica's log. Its slice is never
// modified in place, so a shallow copy of a model is a snapshot.
type modelLog struct {
	hardState    HardState
	base         Position
	baseChecksum uint64
	entries      []*raftpb.Entry
}

func (m modelLog) getState() State {
	state := State{HardState: m.hardState, Base: m.base, Last: m.base, BaseChecksum: m.baseChecksum}
	if len(m.entries) > 0 {
		last := m.entries[len(m.entries)-1]
		state.Last = Position{Term: last.GetTerm(), Index: last.GetIndex()}
	}
	return state
}

type model map[ID]modelLog

func (m model) applyUpdate(update Update) {
	if update.Remove {
		delete(m, update.ID)
	}
	log, exists := m[update.ID]
	if update.Reset != nil {
		log.base, log.baseChecksum, log.entries, exists = *update.Reset, 0, nil, true
	}
	if len(update.Entries) > 0 {
		retained := log.entries[:update.Entries[0].GetIndex()-log.base.Index-1]
		log.entries, exists = slices.Concat(retained, update.Entries), true
	}
	if update.HardState != nil {
		log.hardState, exists = *update.HardState, true
	}
	for len(log.entries) > 0 && log.entries[0].GetIndex() <= update.TruncateThrough {
		log.base = Position{Term: log.entries[0].GetTerm(), Index: log.entries[0].GetIndex()}
		log.baseChecksum, log.entries = 0, log.entries[1:]
	}
	isBaseNamed := log.base.Index == update.TruncateThrough || (update.Reset != nil && update.TruncateThrough < update.Reset.Index)
	if update.BaseChecksum != 0 && isBaseNamed {
		log.baseChecksum = update.BaseChecksum
	}
	if exists {
		m[update.ID] = log
	}
}

// generateWrite returns random valid updates and the model that results from them.
func (m model) generateWrite(random *rand.Rand) ([]Update, model) {
	next := maps.Clone(m)
	updates := make([]Update, random.IntN(4))
	for i := range updates {
		updates[i] = next.generateUpdate(random)
		next.applyUpdate(updates[i])
	}
	return updates, next
}

func (m model) generateUpdate(random *rand.Rand) Update {
	// High group numbers are rare, so those groups go idle and get relocated.
	update := Update{ID: ID{Group: uint64(random.ExpFloat64() * 1.5), Replica: 1}}
	state := m[update.ID].getState()
	if random.IntN(40) == 0 {
		update.Remove, state = true, State{}
	}
	if random.IntN(30) == 0 {
		update.Reset = &Position{Term: random.Uint64N(9), Index: random.Uint64N(300)}
		state.Base, state.Last = *update.Reset, *update.Reset
	}
	index, term := state.Last.Index+1, state.Last.Term
	if random.IntN(6) == 0 {
		index -= random.Uint64N(index - state.Base.Index)
		term++
	}
	for range random.IntN(6) {
		term += random.Uint64N(10) / 9
		update.Entries = append(update.Entries, generateEntry(random, term, index))
		index++
	}
	if random.IntN(2) == 0 {
		update.HardState = &HardState{Term: term, Vote: random.Uint64(), Commit: random.Uint64N(index)}
	}
	if random.IntN(5) == 0 {
		update.TruncateThrough = index + 1 - random.Uint64N(min(index+2, 12))
	}
	if (update.Reset != nil || update.TruncateThrough > 0) && index%3 != 0 {
		update.BaseChecksum = index<<32 | term
	}
	return update
}

func generateEntry(random *rand.Rand, term, index uint64) *raftpb.Entry {
	entry := &raftpb.Entry{Term: &term, Index: &index}
	if random.IntN(2) == 0 {
		entry.Type = new(raftpb.EntryType(random.IntN(3)))
	}
	switch kind := random.IntN(200); {
	case kind == 0:
		entry.Data = make([]byte, random.IntN(3*int(testLimits.segmentBytes)))
	case kind < 20:
		entry.Data = make([]byte, random.IntN(3000))
	case kind < 180:
		entry.Data = make([]byte, random.IntN(100))
	}
	for i := range entry.Data {
		entry.Data[i] = byte(random.Uint32())
	}
	return entry
}

func areEntriesEqual(a, b []*raftpb.Entry) bool {
	return slices.EqualFunc(a, b, func(x, y *raftpb.Entry) bool { return proto.Equal(x, y) })
}

// matchesLog reports whether l has exactly the states and entries of m.
func (m model) matchesLog(t require.TestingT, l *Log) bool {
	for id, expected := range m {
		state, exists := l.GetState(id)
		if !exists || state != expected.getState() {
			return false
		}
		entries, err := l.GetEntries(id, state.Base.Index+1, state.Last.Index+1, math.MaxUint64)
		require.NoError(t, err)
		if !areEntriesEqual(expected.entries, entries) {
			return false
		}
	}
	return len(l.ListIDs()) == len(m)
}

// checkReads compares every term, the bounds and a random range of each log with m.
func (m model) checkReads(t require.TestingT, l *Log, random *rand.Rand) {
	ids := slices.SortedFunc(maps.Keys(m), func(a, b ID) int { return int(a.Group) - int(b.Group) })
	require.ElementsMatch(t, ids, l.ListIDs())
	for _, id := range ids {
		entries, state := m[id].entries, m[id].getState()
		positions := []Position{state.Base}
		for _, entry := range entries {
			positions = append(positions, Position{Term: entry.GetTerm(), Index: entry.GetIndex()})
		}
		for _, position := range positions {
			term, err := l.GetTerm(id, position.Index)
			require.NoError(t, err)
			require.Equal(t, position.Term, term)
		}
		// Raft compares these errors with ==, so they must not be wrapped.
		_, err := l.GetTerm(id, state.Last.Index+1)
		require.Same(t, raft.ErrUnavailable, err)
		if state.Base.Index > 0 {
			_, err = l.GetTerm(id, state.Base.Index-1)
			require.Same(t, raft.ErrCompacted, err)
		}
		_, err = l.GetEntries(id, state.Base.Index, state.Last.Index+1, 0)
		require.Same(t, raft.ErrCompacted, err)
		_, err = l.GetEntries(id, state.Base.Index+1, state.Last.Index+2, 0)
		require.Same(t, raft.ErrUnavailable, err)

		high := random.IntN(len(entries) + 1)
		low, maxBytes := random.IntN(high+1), random.IntN(1<<random.IntN(14))
		end, sizeBytes := low, 0
		for ; end < high; end++ {
			if sizeBytes += proto.Size(entries[end]); sizeBytes > maxBytes && end > low {
				break
			}
		}
		first := state.Base.Index + 1
		actual, err := l.GetEntries(id, first+uint64(low), first+uint64(high), uint64(maxBytes))
		require.NoError(t, err)
		require.True(t, areEntriesEqual(entries[low:end], actual), "log %v, offsets [%d, %d), maxBytes %d", id, low, high, maxBytes)
	}
}
