package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/api"
)

// exportedPage has the fields that pages.jsonl, pages.parquet and the command page share.
type exportedPage struct {
	URL                  string         `json:"url" parquet:"url"`
	FetchedAt            time.Time      `json:"fetched_at" parquet:"fetched_at,timestamp(microsecond)"`
	LastSeenAt           *time.Time     `json:"last_seen_at" parquet:"last_seen_at,optional,timestamp(microsecond)"`
	Deleted              bool           `json:"deleted" parquet:"deleted"`
	DeletionReason       string         `json:"deletion_reason" parquet:"deletion_reason,optional"`
	Revision             int64          `json:"revision" parquet:"revision"`
	RedirectTo           string         `json:"redirect_to" parquet:"redirect_to,optional"`
	ContentHash          string         `json:"content_hash" parquet:"content_hash,optional"`
	Truncated            bool           `json:"truncated" parquet:"truncated"`
	DeclaredCanonicalURL string         `json:"declared_canonical_url" parquet:"declared_canonical_url,optional"`
	Noindex              bool           `json:"noindex" parquet:"noindex"`
	Metadata             string         `json:"metadata" parquet:"metadata,optional"`
	Links                []exportedLink `json:"links" parquet:"links,list"`
}

type exportedLink struct {
	URL    string   `json:"url" parquet:"url"`
	Anchor string   `json:"anchor" parquet:"anchor"`
	Rel    []string `json:"rel" parquet:"rel,list"`
}

// formatPages returns sorted lines in which an empty list equals an absent one.
func formatPages(t *testing.T, pages []exportedPage) (lines []string) {
	for _, page := range pages {
		encoded, err := json.Marshal(page)
		require.NoError(t, err)
		lines = append(lines, strings.ReplaceAll(string(encoded), ":[]", ":null"))
	}
	slices.Sort(lines)
	return lines
}

func TestExportsHaveEveryFieldOfPagesOfEverySize(t *testing.T) {
	t.Parallel()
	fetchedAt := time.Date(2020, 1, 2, 3, 4, 5, 6000, time.UTC)
	changes := []*crawl.Change{
		{URL: "https://a.example/deleted", Kind: crawl.KindDeleted},
		{URL: "https://a.example/pdf", Kind: crawl.KindDeleted, DeletionReason: crawl.DeletionNonHTML, Revision: 7},
		{URL: "https://a.example/redirect", Kind: crawl.KindRedirect, RedirectTo: "https://b.example/" + strings.Repeat("r", 200)},
	}
	for _, linkCount := range []int{0, 1, 40, 3000} {
		page := &crawl.Change{URL: fmt.Sprintf("https://a.example/%d", linkCount), Kind: crawl.KindLive, ContentHash: "hash", Truncated: true, Noindex: true,
			DeclaredCanonicalURL: "https://a.example/canonical", Metadata: strings.Repeat("m\"é", min(linkCount, 500))}
		for index := range linkCount {
			page.Links = append(page.Links, crawl.Link{URL: fmt.Sprintf("https://site%04d.example/?q=\\", index), Anchor: fmt.Sprintf("«\x01%d»", index), Rel: crawl.Rel(index % 4)})
		}
		changes = append(changes, page)
	}
	gateway := startIndex(t)
	var versions, notModifiedRecords []string
	for _, change := range changes {
		change.FetchedAt = fetchedAt
		versions = append(versions, string(jsonl.AppendLine(nil, change)))
		if change.Kind != crawl.KindDeleted {
			notModifiedRecords = append(notModifiedRecords, string(jsonl.AppendLine(nil, &crawl.Change{URL: change.URL, Kind: crawl.KindNotModified, FetchedAt: fetchedAt.Add(time.Hour)})))
		}
	}
	gateway.indexLines(t, versions...)
	gateway.indexLines(t, notModifiedRecords...)

	var expectedPages, linePages []exportedPage
	var expectedInlinks []string
	for _, change := range changes {
		page := decodeResult[exportedPage](t, gateway.requireSuccess(t, "page", change.URL, "--json"))
		page.Deleted = change.Kind == crawl.KindDeleted
		require.Equal(t, change.GetDeletionReasonName(), page.DeletionReason)
		require.Equal(t, change.Revision, page.Revision)
		require.Len(t, page.Links, len(change.Links))
		require.Equal(t, page.Deleted, page.LastSeenAt == nil, change.URL)
		expectedPages = append(expectedPages, page)
		for _, link := range page.Links {
			expectedInlinks = append(expectedInlinks, fmt.Sprint(page.URL, link))
		}
	}
	directory := t.TempDir()
	for _, format := range []string{"jsonl", "parquet"} {
		gateway.requireSuccess(t, "export", "--output-dir", directory, "--format", format)
	}
	linePages = readExportLines[exportedPage](t, filepath.Join(directory, api.FilePages))
	parquetPages, err := parquet.ReadFile[exportedPage](filepath.Join(directory, "pages.parquet"))
	require.NoError(t, err)
	require.Equal(t, formatPages(t, expectedPages), formatPages(t, linePages))
	require.Equal(t, formatPages(t, expectedPages), formatPages(t, parquetPages))

	type inlink struct {
		Target string   `json:"target" parquet:"target"`
		Source string   `json:"source" parquet:"source"`
		Anchor string   `json:"anchor" parquet:"anchor"`
		Rel    []string `json:"rel" parquet:"rel,list"`
	}
	parquetInlinks, err := parquet.ReadFile[inlink](filepath.Join(directory, "inlinks.parquet"))
	require.NoError(t, err)
	slices.Sort(expectedInlinks)
	for _, inlinks := range [][]inlink{parquetInlinks, readExportLines[inlink](t, filepath.Join(directory, api.FileInlinks))} {
		var actual []string
		for _, link := range inlinks {
			actual = append(actual, fmt.Sprint(link.Source, exportedLink{link.Target, link.Anchor, link.Rel}))
		}
		slices.Sort(actual)
		require.Equal(t, expectedInlinks, actual)
	}
}

func readExportLines[Row any](t *testing.T, path string) (rows []Row) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		var row Row
		require.NoError(t, json.Unmarshal([]byte(line), &row))
		rows = append(rows, row)
	}
	return rows
}

// The page has the most links, with anchors and URLs that have the longest escapes.
func TestLongestExportedLineCanBeIngested(t *testing.T) {
	t.Parallel()
	page := &crawl.Change{URL: "http://a.b/", Kind: crawl.KindLive, FetchedAt: time.Unix(1, 0), Metadata: strings.Repeat("\x01", crawl.MaxMetadataBytes)}
	anchor := strings.Repeat("\x01", crawl.MaxAnchorBytes)
	for index := range crawl.MaxLinksPerPage {
		target := fmt.Sprintf("http://a.b/?%05d", index)
		target += strings.Repeat(`\`, crawl.MaxLinkBytesPerPage/crawl.MaxLinksPerPage-len(page.URL)-len(anchor)-len(target))
		page.Links = append(page.Links, crawl.Link{URL: target, Anchor: anchor, Rel: crawl.RelNofollow | crawl.RelSponsored | crawl.RelUGC})
	}
	line := jsonl.AppendLine(nil, page)
	require.Greater(t, len(line), 50<<20)
	path, gateway := writeInputFile(t, api.FilePages, string(line)), startGateway(t)
	for _, priority := range []string{"bulk", "live"} {
		summary := decodeResult[map[string]any](t, gateway.requireSuccess(t, "ingest", path, "--priority", priority, "--json"))
		require.EqualValues(t, 0, summary["rejected"], priority)
	}
}
