package scheduler

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/scheduler/internal/policy"
)

var errNotOwner = errors.New("another process has taken the job over")

// owner runs the phases of a job until another process takes it over.
type owner struct {
	*execution
	phases []Phase

	mutex sync.Mutex
	// record is the last one that changed the phase, with the current Count.
	record record
	// weightByRow has the incomplete tasks of that phase.
	weightByRow map[string]int64
}

// getWeight exceeds the size, since rows that are only in a store's memory have none.
func (t *Task) getWeight() int64 { return t.Size + 1 }

// updateOwnRecord stores the effect of update, unless another process owns the job.
func (o *owner) updateOwnRecord(
	ctx context.Context, ownerID string, update func(client.ReadWriter, *record) error,
) (result record, err error) {
	err = o.updateRecord(ctx, func(transaction client.ReadWriter, stored *record, _ client.Timestamp) error {
		if stored.Owner != ownerID {
			return errNotOwner
		}
		if err := update(transaction, stored); err != nil {
			return err
		}
		result = *stored
		return writeValue(transaction, o.recordKey, stored)
	})
	return result, err
}

func (o *owner) runPhases(ctx context.Context) error {
	ownerID := o.record.Owner
	group, groupContext := errgroup.WithContext(ctx)
	phasesEnded := make(chan struct{})
	group.Go(func() error { return o.sendHeartbeats(groupContext, ownerID, phasesEnded) })
	group.Go(func() (err error) {
		defer close(phasesEnded)
		for err == nil && !o.record.IsComplete {
			if err = o.runTasks(groupContext); err == nil {
				err = o.beginNextPhase(groupContext)
			}
		}
		return err
	})
	err := group.Wait()
	if err != nil {
		// Another process can then continue at once. If this fails too, it waits for the takeover timeout.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), policy.HeartbeatInterval)
		defer cancel()
		_, _ = o.updateOwnRecord(ctx, ownerID, func(_ client.ReadWriter, stored *record) error {
			stored.Owner = ""
			return nil
		})
	}
	return err
}

// sendHeartbeats stores the progress, which also shows the waiting processes that the owner is running.
func (o *owner) sendHeartbeats(ctx context.Context, ownerID string, phasesEnded <-chan struct{}) error {
	var meter Meter
	meter.AddEstimates(o.measureProgress().Progress, time.Now())
	for {
		select {
		case <-phasesEnded:
			return nil
		case <-time.After(policy.HeartbeatInterval):
		}
		current := o.measureProgress()
		progress := meter.AddEstimates(current.Progress, time.Now())
		_, err := o.updateOwnRecord(ctx, ownerID, func(_ client.ReadWriter, stored *record) error {
			if stored.PhaseCount == current.PhaseCount && !stored.IsComplete {
				stored.Progress = progress
			}
			return nil
		})
		if err != nil && !client.IsTransient(err) {
			return err
		}
	}
}

// measureProgress returns o.record with its current Fraction.
func (o *owner) measureProgress() record {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.weightByRow != nil && o.record.TotalWeight > 0 {
		var weight int64
		for _, taskWeight := range o.weightByRow {
			weight += taskWeight
		}
		o.record.Progress.Fraction = max(1-float64(weight)/float64(o.record.TotalWeight), 0)
	}
	return o.record
}

// beginNextPhase stores the tasks of the next phase, or that the job is complete. It changes nothing
// while a task of the current phase has a row.
func (o *owner) beginNextPhase(ctx context.Context) (err error) {
	next := o.measureProgress()
	next.TotalWeight, next.IsComplete = 0, next.PhaseCount == len(o.phases)
	var tasks []Task
	if next.IsComplete {
		next.Progress = Progress{Name: o.job.Name, Phase: "finishing"}
	} else {
		phase := o.phases[next.PhaseCount]
		if tasks, err = phase.PlanTasks(ctx); err != nil {
			return fmt.Errorf("plan the phase %q: %w", phase.Name, err)
		}
		next.PhaseCount++
		next.Progress = Progress{Name: o.job.Name, Phase: phase.Name, Unit: phase.Unit}
	}
	for _, task := range tasks {
		next.TotalWeight += task.getWeight()
	}
	rowPrefix := o.taskRows.Start + rand.Text()
	stored, err := o.updateOwnRecord(ctx, next.Owner, func(transaction client.ReadWriter, stored *record) error {
		cells, _, err := scanValues[Task](ctx, transaction, o.taskRows)
		if err != nil || len(cells) > 0 {
			return err
		}
		*stored = next
		for position := range tasks {
			key := o.buildKey(fmt.Sprintf("%s/%08d", rowPrefix, position))
			if err := writeValue(transaction, key, tasks[policy.GetTaskIndex(position, len(tasks))]); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.record, o.weightByRow = stored, nil
	}
	return err
}

// runTasks completes the tasks of the current phase.
func (o *owner) runTasks(ctx context.Context) error {
	var cells []client.Cell
	var tasks []Task
	err := o.updateRecord(ctx, func(transaction client.ReadWriter, stored *record, _ client.Timestamp) (err error) {
		// The tasks of a later owner may be of another phase.
		if stored.Owner != o.record.Owner {
			return errNotOwner
		}
		cells, tasks, err = scanValues[Task](ctx, transaction, o.taskRows)
		return err
	})
	if err != nil || len(cells) == 0 {
		return err
	}
	o.mutex.Lock()
	o.weightByRow = map[string]int64{}
	for index, cell := range cells {
		o.weightByRow[cell.Row] = tasks[index].getWeight()
	}
	o.mutex.Unlock()
	keys := func(yield func(client.Key, error) bool) {
		for _, cell := range cells {
			if !yield(cell.Key, nil) {
				return
			}
		}
	}
	phase := o.phases[o.record.PhaseCount-1]
	return Run(ctx, o.job.Options, keys, func(ctx context.Context, key client.Key, reportProgress func()) (err error) {
		for isComplete := false; err == nil && !isComplete; reportProgress() {
			err = phase.RunStep(ctx, func(options client.WriteOptions, step StepFunc) (client.Timestamp, error) {
				timestamp, hasRest, err := o.commitStep(ctx, key, options, step)
				isComplete = !hasRest
				return timestamp, err
			})
		}
		return err
	})
}

// commitStep runs step on the task at key, and stores what remains of it.
func (o *owner) commitStep(
	ctx context.Context, key client.Key, options client.WriteOptions, step StepFunc,
) (_ client.Timestamp, hasRest bool, _ error) {
	var rest *Task
	var count int64
	timestamp, err := o.cluster.UpdateWithOptions(ctx, options, func(transaction client.ReadWriter) error {
		var task Task
		cell, err := readValue(ctx, transaction, key, &task)
		if rest, count = nil, 0; err != nil || !cell.Exists {
			return err
		}
		if rest, count, err = step(transaction, task); err != nil || rest == nil {
			transaction.Delete(key)
			return err
		}
		return writeValue(transaction, key, rest)
	})
	if err != nil {
		return 0, true, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.record.Progress.Count += count
	if delete(o.weightByRow, key.Row); rest != nil {
		o.weightByRow[key.Row] = rest.getWeight()
	}
	return timestamp, rest != nil, nil
}
