package notification

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/lsm/table"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	testObserver = "observer"
	testBacklog  = 8
)

// testShard is one replica that leads, without a log: each command is applied at once.
type testShard struct {
	*Queues
	t      *testing.T
	state  *pb.ShardState
	writer *mvcc.Writer
	now    time.Time
}

func newTestShard(t *testing.T) *testShard {
	directory, err := lsm.OpenDirectory(table.Options{FS: vfs.NewMem(), Path: "runs", Schema: mvcc.Schema})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	s := &testShard{t: t, state: &pb.ShardState{ObservedColumns: []*pb.ObservedColumn{{Observer: testObserver}}}, writer: mvcc.NewWriter(directory.NewTree(nil), nil)}
	s.changeLeader()
	return s
}

// loadQueues starts a new leader.
func (s *testShard) loadQueues() {
	s.Queues = NewQueues(s.state, testBacklog, func(string) func() { return func() {} })
	s.Add(s.writer.ListNotifications(), s.now)
	s.WithholdRows(s.now)
}

// changeLeader returns after the grace period of a new leader, within which claims are restored.
func (s *testShard) changeLeader(claims ...*Claim) {
	s.loadQueues()
	for _, claim := range claims {
		s.restoreClaim(claim)
	}
	s.advanceTime(timing.ClaimGracePeriod + 1)
}

func (s *testShard) restoreClaim(claim *Claim) (isKnown bool) {
	return s.RenewClaim(&pb.RenewClaimRequest{Observer: testObserver, ClaimId: claim.id, Rows: claim.rows}, nil, s.now)
}

func (s *testShard) allocateTimestamp() uint64 {
	s.state.MaxTimestamp++
	return s.state.MaxTimestamp
}

func (s *testShard) notifyRow(row string) uint64 {
	notification := mvcc.Notification{Observer: testObserver, Row: []byte(row), Timestamp: s.allocateTimestamp()}
	s.writer.AddNotification(notification)
	s.Add([]mvcc.Notification{notification}, s.now)
	return notification.Timestamp
}

func (s *testShard) claimRows(maxRowCount int) *Claim {
	claim := NewClaim(s.allocateTimestamp(), testObserver, maxRowCount, s.now)
	s.TakeRetries(claim)
	s.TakeReady(claim, noTimestamp)
	return claim
}

// finishClaim reports a run that started at the timestamp claim.id, and has failed unless cause is empty.
func (s *testShard) finishClaim(claim *Claim, cause string) {
	request := &pb.FinishClaimRequest{Observer: testObserver, ClaimId: claim.id}
	for _, row := range claim.rows {
		result := &pb.NotifiedRow{Row: row.Row, Cause: cause}
		if cause == "" {
			result.Timestamp = claim.id
		}
		request.Rows = append(request.Rows, result)
	}
	processed, command := s.ListProcessed(request, 0), &pb.MaintenanceCommand{}
	for index, timestamps := range processed {
		for _, timestamp := range timestamps {
			cleared := mvcc.Notification{Observer: testObserver, Row: claim.rows[index].Row, Timestamp: timestamp}
			command.ClearedNotificationKeys = append(command.ClearedNotificationKeys, mvcc.EncodeNotificationKey(cleared))
		}
	}
	s.writer.Maintain(command)
	s.Finish(request, processed, s.now)
}

func (s *testShard) advanceTime(duration time.Duration) {
	s.now = s.now.Add(duration)
	s.Expire(s.now)
}

func (s *testShard) buildCommand(step SpillStep) *pb.SpillCommand {
	view := s.writer.Tree.OpenView()
	defer view.Close()
	reader := mvcc.NewReader(view, nil, rowcodec.MaxRow)
	defer func() { require.NoError(s.t, reader.Close()) }()
	return BuildSpillCommand(s.state.Spills, reader, step, math.MaxInt)
}

func (s *testShard) applyCommand(command *pb.SpillCommand) {
	result := ApplySpill(s.state, s.writer, command)
	s.state.Spills = result.State
	s.writer.Tree.Publish()
	s.FollowSpill(result, s.now)
}

func (s *testShard) runSpills() {
	for _, step := range s.PlanSpills() {
		s.applyCommand(s.buildCommand(step))
	}
}

func (s *testShard) getProgress() *pb.ProgressResponse {
	return s.GetProgress(s.Columns[0], nil, rowcodec.MaxRow, s.state.MaxTimestamp)
}

