package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
)

// rankingCopy has the rows of the ranking views and the links, by event type and key.
type rankingCopy map[string]map[string]any

func getRowKey(eventType string, row map[string]any) string {
	return fmt.Sprintln(eventType, row["target"], row["source"], row["source_domain"], row["target_domain"], row["domain"])
}

func decodeRow(t *testing.T, line string) (row map[string]any) {
	require.NoError(t, json.Unmarshal([]byte(line), &row))
	return row
}

func (g testGateway) exportRankingCopy(t *testing.T) rankingCopy {
	rows, linesByFile := rankingCopy{}, g.exportViews(t)
	for fileName, eventType := range map[string]string{
		api.FileLinkFeatures: api.EventFeatures, api.FileDomainLinks: api.EventDomainLink, api.FileDomains: api.EventReferringDomains, api.FileInlinks: api.EventLinkAdded,
	} {
		for _, line := range linesByFile[fileName] {
			row := decodeRow(t, line)
			if fileName == api.FileDomains {
				row = map[string]any{"domain": row["domain"], "referring_domains": row["referring_domains"]}
			}
			if row["referring_domains"] != 0.0 {
				rows[getRowKey(eventType, row)] = row
			}
		}
	}
	return rows
}

func (c rankingCopy) applyEvent(t *testing.T, eventType string, row map[string]any) {
	key := getRowKey(eventType, row)
	switch eventType {
	case api.EventBegin, api.EventCheckpoint:
		return
	case api.EventLinkChanged, api.EventLinkRemoved:
		key = getRowKey(api.EventLinkAdded, row)
		require.Equal(t, []any{c[key]["anchor"], c[key]["rel"]}, []any{row["old_anchor"], row["old_rel"]}, key)
		delete(row, "old_anchor")
		delete(row, "old_rel")
	default:
		require.NotEqual(t, c[key], row, "the event changes nothing")
	}
	if c[key] = row; eventType == api.EventLinkRemoved || row["referring_domains"] == 0.0 || row["links"] == 0.0 {
		delete(c, key)
	}
}

func TestFeedKeepsACopyOfTheRankingViewsAndHasOldLinks(t *testing.T) {
	t.Parallel()
	gateway := startIndex(t)
	indexChanges := func(start string, lines ...string) string {
		gateway.indexLines(t, append(lines, runCommand(t, "generate", "--seed", "5", "--start", start, "--changes", "300").stdout)...)
		return gateway.getSnapshot(t)
	}
	since := indexChanges("0", formatDatedLine("https://a.example/", 1, `"links":["https://lost.example/",{"url":"https://b.example/","anchor":"old\n","rel":["ugc"]},"https://c.example/"]`))
	rows, countByType := gateway.exportRankingCopy(t), map[string]int{}
	until := indexChanges("300", formatDatedLine("https://a.example/", 2, `"links":["https://b.example/","https://c.example/"]`), formatDatedLine("https://c.example/", 2, `"links":[]`))
	for _, partition := range []string{"1/2", "2/2"} {
		result := gateway.requireSuccess(t, "watch", "--json", "--since", since, "--until", until, "--partition", partition, "--views", "inlinks,link_features,domain_links,referring_domains")
		for line := range strings.Lines(result.stdout) {
			row := decodeRow(t, line)
			eventType := fmt.Sprint(row["type"])
			delete(row, "type")
			rows.applyEvent(t, eventType, row)
			countByType[eventType]++
		}
	}
	require.Len(t, countByType, 8)
	require.Equal(t, gateway.exportRankingCopy(t), rows)

	text := gateway.requireSuccess(t, "watch", "--since", since, "--until", until, "--domain", "lost.example", "--views", "link_features,domain_links,referring_domains").stdout
	require.Equal(t, "features\thttps://lost.example/\texternal_inlinks 0\tfollowed_external_inlinks 0\treferring_domains 0\n"+
		"domain_link\ta.example\tlost.example\tlinks 0\tfollowed_links 0\nreferring_domains\tlost.example\treferring_domains 0\ncheckpoint\t"+until+"\n", text)
	gateway.runCommand(t, "watch", "--url-prefix", "https://b.example/", "--views", "domain_links").requireExitCode(t, exitUsage)
}

func TestFeedRefusesRankingViewsThatAreOff(t *testing.T) {
	t.Parallel()
	gateway := startGatewayFor(t, strings.Join(clustertest.Start(t, clustertest.Options{StoreCount: 1}).Coordinators(), ","), "--ranking-views=false")
	result := gateway.runCommand(t, "watch", "--views", "link_features")
	require.NotEqual(t, exitSuccess, result.exitCode)
	require.Contains(t, result.stderr, "the ranking views were off")
}
