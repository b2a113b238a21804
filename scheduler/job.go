package scheduler

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/scheduler/internal/policy"
)

// Job is work whose state is in the cluster. Any number of processes may execute it at once: one owns it,
// and the others wait, and take over if that one fails. Ownership only saves work. A step commits its effects
// together with the state of its task, so each step takes effect once, whichever process runs it.
type Job struct {
	// ID is equal in all processes that execute the job.
	ID string
	// Name is that of its Progress.
	Name string
	// ReadVersion identifies the job's input. If that changes, or the cluster begins a new history, the
	// job starts again. Once the job is finished, it returns an error, which ends Execute.
	ReadVersion func(ctx context.Context, reader client.Reader) (string, error)
	// Prepare, unless it is nil, precedes the phases in each process, and again for each version.
	Prepare func(ctx context.Context) error
	// NewPhases returns the phases in order. One is planned when all tasks of the previous one are
	// complete. They may keep state in memory, since each owner and each timeline gets new ones.
	NewPhases func() []Phase
	Options   Options
	// AwaitEffects, unless it is nil, follows the phases in each process. So each gets its errors.
	AwaitEffects func(ctx context.Context) error
	// Finish runs in the transaction that deletes the job's state. It must write a cell that ReadVersion
	// reads, so that it conflicts with any other change of the version.
	Finish func(ctx context.Context, transaction client.ReadWriter) error
}

// Phase is a set of independent tasks.
type Phase struct {
	// Name and Unit are for its Progress.
	Name, Unit string
	// PlanTasks may be called several times, and one result is used.
	PlanTasks func(ctx context.Context) ([]Task, error)
	// RunStep calls commit once. It is called until the task is complete.
	RunStep func(ctx context.Context, commit CommitFunc) error
}

// Task is the remaining work on the keys [Start, End), which only the Phase interprets.
type Task struct {
	Start, End []byte
	// Size estimates that work, in any unit.
	Size int64
}

// StepFunc writes the effects of the first part of task to transaction. It returns the rest, or nil if
// there is none, and the work that it has done in the phase's Unit. It may be called several times.
type StepFunc func(transaction client.ReadWriter, task Task) (rest *Task, count int64, _ error)

// CommitFunc runs step in a transaction, and returns its commit timestamp. It does not call step if
// another process has completed the task, or the job has started again.
type CommitFunc func(options client.WriteOptions, step StepFunc) (client.Timestamp, error)

// errOutdated reports that the job's version or the cluster's timeline has changed since an execution began.
var errOutdated = errors.New("the job has changed")

const (
	// recordRowPrefix and the hash of an ID form the row of a record.
	recordRowPrefix = "job/"
	// taskRowPrefix, that hash, the ID of a plan and a position form the row of an incomplete task. So an
	// attempt of an earlier plan finds no row, and has no effect.
	taskRowPrefix = "job_task/"
)

// record is the stored state of a Job, or only the Progress of a report.
type record struct {
	Version string `json:",omitempty"`
	// Owner is empty once the last owner has stopped with an error.
	Owner string `json:",omitempty"`
	// PhaseCount is the number of phases that have been planned. The tasks of the last had TotalWeight.
	PhaseCount  int   `json:",omitempty"`
	TotalWeight int64 `json:",omitempty"`
	IsComplete  bool  `json:",omitempty"`
	Progress    Progress
}

func (r *record) isReport() bool { return r.Version == "" }

func hashID(id string) string { return fmt.Sprintf("%.12x", sha256.Sum256([]byte(id))) }

// Execute returns once this process has finished job, or with an error. One that job.ReadVersion returns
// may mean that another process has finished it. A job that is interrupted loses only its current steps.
func (s *Scheduler) Execute(ctx context.Context, job Job) error {
	for {
		e := &execution{Scheduler: s, job: job, recordKey: s.buildKey(recordRowPrefix + hashID(job.ID))}
		e.taskRows = client.NewPrefixRange(s.table, taskRowPrefix+hashID(job.ID)+"/")
		if err := e.runJob(ctx); !errors.Is(err, errOutdated) {
			return err
		}
	}
}

