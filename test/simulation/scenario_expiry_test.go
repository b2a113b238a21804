package simulation

import (
	"slices"
	"strings"
	"time"
)

// prepareExpiry runs expire while some of its candidates are fetched again, or seen.
func prepareExpiry(c *scenario) (runRound func()) {
	m := c.pages
	m.ingestAllPages()
	return func() {
		cutoff := m.allocateFetchTime()
		urls := m.drawURLs(len(m.urls))
		earlierChanges, concurrentChanges := drawRecrawl(m, urls[:24]), drawRecrawl(m, urls[24:24+c.random.IntN(2)*12])
		m.ingestChanges(earlierChanges...)
		applyNotModifiedRecords(m, earlierChanges)
		m.waitForIndex()
		isStale := map[string]bool{}
		for url, page := range m.versions {
			isStale[url] = !page.Deleted && page.FetchedAt.Before(cutoff) && page.LastSeenAt.Before(cutoff)
		}

		var listedURLs []string
		runConcurrently(
			func() {
				listedURLs = strings.Fields(c.requireCommand("expire", "--not-seen-since", cutoff.Format(time.RFC3339)))
			},
			func() { m.ingestGradually(concurrentChanges) })

		var expectedURLs []string
		for _, url := range m.urls {
			// Either order of a concurrent change and the expiry is right, and the list tells which it was.
			isConcurrent := slices.ContainsFunc(concurrentChanges, func(change modelPage) bool { return change.URL == url })
			if !isStale[url] || (isConcurrent && !slices.Contains(listedURLs, url)) {
				continue
			}
			expectedURLs = append(expectedURLs, url)
			if page := m.versions[url]; page.FetchedAt.Before(cutoff) {
				m.versions[url] = modelPage{URL: url, FetchedAt: page.FetchedAt.Add(time.Microsecond), Deleted: true}
			}
		}
		c.requireEqual("URLs that expire lists", slices.Sorted(slices.Values(expectedURLs)), slices.Sorted(slices.Values(listedURLs)))
		if applyNotModifiedRecords(m, concurrentChanges); len(concurrentChanges) > 0 {
			m.waitForIndex()
		}
		m.compareViews()
	}
}

// drawRecrawl returns a new version or a not-modified record for each of urls.
func drawRecrawl(m *pageModel, urls []string) []modelPage {
	changes := m.drawVersions(urls)
	for index, change := range changes {
		if m.random.IntN(3) == 0 {
			changes[index] = modelPage{URL: change.URL, FetchedAt: change.FetchedAt, NotModified: true}
		}
	}
	return changes
}

func applyNotModifiedRecords(m *pageModel, changes []modelPage) {
	for _, change := range changes {
		if page := m.versions[change.URL]; change.NotModified && !page.Deleted {
			page.LastSeenAt = change.FetchedAt
			m.versions[change.URL] = page
		}
	}
}
