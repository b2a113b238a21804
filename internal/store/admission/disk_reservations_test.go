package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/proto/pb"
)

func TestConcurrentLargeTransactionsShareTheSpareDiskSpace(t *testing.T) {
	t.Parallel()
	var reservations diskReservations
	now := time.Now()
	admit := func(startTimestamp uint64, transactionBytes int64) error {
		return reservations.admitPrewrite(&pb.PrewriteRequest{StartTimestamp: startTimestamp, TransactionBytes: transactionBytes}, 100<<20, now)
	}
	require.ErrorContains(t, admit(1, 30<<20), "at most 25 MiB", "the local disk applies before the first heartbeat")
	reservations.quorumSpareBytes.Store(new(int64(160 << 20)))
	require.NoError(t, admit(2, 30<<20))
	require.Equal(t, pb.ErrPending, admit(3, 30<<20))
	require.NoError(t, admit(4, 10<<20))
	require.NoError(t, admit(5, minReservingTransactionBytes-1))

	now = now.Add(reservationDuration)
	reservations.quorumSpareBytes.Store(new(int64(80 << 20)))
	require.NoError(t, admit(2, 30<<20), "a further prewrite of an admitted transaction")
	require.ErrorContains(t, admit(3, 30<<20), "at most 20 MiB")

	now = now.Add(reservationRetention)
	require.NoError(t, admit(6, 20<<20))
	require.Len(t, reservations.byStartTimestamp, 1)
}

func TestWaitingTransactionPrecedesYoungerOnes(t *testing.T) {
	t.Parallel()
	var reservations diskReservations
	now := time.Now()
	admit := func(startTimestamp uint64, mebibyteCount int64) error {
		return reservations.admitPrewrite(&pb.PrewriteRequest{StartTimestamp: startTimestamp, TransactionBytes: mebibyteCount << 20}, 160<<20, now)
	}
	advanceTime := func() { now = now.Add(reservationDuration / 2) }
	require.NoError(t, admit(1, 10))
	require.Equal(t, pb.ErrPending, admit(4, 35))
	require.Equal(t, pb.ErrPending, admit(3, 35))
	advanceTime()
	require.Equal(t, pb.ErrPending, admit(3, 35))
	require.NoError(t, admit(5, 10))
	advanceTime()
	require.Equal(t, pb.ErrPending, admit(3, 35))
	require.Equal(t, pb.ErrPending, admit(6, 10), "it fits only without transaction 3")
	require.NoError(t, admit(2, 2), "an older transaction")

	advanceTime()
	require.Equal(t, pb.ErrPending, admit(4, 35))
	require.NoError(t, admit(3, 35))
	require.NoError(t, admit(7, 3), "transaction 3 counts only once")
	require.Equal(t, pb.ErrPending, admit(4, 35))

	now = now.Add(reservationDuration)
	require.NoError(t, admit(6, 10), "transaction 4 has sent no further prewrite")
}
