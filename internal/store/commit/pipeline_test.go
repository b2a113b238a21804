package commit

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/store/concurrency"
	"github.com/cutwater/cutwater/proto/pb"
)

// pipelineFixture replaces Raft by a channel.
type pipelineFixture struct {
	*Pipeline
	t         *testing.T
	target    *Target
	proposals chan multiraft.Proposal
	// results gets the argument of each OnDone.
	results chan error
}

func runWithPipeline(t *testing.T, test func(*testing.T, *pipelineFixture)) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 16
		var tasks sync.WaitGroup
		defer tasks.Wait()
		f := &pipelineFixture{t: t, target: &Target{Term: 3, Epoch: 7, OnEntryDone: func([]*Change) {}}, proposals: make(chan multiraft.Proposal, capacity), results: make(chan error, capacity)}
		f.Pipeline = NewPipeline(t.Context(), Config{
			ProposeAll: func(proposals []multiraft.Proposal) {
				for _, proposal := range proposals {
					f.proposals <- proposal
				}
			},
			GetSchedule: func() pacing.Schedule { return pacing.NewSchedule(time.Second) },
			Tasks:       &tasks,
		})
		test(t, f)
	})
}

func (f *pipelineFixture) submitChange(change *Change, priority Priority) *Change {
	change.OnDone = func(err error) { f.results <- err }
	f.Submit(f.target, change, priority)
	synctest.Wait()
	return change
}

func newWrite(byteCount int) *Change {
	return &Change{Change: concurrency.Change{Write: &concurrency.Write{Command: &pb.WriteCommand{Rows: make([]byte, byteCount)}}}}
}

// takeProposal expects exactly one new proposal.
func (f *pipelineFixture) takeProposal() (multiraft.Proposal, *pb.Command) {
	synctest.Wait()
	require.Len(f.t, f.proposals, 1)
	proposal, command := <-f.proposals, &pb.Command{}
	require.NoError(f.t, command.UnmarshalVT(proposal.Command))
	require.Equal(f.t, f.target.Term, proposal.Term)
	require.Equal(f.t, f.target.Epoch, command.Epoch)
	return proposal, command
}

func TestChangesOfOneEntryHaveSeparateResults(t *testing.T) {
	runWithPipeline(t, func(t *testing.T, f *pipelineFixture) {
		accepted := f.submitChange(newWrite(1), Deferred)
		f.submitChange(&Change{Maintenance: &pb.MaintenanceCommand{}}, Deferred)
		rejected := f.submitChange(newWrite(2), Deferred)
		require.Empty(t, f.proposals)
		f.Flush()
		proposal, command := f.takeProposal()
		require.Len(t, command.GetLocking().Writes, 2)
		require.Len(t, command.GetLocking().Maintenance, 1)
		require.Equal(t, []*Change{accepted, rejected}, FindProposed(&multiraft.Entry{Attachment: proposal.Attachment}).Writes)

		rejected.Result = pb.ErrPending
		proposal.Done(nil)
		require.Equal(t, []error{nil, nil, pb.ErrPending}, []error{<-f.results, <-f.results, <-f.results})
	})
}

func TestLostLeadershipFailsEveryChangeOfTheEntry(t *testing.T) {
	runWithPipeline(t, func(t *testing.T, f *pipelineFixture) {
		reportResult := func(err error) { f.results <- err }
		require.False(t, f.JoinEntry(f.target, reportResult))
		f.submitChange(newWrite(1), Deferred)
		require.True(t, f.JoinEntry(f.target, reportResult))
		f.Flush()
		proposal, _ := f.takeProposal()
		require.False(t, f.JoinEntry(f.target, reportResult), "an entry that precedes the call confirms nothing")
		proposal.Done(multiraft.ErrNotLeader)
		require.Equal(t, []error{pb.ErrWrongStore, pb.ErrWrongStore}, []error{<-f.results, <-f.results})
	})
}

func TestBatchInFlightDelaysOnlySmallChanges(t *testing.T) {
	runWithPipeline(t, func(t *testing.T, f *pipelineFixture) {
		f.submitChange(newWrite(1), Immediate)
		f.takeProposal()
		f.submitChange(newWrite(1), Immediate)
		require.Empty(t, f.proposals)

		f.submitChange(newWrite(maxSharedLockBytes+1), Immediate)
		f.takeProposal()
		f.submitChange(&Change{Command: &pb.Command{Effect: &pb.Command_Split{Split: &pb.SplitCommand{}}}}, Immediate)
		split, _ := f.takeProposal()
		require.True(t, split.IsUrgent)

		time.Sleep(maxBatchTimeout)
		f.takeProposal()
	})
}

func TestPacedChangesShareTheEntryOfTheNextTick(t *testing.T) {
	runWithPipeline(t, func(t *testing.T, f *pipelineFixture) {
		f.submitChange(newWrite(1), Paced)
		f.submitChange(newWrite(maxSharedLockBytes+1), Paced)
		f.Flush()
		synctest.Wait()
		require.Empty(t, f.proposals)
		time.Sleep(f.GetSchedule().GetTick())
		proposal, command := f.takeProposal()
		require.Len(t, command.GetLocking().Writes, 2)
		proposal.Done(nil)
		require.NoError(t, errors.Join(<-f.results, <-f.results))
	})
}

func TestBackgroundChangeWaitsForNextBatchOrOneRound(t *testing.T) {
	runWithPipeline(t, func(t *testing.T, f *pipelineFixture) {
		for _, writePriorities := range [][]Priority{{Immediate}, {Paced}, nil} {
			f.submitChange(&Change{Maintenance: &pb.MaintenanceCommand{}}, Background)
			time.Sleep(f.GetSchedule().GetPeriod() / 2)
			require.Empty(t, f.proposals)
			for _, priority := range writePriorities {
				f.submitChange(newWrite(1), priority)
			}
			time.Sleep(f.GetSchedule().GetPeriod() / 2)
			proposal, command := f.takeProposal()
			require.Len(t, command.GetLocking().Maintenance, 1)
			require.Len(t, command.GetLocking().Writes, len(writePriorities))
			proposal.Done(nil)
		}
	})
}
