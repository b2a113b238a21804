package cli

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestRetryIsReportedOnlyWhenItsCauseChanges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var stderr strings.Builder
		c := &connection{connectionOptions: connectionOptions{retryTimeout: 2 * time.Minute}, stderr: newConsole(&stderr)}
		startTime := time.Now()
		require.Error(t, c.sendRequest(t.Context(), func(context.Context) error {
			if elapsed := time.Since(startTime); elapsed < time.Minute {
				return &api.Error{Code: api.CodeTimeout, Message: fmt.Sprintf("%d rows wait for a worker", elapsed.Milliseconds())}
			}
			return &api.Error{Code: api.CodeTimeout, Message: "the backfill is incomplete"}
		}))
		require.Regexp(t, `^retrying: .*rows wait for a worker.*\nretrying: .*the backfill is incomplete.*\n$`, stderr.String())
	})
}
