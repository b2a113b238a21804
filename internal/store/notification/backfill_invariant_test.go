package notification

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// maxRegistrationTimestamp is below each write of a backfillModel.
	maxRegistrationTimestamp = 3
	// modelKeyBytes is the length of each of its row keys.
	modelKeyBytes = 8
)

// backfillModel records which rows of a shard a backfill has notified, independently of the queue's counters.
type backfillModel struct {
	*testShard
	random   *rand.Rand
	rowCount int
	// backfillTimestamps has the timestamp of the backfill's first notification of each row.
	backfillTimestamps map[string]uint64
}

func (m *backfillModel) allocateRow() []byte {
	m.rowCount++
	return fmt.Appendf(nil, "%0*d", modelKeyBytes, m.rowCount)
}

func (m *backfillModel) hasBackfillNotification(row *notifiedRow) bool {
	return slices.Contains(row.timestamps, m.backfillTimestamps[row.key])
}

// addBackfillRows applies a backfill step of column. About half of its cells are newer than the registration.
func (m *backfillModel) addBackfillRows(column *pb.ObservedColumn, rowCount int) []mvcc.Notification {
	command := &pb.BackfillCommand{Column: column, NextRow: column.BackfillRow}
	for range rowCount {
		row := m.allocateRow()
		m.backfillTimestamps[string(row)] = registration.GetNotificationTimestamp(column)
		command.Rows, command.ChangeTimestamps = append(command.Rows, row), append(command.ChangeTimestamps, m.allocateTimestamp()*m.random.Uint64N(2))
	}
	_, added := ApplyBackfill([]*pb.ObservedColumn{column}, m.writer, command)
	return added
}

// mergeShard adds the failed rows of a shard that a concurrent call may have registered at another timestamp.
func (m *backfillModel) mergeShard() {
	column := m.Columns[0].CloneVT()
	column.BackfillTimestamp = 1 + m.random.Uint64N(maxRegistrationTimestamp)
	column.RegistrationTimestamp = column.BackfillTimestamp
	m.addBackfillRows(column, m.random.IntN((blockedBacklogFactor-1)*testBacklog))
	m.state.ObservedColumns = registration.GetRegistrations(m.state).Join(registration.Registrations{Columns: []*pb.ObservedColumn{column}}).Columns
	m.state.ObservedColumns[0].BackfillRow = column.BackfillRow
	m.replaceLeader()
}

func (m *backfillModel) replaceLeader() {
	maxWeight := m.maxWeight
	m.changeLeader()
	m.maxWeight = maxWeight
}

// runRows reports a failed, an incomplete or a successful run of some rows.
func (m *backfillModel) runRows() {
	claim := m.claimRows(1 + m.random.IntN(100*testBacklog))
	switch m.random.IntN(8) {
	case 0:
		m.finishClaim(claim, "")
	case 1:
		request := &pb.FinishClaimRequest{Observer: testObserver, ClaimId: claim.id}
		for _, row := range claim.rows {
			request.Rows = append(request.Rows, &pb.NotifiedRow{Row: row.Row})
		}
		m.Finish(request, m.ListProcessed(request, 0), m.now)
	default:
		m.finishClaim(claim, "the external service is unavailable")
	}
}

func (m *backfillModel) applyRandomEvent() {
	switch event := m.random.IntN(40); {
	case event < 10:
		for _, step := range m.PlanBackfills() {
			weight := 0
			for row := range m.byObserver[testObserver].listRows(nil, rowcodec.MaxRow) {
				if m.hasBackfillNotification(row) {
					weight += row.getWeight(1)
				}
			}
			require.LessOrEqual(m.t, weight, m.maxWeight/2, "the backfill adds a step above its memory limit")
			m.FollowBackfill(testObserver, m.addBackfillRows(step.Column, step.MaxRowCount), m.now)
		}
	case event < 21:
		m.runRows()
	case event < 22:
		m.finishAllRows("the external service is unavailable")
	case event < 30:
		row := string(m.allocateRow())
		if m.random.IntN(2) == 0 {
			row = fmt.Sprintf("%0*d", modelKeyBytes, 1+m.random.IntN(m.rowCount))
		}
		if !m.IsFull(testObserver) || m.HasFailedRow(testObserver, []byte(row)) {
			m.notifyRow(row)
		}
	case event < 34:
		m.advanceTime(time.Hour)
	case event < 37:
		// A split, a merge, a registration or a received shard changes the number of queues of the store.
		m.maxWeight = (modelKeyBytes + notificationOverhead) * testBacklog << m.random.IntN(7)
	case event < 39:
		m.replaceLeader()
	default:
		m.mergeShard()
	}
}

// buildWrittenQueues returns queues with the same limits and blocked rows, but without the rows of the
// backfill. redundantWeight is that of the notifications of those rows beyond the first two.
func (m *backfillModel) buildWrittenQueues() (written *Queues, redundantWeight int) {
	written = NewQueues(&pb.ShardState{}, testBacklog, m.getWakeup)
	for row := range m.byObserver[testObserver].listRows(nil, rowcodec.MaxRow) {
		if m.hasBackfillNotification(row) {
			redundantWeight += row.getWeight(max(len(row.timestamps)-maxStepNotifications, 0))
			continue
		}
		for _, timestamp := range row.timestamps {
			written.Add([]mvcc.Notification{{Observer: testObserver, Row: []byte(row.key), Timestamp: timestamp}}, m.now)
		}
		q := written.byObserver[testObserver]
		copied := q.rows[row.key]
		q.countRow(copied, -1)
		copied.blockage = row.blockage
		q.countRow(copied, 1)
	}
	return written, redundantWeight
}

// Failure: the rows of a backfill refuse writes once the memory limit has fallen or shards have
// merged, or they let writes exceed a limit.
func TestBackfilledRowsDoNotAffectWriteAdmission(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		m := &backfillModel{testShard: newTestShard(t), random: rand.New(rand.NewPCG(seed, 0)), backfillTimestamps: map[string]uint64{}}
		column := m.Columns[0]
		column.BackfillRow, column.ThrottlesWrites, column.BackfillTimestamp, column.RegistrationTimestamp = []byte("0"), true, 2, 2
		m.state.MaxTimestamp = maxRegistrationTimestamp
		for eventIndex := range 300 {
			m.applyRandomEvent()
			written, redundantWeight := m.buildWrittenQueues()
			written.maxWeight = m.maxWeight - redundantWeight
			require.Equal(t, written.maxWeight <= 0 || written.IsFull(testObserver), m.IsFull(testObserver), "IsFull with seed %d after event %d", seed, eventIndex)
		}
	}
}

// Failure: the failed rows of merged shards exceed the limit on the key bytes of blocked rows.
func TestLongKeysOfFailedBackfillDoNotRefuseWrites(t *testing.T) {
	t.Parallel()
	s, keySuffix := newTestShard(t), make([]byte, minKeyBytesLimit/2)
	s.Columns[0].BackfillTimestamp = s.allocateTimestamp()
	for index := range 2 * blockedBacklogFactor {
		s.Add([]mvcc.Notification{{Observer: testObserver, Row: append(fmt.Append(nil, index), keySuffix...), Timestamp: s.Columns[0].BackfillTimestamp}}, s.now)
	}
	s.finishAllRows("the external service is unavailable")
	require.GreaterOrEqual(t, s.byObserver[testObserver].blockedKeyBytes, blockedBacklogFactor*s.getKeyBytesLimit())
	require.False(t, s.IsFull(testObserver))
}
