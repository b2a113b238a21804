package cli

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/linkindex"
)

const rankedURL = "https://t.example/"

var rankedLines = []string{
	`{"url":"https://a.example/1","fetched_at":"2020-01-01T00:00:00Z","links":[{"url":"https://t.example/","anchor":"Home"},"https://t.example/gone"]}`,
	`{"url":"https://a.example/2","fetched_at":"2020-01-01T00:00:00Z","links":[{"url":"https://t.example/","anchor":"Home","rel":["ugc"]},"https://u.example/"]}`,
	`{"url":"https://b.example/","fetched_at":"2020-01-01T00:00:00Z","links":[{"url":"https://t.example/","anchor":"\u202eT"},{"url":"https://t.example/old","anchor":"Home"},"https://t.example/copy"]}`,
	`{"url":"https://t.example/","fetched_at":"2020-01-01T00:00:00Z","content_hash":"h","links":[]}`,
	`{"url":"https://t.example/copy","fetched_at":"2020-01-01T00:00:00Z","content_hash":"h","links":["/"]}`,
	`{"url":"https://t.example/old","fetched_at":"2020-01-01T00:00:00Z","redirect_to":"/"}`,
	`{"url":"https://t.example/gone","fetched_at":"2020-01-01T00:00:00Z","deleted":true}`,
}

func TestRankingQueries(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	ingested := decodeResult[api.IngestResponse](t, gateway.requireSuccess(t, "ingest", "--json", writeInputFile(t, "pages.jsonl", strings.Join(rankedLines, "\n"))))
	gateway.requireSuccess(t, "wait")
	for command, expected := range map[string]string{
		"features HTTPS://T.example":                           `target https://t.example/ inlinks 4 external_inlinks 3 followed_external_inlinks 2 referring_domains 2 LINKS ANCHOR 2 Home 1 \u202eT`,
		"features https://t.example/ --consolidate":            `target https://t.example/ consolidated 2 other URLs inlinks 6 external_inlinks 5 followed_external_inlinks 4 referring_domains 4 LINKS ANCHOR 3 Home 1 \u202eT`,
		"features https://unknown.example/":                    `target https://unknown.example/ inlinks 0 external_inlinks 0 followed_external_inlinks 0 referring_domains 0`,
		"referrers www.t.example":                              `a.example 3 2 b.example 3 3`,
		"referrers unknown.example":                            ``,
		"top urls --limit 2":                                   `https://t.example/ 2 3 2 https://t.example/copy 1 1 1`,
		"top urls --state absent":                              `https://u.example/ 1 1 1`,
		"top urls --state gone --domain T.example":             `https://t.example/gone 1 1 1`,
		"top domains":                                          `t.example 2 6 2 u.example 1 1 0`,
		"top clusters":                                         `https://t.example/ 2 h https://t.example/`,
		"inlinks https://t.example/ --external --per-domain 1": `https://a.example/1 Home https://b.example/ \u202eT`,
		"inlinks https://t.example/ --source-domain b.example --follow-redirects": `https://b.example/ \u202eT https://b.example/ Home https://t.example/old`,
	} {
		require.Equal(t, expected, strings.Join(strings.Fields(gateway.requireSuccess(t, strings.Fields(command)...).stdout), " "), command)
	}
	for _, command := range []string{"top", "top pages", "top domains --state gone", "top urls --state live", "top urls --limit 10001", "referrers /path", "inlinks https://t.example/ --per-domain 0"} {
		gateway.runCommand(t, strings.Fields(command)...).requireExitCode(t, exitUsage)
	}

	first := decodeResult[api.ReferrersResponse](t, gateway.requireSuccess(t, "referrers", "t.example", "--json", "--limit", "1"))
	require.EqualValues(t, 2, first.ReferringDomains)
	require.GreaterOrEqual(t, first.Watermark, ingested.CommitTimestamp.Timestamp())
	require.Equal(t, "b.example\t3\t3\n", gateway.requireSuccess(t, "referrers", "t.example", "--cursor", first.NextCursor).stdout)
	filtered := decodeResult[api.InlinksResponse](t, gateway.requireSuccess(t, "inlinks", rankedURL, "--json", "--external", "--limit", "1"))
	gateway.runCommand(t, "inlinks", rankedURL, "--cursor", filtered.NextCursor).requireExitCode(t, exitUsage)

	directory := t.TempDir()
	gateway.requireSuccess(t, "export", "--output-dir", directory, "--files", "link_features, domains.jsonl")
	require.Equal(t, []string{api.FileDomains, api.FileLinkFeatures}, slices.Sorted(maps.Keys(readExportedFiles(t, directory))))
	for _, flags := range [][]string{{"--files", "features"}, {"--files", ""}, {"--files", "pages.parquet"}, {"--files", "clusters", "--domain", "t.example"}} {
		gateway.runCommand(t, append([]string{"export", "--output-dir", directory}, flags...)...).requireExitCode(t, exitUsage)
	}

	apiClient, err := api.NewClient(gateway.endpoint)
	require.NoError(t, err)
	defer apiClient.Close()
	lookup, err := apiClient.Lookup(t.Context(), api.LookupRequest{URLs: []string{rankedURL}, Views: []string{api.ViewCount, api.ViewInlinks, api.ViewFeatures}, Limit: 4, FollowRedirects: true}, api.ReadOptions{})
	require.NoError(t, err)
	result := lookup.Results[0]
	require.Equal(t, []int64{5, 5, 4}, []int64{*result.Count, result.Features.Inlinks, result.Features.ExternalInlinks})
	require.Equal(t, "https://b.example/\tHome\t\thttps://t.example/old\n", gateway.requireSuccess(t, "inlinks", rankedURL, "--follow-redirects", "--cursor", result.Inlinks.NextCursor).stdout)
}

