package store

import (
	"crypto/sha256"
	"time"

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

func (s *store) getChecksumJob(checksumID uint64) *checksumJob {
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
func (r *replica) startChecksum(checksumID uint64) {
	s := r.store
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
	s.tasks.Go(func() {
		defer close(job.finished)
		defer view.Close()
		hash := sha256.New()
		var entry []byte
		job.err = view.visitEntries(func(key, value []byte) error {
			entry = appendEntry(entry[:0], key, value)
			hash.Write(entry)
			return s.ctx.Err()
		})
		job.checksum = hash.Sum(nil)
	})
}

// awaitChecksum fails with errPending while the job runs.
func (s *store) awaitChecksum(c call, request *pb.ChecksumCommand) (checksum []byte, index uint64, err error) {
	job := s.getChecksumJob(request.ChecksumId)
	select {
	case <-job.started:
		select {
		case <-job.finished:
			return job.checksum, job.index, job.err
		case <-time.After(waitTimeout):
			return nil, 0, errPending
		}
	case <-time.After(checksumStartTimeout):
	case <-c.ctx.Done():
	}
	return nil, 0, pb.NewFailure(pb.Failure_INVALID, "replica has not applied the checksum command")
}
