package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/observer"
)

func TestScanPrintsEscapedEntries(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	require.NoError(t, observer.Register(t.Context(), system.client, observer.Observer{Name: "idle", Table: "raw", Column: "c"}))
	committed := system.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: "raw", Row: "a\x00\"é", Column: "c"}, []byte("\x1b[2J\t\\x00\xff\u202e"))
		transaction.Set(client.Key{Table: "raw", Row: "b", Column: "\xffack"}, nil)
		transaction.Add(client.Key{Table: "raw", Row: "b", Column: "n"}, 3, -4)
	})
	format := strings.NewReplacer("|", "\t", "TIME", committed.String(), ";", "\n").Replace
	first, second := format(`a\x00"é|c|TIME|\x1b[2J\t\\x00\xff\u202e;`), format(`b|\xffack|TIME|;`)
	for _, test := range []struct{ flags, expected string }{
		{"", first + second},
		{`--prefix a\x00"\u00e9`, first},
		{`--start a\x01`, second},
		{"--end b", first},
		{`--column \xffack`, second},
		{fmt.Sprint("--snapshot ", system.client.GetTimeline().NewToken(committed-1)), ""},
		{"--kind counters", format("b|n|3 -4;")},
		{"--kind notifications", format(`a\x00"é|c|TIME|idle|ready|;`)},
	} {
		require.Equal(t, test.expected, system.requireSuccess(t, strings.Fields("scan raw "+test.flags)...).stdout, test.flags)
	}
	for arguments, message := range map[string]string{
		"scan Raw":                        `table "Raw" is not`,
		`scan raw --start \q`:             "parameter start has the invalid escape",
		"scan raw --kind locks --fresh":   "no snapshot can be selected",
		"scan raw --cursor AAAAAAAAAAAAA": "parameter cursor is not a next_cursor",
	} {
		require.Contains(t, system.runCommand(t, strings.Fields(arguments)...).requireExitCode(t, exitUsage).stderr, message)
	}

	proxy := system.respondWith(t, "/v1/scan", api.ScanResponse{Entries: []api.ScanEntry{{Row: "a", Column: "c", Timestamp: 7, Operation: "read", Primary: "raw:b"}}})
	require.Equal(t, format("a|c|7|read|raw:b;"), proxy.requireSuccess(t, "scan", "raw", "--kind", "locks").stdout)
}

func TestScanCursorContinuesInsideARowAtOneSnapshot(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	setCells := func(value string) {
		system.writeCells(t, func(transaction client.ReadWriter) {
			for index := range 15 {
				transaction.Set(client.Key{Table: "raw", Row: strings.Repeat("r", index/5), Column: fmt.Sprint(index % 5)}, []byte(value))
			}
		})
	}
	setCells("old")
	expected := decodeResult[api.ScanResponse](t, system.requireSuccess(t, "scan", "raw", "--json")).Entries
	require.Len(t, expected, 15)
	var actual []api.ScanEntry
	for cursor := ""; cursor != "" || actual == nil; setCells("new") {
		page := decodeResult[api.ScanResponse](t, system.requireSuccess(t, "scan", "raw", "--json", "--limit", "2", "--cursor", cursor))
		actual, cursor = append(actual, page.Entries...), page.NextCursor
	}
	require.Equal(t, expected, actual)
}

func TestObserversAreListedAndRemoved(t *testing.T) {
	t.Parallel()
	system := startSystem(t, clustertest.Options{})
	system.writeCells(t, func(transaction client.ReadWriter) { transaction.Set(client.Key{Table: "raw", Column: "c"}, nil) })
	require.NoError(t, observer.Register(t.Context(), system.client, observer.Observer{Name: "abandoned\x1b", Table: "raw", Column: "c", Backfill: true}))
	require.Regexp(t, `^OBSERVER .*\nabandoned\\x1b +raw +c +[01] +0 +0 +backfilling\nlinks +pg +s +0 +0 +0 +\d`, system.requireSuccess(t, "observers").stdout)

	system.requireSuccess(t, "remove-observer", `abandoned\x1b`)
	require.Contains(t, system.runCommand(t, "remove-observer", "unknown").requireExitCode(t, exitFailure).stderr, "no registered observer")
	for _, name := range []string{"links", "ranking"} {
		require.Contains(t, system.runCommand(t, "remove-observer", name).requireExitCode(t, exitFailure).stderr, "cannot be removed")
	}
	remaining := decodeResult[api.ObserversResponse](t, system.requireSuccess(t, "observers", "--json")).Observers
	require.Len(t, remaining, 2)
	require.Equal(t, []string{"links", "ranking"}, []string{remaining[0].Name, remaining[1].Name})
}
