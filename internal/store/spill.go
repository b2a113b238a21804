package store

import (
	"time"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/internal/queue"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// startSpills moves notifications between memory and the runs. The caller holds the mutex.
func (l *leader) startSpills() {
	if l.isSpilling.Load() {
		return
	}
	if steps := l.notifications.PlanSpills(); len(steps) > 0 {
		l.recordRequest()
		l.startJob(&l.isSpilling, func() {
			for _, step := range steps {
				// After a failure, the next maintenance round plans the step again.
				_ = l.runSpillStep(step)
			}
		})
	}
}

// runSpillStep proposes step, in as many commands as its size needs.
func (l *leader) runSpillStep(step notification.SpillStep) error {
	for rows := step.Rows; ; {
		count := queue.CountPrefix(rows, maxResponseBytes, (*pb.SpilledRow).SizeVT)
		step.Rows, rows = rows[:count], rows[count:]
		state := l.replica.state.Load()
		// A reload drops the rows of an observer that the restore has yet to register.
		if count == 0 && isRestoring(state) {
			return nil
		}
		var command *pb.SpillCommand
		err := l.readEngine(l.shard.Start, l.shard.End, 0, func(reader *mvcc.Reader) {
			command = notification.BuildSpillCommand(state.Spills, reader, step, maxResponseBytes)
		})
		if err == nil {
			err = l.propose(&pb.Command{Effect: &pb.Command_Spill{Spill: command}}, nil)
		}
		if err != nil || len(rows) == 0 {
			return err
		}
	}
}

func (a *applier) applySpill(command *pb.SpillCommand) {
	result := notification.ApplySpill(a.state, a.writer, command)
	a.state.Spills = result.State
	a.updateLeader(func(l *leader) { l.notifications.FollowSpill(result, time.Now()) })
}
