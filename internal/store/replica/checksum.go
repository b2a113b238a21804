package replica

import (
	"context"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// checksumStartTimeout is how long a request waits for its command to be applied.
	checksumStartTimeout = 15 * time.Second
	// checksumLifetime is how long a job is kept if it is not running.
	checksumLifetime = 10 * time.Minute
)

// checksumJob is the hash of one replica's rows at the index of a command.
type checksumJob struct {
	started, finished chan struct{}
	checksum          []byte
	index             uint64
	err               error
}

func (s *Set) getChecksumJob(checksumID uint64) *checksumJob {
	value, exists := s.checksums.LoadOrStore(checksumID, &checksumJob{started: make(chan struct{}), finished: make(chan struct{})})
	job := value.(*checksumJob)
	if !exists {
		time.AfterFunc(checksumLifetime, func() {
			select {
			case <-job.started:
				<-job.finished
				time.AfterFunc(checksumLifetime, func() { s.checksums.Delete(checksumID) })
			default:
				s.checksums.Delete(checksumID)
			}
		})
	}
	return job
}

// startChecksum must be called with applyMutex held, and everything published.
func (r *Replica) startChecksum(checksumID uint64) {
	s := r.set
	job := s.getChecksumJob(checksumID)
	select {
	case <-job.started:
		// The request was repeated. The replica keeps its first result.
		return
	default:
	}
	view := r.openViewLocked()
	job.index = view.State.AppliedIndex
	close(job.started)
	s.Tasks.Go(func() {
		defer close(job.finished)
		defer view.Close()
		job.err = s.Engine.ReadWithRepairs(func() (err error) {
			job.checksum, err = view.ComputeChecksum(s.ctx)
			return err
		})
	})
}

// WaitForChecksum fails with pb.ErrPending while the job runs.
func (s *Set) WaitForChecksum(ctx context.Context, request *pb.ChecksumCommand) (checksum []byte, index uint64, err error) {
	job := s.getChecksumJob(request.ChecksumId)
	select {
	case <-job.started:
		select {
		case <-job.finished:
			return job.checksum, job.index, job.err
		case <-time.After(timing.StoreWaitTimeout):
			return nil, 0, pb.ErrPending
		}
	case <-time.After(checksumStartTimeout):
	case <-ctx.Done():
	}
	return nil, 0, pb.NewFailure(pb.Failure_INVALID, "replica has not applied the checksum command %d within %s", request.ChecksumId, checksumStartTimeout)
}
