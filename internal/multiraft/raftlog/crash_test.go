package raftlog

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// simulation drives a Log on a file system that can fail and lose power.
type simulation struct {
	t      require.TestingT
	random *rand.Rand
	fs     *vfs.MemFS
	log    *Log
	// candidates are the states that a crash may leave, oldest first: the last
	// synced one and one for each later Write.
	candidates []model
	// remainingOperations counts down to an injected error. Zero injects none.
	remainingOperations int
	injected            bool
}

func newSimulation(t require.TestingT, seed uint64) *simulation {
	return &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0)), fs: vfs.NewCrashableMem(), candidates: []model{{}}}
}

func (s *simulation) injectError(op errorfs.Op) error {
	if s.remainingOperations == 0 || op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	if s.remainingOperations--; s.remainingOperations > 0 {
		return nil
	}
	s.injected = true
	return syscall.ENOSPC
}

// checkError requires that err is set exactly if an error was injected, and
// reports whether the call succeeded.
func (s *simulation) checkError(err error) bool {
	if s.injected {
		require.ErrorIs(s.t, err, syscall.ENOSPC)
	} else {
		require.NoError(s.t, err)
	}
	return err == nil
}

// openLog recovers, and requires one of the candidate states, which from then
// on must survive any crash.
func (s *simulation) openLog() bool {
	s.injected = false
	var err error
	s.log, err = openWithLimits(errorfs.Wrap(s.fs, errorfs.InjectorFunc(s.injectError)), testDirectory, testLimits)
	if !s.checkError(err) {
		return false
	}
	i := slices.IndexFunc(s.candidates, func(m model) bool { return m.matchesLog(s.t, s.log) })
	require.GreaterOrEqual(s.t, i, 0, "the recovered state is none of %d candidates", len(s.candidates))
	s.candidates = s.candidates[i : i+1]
	return true
}

func (s *simulation) getModel() model { return s.candidates[len(s.candidates)-1] }

func (s *simulation) writeRandomUpdates(sync bool) bool {
	previous := s.getModel()
	updates, next := previous.generateWrite(s.random)
	s.candidates = append(s.candidates, next)
	if err := s.log.Write(updates, sync); !s.checkError(err) {
		require.Equal(s.t, err, s.log.Write(nil, true), "the error is sticky")
		require.True(s.t, previous.matchesLog(s.t, s.log) || next.matchesLog(s.t, s.log))
		return false
	}
	if sync {
		s.candidates = []model{next}
	}
	return true
}

func (s *simulation) cutPower() {
	percent := []int{0, 30, 70, 95, 100}[s.random.IntN(5)]
	s.fs = s.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: s.random})
}

// stopLog ends the process by a power loss, a kill, or a Close and a power loss.
func (s *simulation) stopLog() {
	switch kind := s.random.IntN(4); {
	case kind == 0 && s.log != nil:
		if s.checkError(s.log.Close()) {
			s.candidates = []model{s.getModel()}
		}
		s.cutPower()
	case kind == 1 && s.log != nil:
		require.NoError(s.t, s.log.closeFiles())
	case kind > 1:
		s.cutPower()
	}
}

func TestLogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, rapid.Uint64().Draw(t, "seed"))
		for range 3 {
			require.True(t, s.openLog())
			for i := range s.random.IntN(150) {
				require.True(t, s.writeRandomUpdates(s.random.IntN(4) == 0))
				if i%10 == 0 {
					require.True(t, s.getModel().matchesLog(t, s.log))
					s.getModel().checkReads(t, s.log, s.random)
				}
			}
			s.stopLog()
		}
		require.True(t, s.openLog())
	})
}

// An injected error stops the Log at an arbitrary file operation, including
// those of recovery, rotation and relocation, so the crash that follows
// happens in the middle of each of them.
func TestCrashAtAnyOperationRecoversPrefix(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newSimulation(t, rapid.Uint64().Draw(t, "seed"))
		for range 30 {
			s.remainingOperations = 1 + s.random.IntN(4<<s.random.IntN(7))
			for running := s.openLog(); running; {
				running = s.writeRandomUpdates(s.random.IntN(4) == 0)
			}
			s.stopLog()
		}
		s.remainingOperations = 0
		require.True(t, s.openLog())
		s.getModel().checkReads(t, s.log, s.random)
	})
}