// Workers stop for long, and report late. Each change is covered by a run that starts after
// it, the watermark never passes one that is not, and the memory stays bounded.
func TestSpillsLoseNoChangeAndBoundMemory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newTestShard(t)
		unprocessed, rowCount := map[string][]uint64{}, 2+random.IntN(60)
		var running []*Claim
		finishRun := func(claim *Claim) {
			for _, row := range claim.rows {
				unprocessed[string(row.Row)] = slices.DeleteFunc(unprocessed[string(row.Row)], func(timestamp uint64) bool { return timestamp < claim.id })
			}
			s.finishClaim(claim, "")
		}
		requireWatermark := func() {
			watermark := s.getProgress().ProcessedTimestamp
			for row, timestamps := range unprocessed {
				if len(timestamps) > 0 && timestamps[0] <= watermark {
					require.FailNow(t, "the watermark is ahead", "seed %d: row %q has the unprocessed change %d, and the watermark is %d", seed, row, timestamps[0], watermark)
				}
			}
		}
		for range 2000 {
			switch choice := random.IntN(40); {
			case choice < 30:
				row := fmt.Sprint(random.IntN(rowCount))
				unprocessed[row] = append(unprocessed[row], s.notifyRow(row))
			case choice < 34:
				s.advanceTime(2 * timing.ClaimTTL)
				s.runSpills()
				require.LessOrEqual(t, len(s.writer.ListNotifications()), testBacklog, "seed %d", seed)
			case choice < 36:
				s.runSpills()
			case choice < 38:
				running = append(running, s.claimRows(1+random.IntN(3)))
			case choice == 38 && len(running) > 0:
				index := random.IntN(len(running))
				finishRun(running[index])
				running = slices.Delete(running, index, index+1)
			default:
				s.changeLeader(running...)
			}
			requireWatermark()
		}
		s.advanceTime(2 * timing.ClaimTTL)
		for range 2 * rowCount {
			s.runSpills()
			finishRun(s.claimRows(testBacklog))
			requireWatermark()
		}
		require.Equal(t, s.state.MaxTimestamp, s.getProgress().ProcessedTimestamp, "seed %d", seed)
		require.Empty(t, s.state.Spills.ByObserver, "seed %d", seed)
	}
}

// The second command has not read the record that the first writes, and would replace it.
func TestSpillCommandForEarlierVersionHasNoEffect(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	var commands []*pb.SpillCommand
	for range 2 {
		commands = append(commands, s.buildCommand(SpillStep{Observer: testObserver, Rows: []*pb.SpilledRow{{Row: []byte("a"), Timestamps: []uint64{s.notifyRow("a")}}}}))
	}
	for _, command := range commands {
		s.applyCommand(command)
	}
	require.Equal(t, []mvcc.Notification{{Observer: testObserver, Row: []byte("a"), Timestamp: 2}}, s.writer.ListNotifications())
}

func TestObserverThatFailsOnEveryRowHasBoundedMemory(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	for index := range 3 * blockedBacklogFactor * testBacklog {
		s.notifyRow(fmt.Sprint(index))
		s.finishClaim(s.claimRows(testBacklog), "row is malformed")
		s.runSpills()
		require.LessOrEqual(t, len(s.writer.ListNotifications()), (blockedBacklogFactor+1)*testBacklog)
	}
	require.Zero(t, s.getProgress().ProcessedTimestamp)
}

func TestFailingRowIsRetriedAloneAndQuarantinedUntilItChanges(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.notifyRow("failing")
	for attempt := range quarantineFailureCount {
		require.Zero(t, s.getProgress().QuarantinedCount)
		claim := s.claimRows(testBacklog)
		require.Len(t, claim.rows, 1)
		require.Equal(t, attempt > 0, claim.GetResponse().IsRetry)
		s.finishClaim(claim, "row is malformed")
		s.notifyRow("other")
		s.advanceTime(maxQuarantineDelay)
	}
	require.EqualValues(t, 1, s.getProgress().QuarantinedCount)
	s.notifyRow("failing")
	require.Zero(t, s.getProgress().QuarantinedCount)
}

// Revert, expire and blocks wait for ProcessedExceptQuarantined, and then treat an unindexed page as failed.
func TestUntriedVersionOfQuarantinedRowHoldsProgress(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	failNextRun := func() {
		s.advanceTime(maxQuarantineDelay)
		s.finishClaim(s.claimRows(1), "row is malformed")
	}
	s.notifyRow("failing")
	for range quarantineFailureCount {
		failNextRun()
		s.notifyRow("failing")
	}
	progress := s.getProgress()
	require.EqualValues(t, 1, progress.QuarantinedCount)
	require.Equal(t, progress.BlockedRows[0].UntriedTimestamp-1, progress.ProcessedExceptQuarantined)
	failNextRun()
	progress = s.getProgress()
	require.Equal(t, progress.StableTimestamp, progress.ProcessedExceptQuarantined)
}

// After the reload, the first and the last notification stand for all changes of the row.
func TestLateResultDoesNotRaiseWatermarkAboveSpilledChanges(t *testing.T) {
	t.Parallel()
	s := newTestShard(t)
	s.notifyRow("a")
	expired := s.claimRows(1)
	s.advanceTime(2 * timing.ClaimTTL)
	for range testBacklog {
		s.notifyRow("a")
	}
	s.runSpills()
	s.runSpills()
	require.Len(t, s.writer.ListNotifications(), 2)
	s.finishClaim(expired, "")
	require.LessOrEqual(t, s.getProgress().ProcessedTimestamp, expired.id)
}

func TestClaimOfLongRowKeysFitsOneMessage(t *testing.T) {
	t.Parallel()
	rows := slices.Repeat([]*notifiedRow{{key: strings.Repeat("r", 16<<10), timestamps: []uint64{1}}}, 10_000)
	claim := NewClaim(1, testObserver, len(rows), time.Time{})
	remaining := newQueue(nil).take(rows, claim, 0, noTimestamp)
	require.Less(t, claim.GetResponse().SizeVT(), rpc.MaxItemBytes)
	require.Equal(t, len(rows), len(claim.rows)+len(remaining))
}
