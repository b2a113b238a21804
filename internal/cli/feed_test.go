package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/api"
)

func TestWatchStartsAtAcknowledgedCheckpointOfNamedFeed(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	gateway.indexLines(t, formatPageLine("https://a.com/0", "https://b.org/before"))
	created := decodeResult[admin.Feed](t, gateway.requireSuccess(t, "feed", "create", "search", "--max-lag", "2h", "--json"))
	require.EqualValues(t, 7_200_000, created.MaxLagMilliseconds)
	gateway.indexLines(t, formatPageLine("https://a.com/1", "https://b.org/first"))
	checkpoint := decodeResult[api.WaitResponse](t, gateway.requireSuccess(t, "wait", "--json")).Token.String()
	gateway.indexLines(t, formatPageLine("https://a.com/2", "https://b.org/second"))
	readEvents := func() string {
		events, _, _ := strings.Cut(gateway.requireSuccess(t, "watch", "--feed", "search", "--until", "now", "--views", "inlink_counts").stdout, "checkpoint")
		return events
	}

	require.Equal(t, "count\thttps://b.org/first\t+1\ncount\thttps://b.org/second\t+1\n", readEvents())
	gateway.requireSuccess(t, "feed", "ack", "search", checkpoint)
	require.Equal(t, "count\thttps://b.org/second\t+1\n", readEvents())
	require.Contains(t, gateway.requireSuccess(t, "feed", "list").stdout, checkpoint)
	require.Contains(t, gateway.requireSuccess(t, "status").stdout, checkpoint)
	for range 2 {
		require.JSONEq(t, `{"feeds":[]}`, gateway.requireSuccess(t, "feed", "delete", "search", "--json").stdout)
	}

	for commandLine, expectedExitCode := range map[string]int{
		"watch --feed search": exitFailure, "feed ack search " + checkpoint: exitFailure,
		"feed": exitUsage, "feed unknown": exitUsage, "feed create a/b": exitUsage, "feed create a --max-lag 0": exitUsage,
		"feed ack search 12": exitUsage, "watch --feed=": exitUsage, "watch --feed a --since " + checkpoint: exitUsage,
	} {
		require.Equal(t, expectedExitCode, gateway.runCommand(t, strings.Fields(commandLine)...).exitCode, commandLine)
	}
}
