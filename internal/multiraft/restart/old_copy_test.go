package restart

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/multiraft/raftlog"
)

func TestRecordRemembersOldCopy(t *testing.T) {
	current := raftlog.Tail{Salt: 2, Length: 100}
	for name, copied := range map[string]raftlog.Tail{"last run": {Salt: 2, Length: 50}, "earlier run": {Salt: 1, Length: 500}} {
		t.Run(name, func(t *testing.T) {
			memory, witnessed := vfs.NewMem(), uint64(0)
			// runNode opens the log at opened, and leaves it at closed. The witness keeps the first incarnation.
			runNode := func(opened, closed raftlog.Tail) (isLost bool) {
				record, err := Open(memory, recordDirectory, slog.New(slog.DiscardHandler))
				require.NoError(t, err)
				defer func() { require.NoError(t, record.Close()) }()
				isLost, incarnation := record.DetectLostWrites(RaftLog, opened)
				recordTail := record.TrackLog(RaftLog)
				require.NoError(t, recordTail(opened))
				require.NoError(t, record.ResolveClaim(witnessed))
				require.NoError(t, recordTail(closed))
				if witnessed == 0 {
					require.NoError(t, record.Register(func(incarnation uint64) (uint64, error) { witnessed = incarnation; return witnessed, nil }))
				}
				return isLost && (incarnation == 0 || incarnation == witnessed)
			}
			require.False(t, runNode(raftlog.Tail{}, current))
			for salt := range uint64(3) {
				require.True(t, runNode(copied, raftlog.Tail{Salt: 10 + salt}), "rollback %d", salt+1)
			}
			require.False(t, runNode(current, raftlog.Tail{Salt: 20}), "the current directory is put back")
		})
	}
}
