package gateway

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/linkindex"
)

func TestLoadBatchLastsUntilItsLastCallerLeaves(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var batcher loadBatcher
		batchSizes, outcomes, results := make(chan int, 3), make(chan error), make(chan error, 3)
		importPages := func(ctx context.Context, versions []linkindex.Version) error {
			batchSizes <- len(versions)
			select {
			case err := <-outcomes:
				return err
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		startCall := func(partitionCount, versionCount int) context.CancelFunc {
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				results <- batcher.importVersions(ctx, strconv.Itoa(partitionCount), make([]linkindex.Version, versionCount), importPages)
			}()
			time.Sleep(time.Millisecond)
			return cancel
		}
		cancelFirst, cancelOtherLoad := startCall(2, 1), startCall(3, 4)
		defer startCall(2, 2)()
		require.Equal(t, []int{3, 4}, []int{<-batchSizes, <-batchSizes})

		cancelFirst()
		cancelOtherLoad()
		require.Equal(t, []error{context.Canceled, context.Canceled}, []error{<-results, <-results})
		synctest.Wait()
		failure := errors.New("the shard refuses the import")
		outcomes <- failure
		require.Equal(t, failure, <-results)
	})
}
