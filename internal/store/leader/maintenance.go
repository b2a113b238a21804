package leader

import (
	"slices"
	"time"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/store/admission"
	"github.com/cutwater/cutwater/proto/pb"
)

// Job is a kind of background work. A leader runs at most one job of each kind.
type Job int

// The kinds of jobs.
const (
	JobBackfill Job = iota
	JobSpill
	JobCoalesce
	JobReshard
	JobActivateVersion
	jobRollUp
	jobSaveGaps
	jobCount
)

// StartJob calls run in the background, unless a job of that kind is running.
func (l *Leader) StartJob(job Job, run func()) {
	if l.runningJobs[job].CompareAndSwap(false, true) {
		l.set.Tasks.Go(func() {
			defer l.runningJobs[job].Store(false)
			run()
		})
	}
}

// IsJobRunning reports whether StartJob would do nothing.
func (l *Leader) IsJobRunning(job Job) bool { return l.runningJobs[job].Load() }

// MaintenancePass is one iteration of RunMaintenance.
type MaintenancePass struct {
	Time time.Time
	// IsFull is set once in each IdleMaintenanceInterval, when Leaders includes the idle ones.
	IsFull  bool
	Leaders []*Leader
}

// RunMaintenance does the periodic work of the leaders until the store stops. It calls each of
// maintainers in every pass, for the periodic work of other packages.
func (s *Set) RunMaintenance(maintainers ...func(MaintenancePass)) {
	var due []*Leader
	for lastFullTime := time.Now(); rpc.Sleep(s.ctx, s.getMaintenanceDelay()) == nil; {
		now := time.Now()
		isFull := now.Sub(lastFullTime) >= IdleMaintenanceInterval
		if isFull {
			lastFullTime = now
		}
		if s.activePassesLeft.Load() > 0 {
			s.activePassesLeft.Add(-1)
		}
		for _, l := range s.ListLeaders() {
			isActive := l.activePassesLeft.Load() > 0
			if isActive {
				l.activePassesLeft.Add(-1)
			}
			if (isActive || isFull) && !l.isFrozen {
				l.runMaintenance(now)
				due = append(due, l)
			}
		}
		s.limitCommitCaches(due)
		for _, maintain := range maintainers {
			maintain(MaintenancePass{Time: now, IsFull: isFull, Leaders: due})
		}
		due = slices.Delete(due, 0, len(due))
	}
}

func (l *Leader) runMaintenance(now time.Time) {
	if l.Replica.Gaps.HasWork() {
		l.StartJob(jobSaveGaps, l.saveGaps)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.indexes.Locks.ExpireOldCommits(now)
	l.sweepLocks(now)
	l.queueReport.Store(l.indexes.Notifications.MeasureSlowestQueue(now))
	l.reads.mutex.Lock()
	defer l.reads.mutex.Unlock()
	l.reads.load.updateRate(now)
	// A rollup only makes reads faster, and so gets none of the space for deletions.
	if len(l.reads.rollups) > 0 && l.reads.stableTimestamp != 0 && l.set.Admission.IsAdmitting(admission.Indexing) {
		l.StartJob(jobRollUp, l.writeRollups)
	}
}

// AdvanceSafePoint raises the fence and the safe point. It succeeds once no lock
// below the fence remains; none can arrive afterwards.
func (l *Leader) AdvanceSafePoint(c Call, command *pb.SafePointCommand) error {
	// Proposed even if it changes nothing: that proves that the locks are current.
	if err := l.Propose(&pb.Command{Effect: &pb.Command_SafePoint{SafePoint: command}}); err != nil {
		return err
	}
	l.mutex.Lock()
	locks := slices.Collect(l.indexes.Locks.ListLocks())
	l.mutex.Unlock()
	for _, lock := range locks {
		for ; lock != nil && lock.StartTimestamp < command.Fence; lock = lock.FindUnreleased() {
			if err := l.waitForSignal(c, lock.Released()); err != nil {
				return err
			}
		}
	}
	return nil
}
