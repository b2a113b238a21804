package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

func TestWaitListsEachCauseOnceAndEachQuarantinedPage(t *testing.T) {
	t.Parallel()
	require.Equal(t, "\n  a: backlog limit in shard 7\n  c: shard 7 is unavailable\n  d: malformed\n  e: malformed\n  and 2 more with the same causes", describeBlockedRows([]api.BlockedRow{
		{URL: "a", Cause: "backlog limit in shard 7"},
		{URL: "b", Cause: "backlog limit in shard 12"},
		{URL: "c", Cause: "shard 7 is unavailable"},
		{URL: "d", Cause: "malformed", Quarantined: true},
		{URL: "e", Cause: "malformed", Quarantined: true},
		{URL: "f", Cause: "backlog limit in shard 7"},
	}))
}
