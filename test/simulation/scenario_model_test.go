package simulation

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/test/faults/operator"
	"github.com/cutwater/cutwater/test/reference"
)

const (
	modelSiteCount    = 4
	modelPagesPerSite = 12
)

// modelPage is a line of the input, or of pages.jsonl without its links.
type modelPage struct {
	URL         string    `json:"url"`
	FetchedAt   time.Time `json:"fetched_at"`
	LastSeenAt  time.Time `json:"last_seen_at,omitzero"`
	ContentHash string    `json:"content_hash,omitempty"`
	Links       []string  `json:"links,omitzero"`
	RedirectTo  string    `json:"redirect_to,omitempty"`
	Deleted     bool      `json:"deleted,omitempty"`
	NotModified bool      `json:"not_modified,omitempty"`
}

// pageModel is the expected content of the link index.
type pageModel struct {
	*scenario
	urls []string
	// versions has the latest version of each page, with its last not-modified record.
	versions map[string]modelPage
	// lastFetchTime increases with each change.
	lastFetchTime time.Time
}

func newPageModel(c *scenario) *pageModel {
	m := &pageModel{scenario: c, versions: map[string]modelPage{}, lastFetchTime: time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)}
	for siteIndex := range modelSiteCount {
		for pageIndex := range modelPagesPerSite {
			m.urls = append(m.urls, fmt.Sprintf("https://www.site%d.com/%d/%d", siteIndex, pageIndex%3, pageIndex))
		}
		for _, table := range []string{"pg", "ln", "rd", "hl"} {
			c.splitRows = append(c.splitRows, fmt.Sprintf("%s:com.site%d", table, siteIndex))
		}
	}
	return m
}

func (m *pageModel) allocateFetchTime() time.Time {
	m.lastFetchTime = m.lastFetchTime.Add(time.Second)
	return m.lastFetchTime
}

// drawVersions returns a new live version or redirect for each of urls.
func (m *pageModel) drawVersions(urls []string) (changes []modelPage) {
	for _, url := range urls {
		change := modelPage{URL: url, FetchedAt: m.allocateFetchTime()}
		otherURLs := slices.DeleteFunc(slices.Clone(m.urls), func(other string) bool { return other == url })
		if m.random.IntN(4) == 0 {
			change.RedirectTo = operator.Choose(m.random, otherURLs...)
		} else {
			change.ContentHash, change.Links = fmt.Sprint("hash", m.random.IntN(8)), drawSubset(m.random, otherURLs, 1+m.random.IntN(6))
		}
		changes = append(changes, change)
	}
	return changes
}

func (m *pageModel) drawURLs(count int) []string { return drawSubset(m.random, m.urls, count) }

func (m *pageModel) encodePages(pages []modelPage) []byte {
	var content bytes.Buffer
	for _, page := range pages {
		require.NoError(m.t, json.NewEncoder(&content).Encode(page))
	}
	return content.Bytes()
}

// ingestChanges returns once changes are committed. It adds their versions, and not their not-modified records, to the model.
func (m *pageModel) ingestChanges(changes ...modelPage) {
	m.requireProgress("ingest", func(ctx context.Context) error {
		response, err := m.crawl.Gateway.Ingest(ctx, bytes.NewReader(m.encodePages(changes)))
		if err == nil {
			m.requireEqual("rejections of an ingest", 0, len(response.Rejections))
		}
		return err
	})
	for _, change := range changes {
		if !change.NotModified {
			m.versions[change.URL] = change
		}
	}
}

// ingestGradually ingests changes in small requests, over a few seconds.
func (m *pageModel) ingestGradually(changes []modelPage) {
	for batch := range slices.Chunk(changes, 3) {
		m.ingestChanges(batch...)
		time.Sleep(drawSeconds(m.random, 0, operator.Choose(m.random, 0.01, 0.6)))
	}
}

func (m *pageModel) ingestAllPages() {
	m.ingestChanges(m.drawVersions(m.urls)...)
	m.waitForIndex()
}

func (m *pageModel) waitForIndex() { m.retryCommand("wait") }

// exportViews returns the directory of an export at a new snapshot, and its pages.
func (m *pageModel) exportViews() (exportDirectory string, pages map[string]modelPage) {
	exportDirectory, pages = filepath.Join(m.directory, "export"), map[string]modelPage{}
	m.retryCommand("export", "--output-dir", exportDirectory)
	content, err := os.ReadFile(filepath.Join(exportDirectory, api.FilePages))
	require.NoError(m.t, err)
	for line := range bytes.Lines(content) {
		var page struct {
			modelPage
			Links json.RawMessage `json:"links"`
		}
		require.NoError(m.t, json.Unmarshal(line, &page))
		pages[page.URL] = page.modelPage
	}
	return exportDirectory, pages
}

// compareExport requires that the first stage's files equal what test/reference computes from
// versions, and then that all files of an export after a wait do.
func (m *pageModel) compareExport(exportDirectory string, versions map[string]modelPage) {
	var index reference.Index
	require.NoError(m.t, index.AddChanges(bytes.NewReader(m.encodePages(slices.Collect(maps.Values(versions))))))
	comparison, err := index.CompareExport(exportDirectory)
	require.NoError(m.t, err)
	m.requireEqual("differences between the export and the model", "", comparison.FormatDifferences())
	m.waitForIndex()
	exportDirectory, _ = m.exportViews()
	comparison, err = index.CompareSettledExport(exportDirectory)
	require.NoError(m.t, err)
	m.requireEqual("differences between the export after a wait and the model", "", comparison.FormatDifferences())
}

// compareViews does not wait for the index.
func (m *pageModel) compareViews() {
	exportDirectory, _ := m.exportViews()
	m.compareExport(exportDirectory, m.versions)
}