// execution is the part of one process in one version of a job, and in one timeline.
type execution struct {
	*Scheduler
	job       Job
	recordKey client.Key
	taskRows  client.Range
	version   string
	timeline  client.Timeline
}

func (e *execution) runJob(ctx context.Context) error {
	for _, runStage := range []func(context.Context) error{
		e.beginVersion, e.job.Prepare, e.awaitPhases, e.job.AwaitEffects, e.finishJob,
	} {
		if runStage == nil {
			continue
		}
		if err := runStage(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) beginVersion(ctx context.Context) error {
	snapshot, err := e.cluster.NewSnapshot(ctx)
	if err == nil {
		e.timeline = e.cluster.GetTimeline()
		e.version, err = e.readVersion(ctx, snapshot)
	}
	return err
}

func (e *execution) readVersion(ctx context.Context, reader client.Reader) (string, error) {
	version, err := e.job.ReadVersion(ctx, reader)
	return e.cluster.GetHistoryStart().String() + " " + version, err
}

// updateRecord calls update in a transaction that has found the job's version unchanged. The record may
// be of another version, or zero. Its cell has the timestamp recordTimestamp.
func (e *execution) updateRecord(
	ctx context.Context, update func(_ client.ReadWriter, stored *record, recordTimestamp client.Timestamp) error,
) error {
	_, err := e.cluster.UpdateWithOptions(ctx, stateWriteOptions, func(transaction client.ReadWriter) error {
		var stored record
		version, versionErr := e.readVersion(ctx, transaction)
		cell, err := readValue(ctx, transaction, e.recordKey, &stored)
		if err := cmp.Or(versionErr, err); err != nil {
			return err
		} else if version != e.version || e.cluster.GetTimeline() != e.timeline {
			return errOutdated
		}
		return update(transaction, &stored, cell.Timestamp)
	})
	return err
}

// awaitPhases returns once all phases are complete, through this process or others.
func (e *execution) awaitPhases(ctx context.Context) error {
	const minPollInterval = 50 * time.Millisecond
	var monitor policy.OwnerMonitor
	for interval := minPollInterval; ; interval = min(2*interval, policy.HeartbeatInterval) {
		ownerID := rand.Text()
		stored, err := e.tryTakeOwnership(ctx, ownerID, &monitor)
		if err != nil || stored.IsComplete {
			return err
		}
		if stored.Owner == ownerID {
			owner := &owner{execution: e, phases: e.job.NewPhases(), record: stored}
			if err := owner.runPhases(ctx); !errors.Is(err, errNotOwner) {
				return err
			}
		}
		if err := sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// tryTakeOwnership returns the record of this version, which it creates if necessary.
func (e *execution) tryTakeOwnership(
	ctx context.Context, ownerID string, monitor *policy.OwnerMonitor,
) (result record, err error) {
	err = e.updateRecord(ctx, func(transaction client.ReadWriter, stored *record, timestamp client.Timestamp) error {
		if result = *stored; stored.Version != e.version {
			result = record{Version: e.version, Progress: Progress{Name: e.job.Name, Phase: "planning"}}
			cells, _, err := scanValues[Task](ctx, transaction, e.taskRows)
			if err != nil {
				return err
			}
			for _, cell := range cells {
				transaction.Delete(cell.Key)
			}
		}
		if result.IsComplete || (result.Owner != "" && !monitor.HasOwnerFailed(uint64(timestamp), time.Now())) {
			return nil
		}
		result.Owner = ownerID
		return writeValue(transaction, e.recordKey, result)
	})
	return result, err
}

func (e *execution) finishJob(ctx context.Context) error {
	return e.updateRecord(ctx, func(transaction client.ReadWriter, stored *record, _ client.Timestamp) error {
		if stored.Version != e.version || !stored.IsComplete {
			return errOutdated
		}
		transaction.Delete(e.recordKey)
		return e.job.Finish(ctx, transaction)
	})
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