func TestIndexKeepsItsRankingSettingThroughARestore(t *testing.T) {
	t.Parallel()
	startIndexWithoutRankingViews := func() testGateway {
		gateway := startGatewayFor(t, strings.Join(clustertest.Start(t, clustertest.Options{}).Coordinators(), ","), "--ranking-views=false")
		gateway.startWorker(t)
		return startGatewayFor(t, gateway.coordinators)
	}
	copyIndex := func(source, target testGateway) testGateway {
		source.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", rankedLines[0]))
		directory, _ := source.writeBackup(t)
		target.requireSuccess(t, "restore", "--input-dir", directory)
		target.indexLines(t, rankedLines...)
		target.requireSuccess(t, "verify")
		return target
	}
	disabled := copyIndex(startIndexWithoutRankingViews(), startIndex(t))
	require.Contains(t, disabled.runCommand(t, "features", rankedURL).requireExitCode(t, exitFailure).stderr, "--ranking-views=false")
	require.NotContains(t, disabled.requireSuccess(t, "domain", "t.example").stdout, "referring_domains")
	require.Len(t, decodeResult[exportResult](t, disabled.requireSuccess(t, "export", "--json", "--output-dir", t.TempDir())).RowCounts, 5)
	require.Empty(t, decodeResult[api.ScanResponse](t, disabled.requireSuccess(t, "scan", "xu", "--json")).Entries)

	enabled := copyIndex(startIndex(t), startIndexWithoutRankingViews())
	require.Equal(t, "a.example\t3\t2\nb.example\t3\t3\n", enabled.requireSuccess(t, "referrers", "t.example").stdout)
}

func TestUpgradedIndexSaysThatItsRankingViewsAreBeingFilled(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	source := testSystem{startGatewayFor(t, strings.Join(cluster.Coordinators(), ","), "--ranking-views=false"), cluster, cluster.NewClient()}
	source.startWorker(t)
	source.indexLines(t, rankedLines...)
	source.writeCells(t, func(transaction client.ReadWriter) {
		transaction.Set(client.Key{Table: linkindex.MetadataTable, Row: "schema_version", Column: "v"}, []byte("2"))
		transaction.Delete(client.Key{Table: linkindex.MetadataTable, Row: "ranking_views", Column: "v"})
	})
	directory, _ := source.writeBackup(t)
	target := startSystem(t, clustertest.Options{})
	target.requireSuccess(t, "restore", "--input-dir", directory)

	require.Regexp(t, `ranking +filling`, target.requireSuccess(t, "status").stdout)
	require.Contains(t, target.runCommand(t, "top", "urls", "--retry-timeout", "1ms").requireExitCode(t, exitFailure).stderr, "being filled")
	require.Contains(t, target.requireSuccess(t, "export", "--output-dir", t.TempDir()).stderr, "omits the ranking views")
	index, err := linkindex.Open(t.Context(), target.client)
	require.NoError(t, err)
	target.cluster.StartWorker(index.Observer())
	early := decodeResult[api.WaitResponse](t, target.requireSuccess(t, "wait", "--skip-ranking-views", "--json"))

	target.startWorker(t)
	target.requireSuccess(t, "wait")
	require.Equal(t, "a.example\t3\t2\nb.example\t3\t3\n", target.requireSuccess(t, "referrers", "t.example").stdout)
	require.Contains(t, target.runCommand(t, "top", "urls", "--snapshot", early.Token.String()).requireExitCode(t, exitFailure).stderr, "being filled at snapshot")
	target.requireSuccess(t, "verify")
}
