package scan

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

func TestBulkScansLeaveMostCoresToABusyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countAdmittedScans := func(coreCount int, isStoreBusy bool) (scanCount int) {
			ctx, cancel := context.WithTimeout(t.Context(), timing.StoreWaitTimeout)
			defer cancel()
			for scans := NewScanner(nil, coreCount); ; scanCount++ {
				if _, err := scans.acquirePermits(ctx, isStoreBusy); err != nil {
					require.ErrorIs(t, err, pb.ErrPending)
					return scanCount
				}
			}
		}
		require.Equal(t, 6, countAdmittedScans(8, false))
		require.Equal(t, 2, countAdmittedScans(8, true))
		require.Equal(t, 1, countAdmittedScans(1, true))
	})
}
