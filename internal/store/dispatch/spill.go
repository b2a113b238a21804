package dispatch

import (
	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/leader"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/internal/store/replica"
	"github.com/cutwater/cutwater/proto/pb"
)

// startSpills moves notifications between memory and the runs. The caller has locked the indexes.
func startSpills(l *leader.Leader, queues *notification.Queues) {
	if l.IsJobRunning(leader.JobSpill) {
		return
	}
	if steps := queues.PlanSpills(); len(steps) > 0 {
		l.RecordRequest()
		l.StartJob(leader.JobSpill, func() {
			for _, step := range steps {
				// After a failure, the next maintenance pass plans the step again.
				_ = runSpillStep(l, step)
			}
		})
	}
}

// runSpillStep proposes step, in as many commands as its size needs.
func runSpillStep(l *leader.Leader, step notification.SpillStep) error {
	for rows := step.Rows; ; {
		count := queue.CountPrefix(rows, leader.MaxResponseBytes, (*pb.SpilledRow).SizeVT)
		step.Rows, rows = rows[:count], rows[count:]
		state := l.Replica.GetState()
		// A reload drops the rows of an observer that the restore has yet to register.
		if count == 0 && replica.IsRestoring(state) {
			return nil
		}
		var command *pb.SpillCommand
		err := l.ReadEngine(l.Shard.Start, l.Shard.End, 0, func(reader *mvcc.Reader) {
			command = notification.BuildSpillCommand(state.Spills, reader, step, leader.MaxResponseBytes)
		})
		if err == nil {
			err = l.Propose(&pb.Command{Effect: &pb.Command_Spill{Spill: command}})
		}
		if err != nil || len(rows) == 0 {
			return err
		}
	}
}
