package gateway

import (
	"context"
	"errors"
	"net"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

func requireSnapshotTooOld(t *testing.T, err error) {
	t.Helper()
	failure, isFailure := errors.AsType[*api.Error](err)
	require.True(t, isFailure, "error: %v", err)
	require.Equal(t, api.CodeSnapshotTooOld, failure.Code)
}

// Both clusters run at once, so each timestamp of the first is in the range of the second.
func TestRequestDoesNotContinueOnAnotherCluster(t *testing.T) {
	first, _ := startSystem(t)
	second, _ := startSystem(t)
	waited := first.indexLines(sampleLines...)
	second.indexLines(sampleLines...)
	commitToken := first.ingestLines(formatLine("http://new.example/", 1, `"links":[]`)).CommitTimestamp
	ctx, fresh := t.Context(), api.ListOptions{Limit: 1, ReadOptions: api.ReadOptions{Fresh: true}}
	list, listErr := first.ListInlinks(ctx, targetURL, fresh)
	scan, scanErr := first.Scan(ctx, api.ScanRange{Table: "pg"}, fresh)
	plan, planErr := first.PlanExport(ctx, api.ExportOptions{Format: api.FormatJSONLines})
	backup, backupErr := first.BeginBackup(ctx)
	watcher := first.NewWatcher(api.ChangeOptions{IsUntilNow: true})
	watchErr := watcher.ReadLines(ctx, func([]byte, bool) error { return nil })
	require.NoError(t, errors.Join(listErr, scanErr, planErr, backupErr, watchErr))
	waitUntil(t, func() bool {
		return second.getCount(targetURL, fresh.ReadOptions).Token.Timestamp() > watcher.GetCheckpoint().Timestamp()
	})

	count, indexID := "/v1/count?url="+url.QueryEscape(targetURL), "&index_id="+list.IndexID.String()
	for name, target := range map[string]string{
		"list cursor":            "/v1/inlinks?url=" + url.QueryEscape(targetURL) + "&cursor=" + list.NextCursor,
		"scan cursor":            "/v1/scan?table=pg&cursor=" + scan.NextCursor,
		"index_id":               count + indexID,
		"snapshot of a wait":     count + "&min_snapshot=" + waited.Token.String(),
		"commit_timestamp":       count + "&snapshot=" + commitToken.String(),
		"query snapshot":         count + "&snapshot=" + list.Token.String(),
		"indexed_through":        count + "&indexed_through=" + list.Token.String(),
		"feed from a query":      "/v1/changes?until=now&since=" + list.Token.String(),
		"feed from a checkpoint": "/v1/changes?until=now&since=" + watcher.GetCheckpoint().String(),
		"feed from an export":    "/v1/changes?until=now&since=" + plan.Token.String(),
		"query at a checkpoint":  count + "&snapshot=" + watcher.GetCheckpoint().String(),
		"next file of an export": "/v1/export/pages.jsonl?snapshot=" + plan.Token.String(),
		"next chunk of a backup": "/v1/backup/chunk?cursor=" + backup.Cursors[0] + "&since=" + backup.Snapshot.String(),
	} {
		t.Run(name, func(t *testing.T) {
			firstStatus, _ := first.sendRaw("GET", target, "")
			secondStatus, _ := second.sendRaw("GET", target, "")
			require.Equal(t, []int{200, 410}, []int{firstStatus, secondStatus})
		})
	}
	t.Run("next pass of a backup", func(t *testing.T) {
		_, err := second.BeginBackup(api.WithIndexID(ctx, backup.IndexID))
		requireSnapshotTooOld(t, err)
	})
	t.Run("interrupted batch between snapshots of queries", func(t *testing.T) {
		gateway, err := api.NewClient(first.endpoint)
		require.NoError(t, err)
		defer gateway.Close()
		watcher := gateway.NewWatcher(api.ChangeOptions{Since: list.Token, Until: scan.Snapshot})
		require.ErrorIs(t, watcher.ReadLines(ctx, func([]byte, bool) error { return net.ErrClosed }), net.ErrClosed)
		gateway.Close()
		gateway.SetDialer(func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, second.endpoint[len("http://"):])
		})
		requireSnapshotTooOld(t, watcher.ReadLines(ctx, func([]byte, bool) error { return nil }))
	})
}
