package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/proto/pb"
)

const preciseLine = `{"url":"https://precise.example/","fetched_at":"2020-01-01T00:00:00.000000123Z","links":[]}`

// startVersion7Gateway is startGateway for a cluster of version 7.
func startVersion7Gateway(t *testing.T) (_ testGateway, finalizeUpgrade func()) {
	var isUpgraded atomic.Bool
	limitVersion := grpc.WithChainUnaryInterceptor(func(
		ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
	) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if identity, _ := response.(*pb.IdentifyResponse); identity.GetUsage().GetBuild() != nil && !isUpgraded.Load() {
			identity.Usage.Build.MaxClusterVersion = migration.FirstClusterVersion
		}
		return err
	})
	nodes := clustertest.Start(t, clustertest.Options{CoordinatorCount: 3, GetDialOptions: func(string) []grpc.DialOption { return []grpc.DialOption{limitVersion} }})
	gateway := startGatewayFor(t, strings.Join(nodes.Coordinators(), ","))
	return gateway, func() {
		isUpgraded.Store(true)
		require.Eventually(t, func() bool { return gateway.runCommand(t, "upgrade", "finalize").exitCode == exitSuccess }, conditionTimeout, pollInterval)
	}
}

// startVersion7Index is startIndex for a cluster of version 7. finalizeUpgrade returns once
// exports have the fields of version 8.
func startVersion7Index(t *testing.T) (_ testGateway, finalizeUpgrade func()) {
	gateway, raiseClusterVersion := startVersion7Gateway(t)
	gateway.startWorker(t)
	gateway.indexLines(t, preciseLine)
	return gateway, func() {
		raiseClusterVersion()
		require.Eventually(t, func() bool { return strings.Contains(gateway.exportPageText(t), "_remainder_ns") }, conditionTimeout, pollInterval)
	}
}

func (g testGateway) exportPageText(t *testing.T) string {
	g.requireSuccess(t, "wait")
	return strings.Join(g.exportSortedLines(t)[api.FilePages], "")
}

func TestPageFieldsOfVersion8StartAtFinalize(t *testing.T) {
	t.Parallel()
	gateway, finalizeUpgrade := startVersion7Index(t)
	since := gateway.getSnapshot(t)
	// Each kind of write that has a new field runs once on host.
	writePages := func(host string) {
		formatLine := func(path string, day int, fields string) string {
			return formatDatedLine("https://"+host+"/"+path, day, fields)
		}
		gateway.indexLines(t, formatLine("blocked", 1, goodFields), formatLine("reverted", 1, goodFields), formatLine("seen", 1, `"links":["/blocked"]`),
			formatLine("tombstone", 1, `"deleted":true,"deletion_reason":"blocked","erased_digest":"abcdefghijklmnop"`),
			formatLine("exported", 1, `"links":[],"last_seen_at":"2020-01-02T00:00:00Z","not_modified_revoked_before":"2020-01-09T00:00:00Z"`),
			strings.Replace(preciseLine, "precise.example", host, 1))
		target := gateway.getSnapshot(t)
		gateway.indexLines(t, formatLine("reverted", 2, badFields), formatLine("seen", 5, notModifiedFields))
		gateway.requireSuccess(t, "block", "https://"+host+"/blocked")
		gateway.requireSuccess(t, "block", "https://"+host+"/reverted")
		gateway.requireSuccess(t, "revert", "--to", target)
	}
	readParquetFile := func() string {
		directory := t.TempDir()
		gateway.requireSuccess(t, "export", "--output-dir", directory, "--files", "pages", "--format", "parquet")
		content, err := os.ReadFile(filepath.Join(directory, "pages.parquet"))
		require.NoError(t, err)
		return string(content)
	}
	writePages("a.example")
	feedArguments := []string{"watch", "--json", "--views", "pages", "--since", since, "--until", gateway.getSnapshot(t)}
	events, pages := gateway.requireSuccess(t, feedArguments...).stdout, gateway.exportPageText(t)
	require.NotRegexp(t, "erased_digest|not_modified_revoked_before|_remainder_ns", events+pages+readParquetFile())
	require.Contains(t, pages, `"last_seen_at":"2020-01-02T00:00:00Z"`)
	require.Contains(t, pages, `"last_seen_at":"2020-01-05T00:00:00Z"`)

	finalizeUpgrade()
	require.Equal(t, events, gateway.requireSuccess(t, feedArguments...).stdout)
	writePages("b.example")
	pages = gateway.exportPageText(t)
	// The digest of a.example/seen is derived from its hidden link.
	require.Equal(t, 5, strings.Count(pages, "erased_digest"), pages)
	require.Equal(t, 2, strings.Count(pages, "not_modified_revoked_before"), pages)
	require.Contains(t, readParquetFile(), "fetched_at_remainder_ns")
	gateway.requireSuccess(t, "verify")
}

func TestTieOfDeletionReasonsChangesAtFinalize(t *testing.T) {
	t.Parallel()
	gateway, finalizeUpgrade := startVersion7Index(t)
	lines := []string{formatDatedLine(revertedURL, 1, `"deleted":true`), formatDatedLine(revertedURL, 1, `"deleted":true,"deletion_reason":"non_html"`)}
	gateway.indexLines(t, lines...)
	gateway.indexLines(t, lines[1])
	require.EqualValues(t, "gone", gateway.getPage(t, revertedURL).DeletionReason)
	finalizeUpgrade()
	gateway.indexLines(t, lines...)
	require.EqualValues(t, "non_html", gateway.getPage(t, revertedURL).DeletionReason)
}

func TestRevertKeepsUnchangedPageThatWasBlockedBeforeFinalize(t *testing.T) {
	t.Parallel()
	gateway, finalizeUpgrade := startVersion7Index(t)
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, goodFields))
	target := gateway.getSnapshot(t)
	gateway.requireSuccess(t, "block", revertedURL)
	gateway.requireSuccess(t, "revert", "--to", target)
	finalizeUpgrade()
	gateway.requireSuccess(t, "revert", "--to", target, "--restart")
	require.NotContains(t, gateway.exportPageText(t), "revoked_through")
	gateway.requireSuccess(t, "unblock", revertedURL)
	// A later release may parse the same fetch differently.
	gateway.indexLines(t, formatDatedLine(revertedURL, 1, strings.Replace(goodFields, `"h"`, `"other"`, 1)))
	require.EqualValues(t, 1, gateway.getCount(t, goodTarget))
}
