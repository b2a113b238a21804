package snapshot

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm/transfer"
)

func TestSecondTransferReplacesOnlyAnIdleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var staged stagingTable
		staged.addSuspended(nil)
		ctx, cancel := context.WithCancel(t.Context())
		beginTransfer := func() (*staging, error) {
			return staged.beginTransfer(transfer.NewReceiver(t.Context(), nil, 1), cancel)
		}
		first, err := beginTransfer()
		require.NoError(t, err)
		go func() {
			_ = first.useReceiver(func(*transfer.Receiver) error {
				<-ctx.Done()
				return nil
			})
		}()
		for range 3 {
			time.Sleep(senderIdleTimeout / 2)
			first.recordProgress(1)
			_, err = beginTransfer()
			require.ErrorIs(t, err, errTransferReplaced)
		}
		require.NoError(t, ctx.Err())

		time.Sleep(senderIdleTimeout)
		_, err = beginTransfer()
		require.ErrorIs(t, err, errTransferReplaced, "the stalled transfer still uses the receiver")
		synctest.Wait()
		second, err := beginTransfer()
		require.NoError(t, err)
		require.Same(t, first.receiver, second.receiver)
		require.ErrorIs(t, first.useReceiver(nil), errTransferReplaced)
	})
}
