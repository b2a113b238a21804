package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChecksumJobIsKeptWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Set{}
		job := s.getChecksumJob(1)
		close(job.started)
		time.Sleep(3 * checksumLifetime)
		close(job.finished)
		time.Sleep(checksumLifetime / 2)
		require.Same(t, job, s.getChecksumJob(1))
		time.Sleep(checksumLifetime)
		require.NotSame(t, job, s.getChecksumJob(1))
	})
}
