package revisit

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/crawl/input"
)

// modelFetch is a record of a simulated crawl.
type modelFetch struct {
	index             int
	path, body        string
	isNofollow        bool
	modificationCount int
	record            string
	isRevisit         bool
	// response is the record that has the body.
	response *modelFetch
	// dependsOnCompleteInput marks a 304 that does not identify the 200 that it confirms.
	dependsOnCompleteInput bool
}

func (f *modelFetch) formatDate() string {
	return fmt.Sprintf("2020-01-%02dT00:00:00Z", f.index+1)
}

func (f *modelFetch) formatDigestField() string {
	return "WARC-Payload-Digest: sha1:" + strings.Repeat(f.body, 32) + "\r\n"
}

func (f *modelFetch) formatExpectedOutcome() string {
	return fmt.Sprintf("live %s 01-%02d /%s%s", f.path, f.index+1, f.body, map[bool]string{true: " nofollow"}[f.isNofollow])
}

// listValidOutcomes allows an unresolved revisit only for a 304, which changes no page.
func (f *modelFetch) listValidOutcomes() []string {
	if strings.Contains(f.record, notModifiedField) {
		return []string{f.formatExpectedOutcome(), unresolved}
	}
	return []string{f.formatExpectedOutcome()}
}

// modelCrawler holds the conventions of a crawler and its server.
type modelCrawler struct {
	namesID, namesDate, deduplicatesAcrossURLs       bool
	notModifiedHasValidator, notModifiedHasDigest    bool
	hasConstantValidator, identicalRevisitHasNoNames bool
	validatorFormat                                  string
	// namedKind selects what a 304 names: the record with the body, the latest 200, the previous record or none.
	namedKind int
}

func generateCrawler(random *rand.Rand) modelCrawler {
	drawBool := func() bool { return random.IntN(2) == 0 }
	crawler := modelCrawler{
		drawBool(), drawBool(), drawBool(), drawBool(), drawBool(), drawBool(), drawBool(),
		[]string{"ETag: W/\"%d\"\r\n", "Last-Modified: Wed, 01 Jan 2020 00:00:%02d GMT\r\n"}[random.IntN(2)], random.IntN(4),
	}
	crawler.namesDate = crawler.namesDate || !crawler.namesID
	crawler.notModifiedHasDigest = crawler.notModifiedHasDigest || crawler.namedKind == 3 && !crawler.notModifiedHasValidator
	return crawler
}

func (c modelCrawler) formatReference(named *modelFetch) (fields string) {
	if named != nil && c.namesID {
		fields += formatIDReference(named.index)
	}
	if named != nil && c.namesDate {
		fields += "WARC-Refers-To-Target-URI: https://example.com" + named.path + "\r\nWARC-Refers-To-Date: " + named.formatDate() + "\r\n"
	}
	return fields
}

// generateFetches returns the history of two URLs that can have the same bodies and validators.
func (c modelCrawler) generateFetches(random *rand.Rand) (fetches []*modelFetch) {
	responseByPayload, latestFullByPath, previousByPath := map[string]*modelFetch{}, map[string]*modelFetch{}, map[string]*modelFetch{}
	for index := range 12 {
		fetch := &modelFetch{path: []string{"/a", "/b"}[random.IntN(2)]}
		latestFull := latestFullByPath[fetch.path]
		if latestFull != nil {
			*fetch = *latestFull
		}
		isNotModified := latestFull != nil && random.IntN(2) == 0
		if !isNotModified {
			fetch.body, fetch.isNofollow = []string{"A", "B"}[random.IntN(2)], random.IntN(2) == 0
			fetch.modificationCount += map[bool]int{false: 1}[c.hasConstantValidator]
			latestFullByPath[fetch.path] = fetch
		}
		fetch.index = index
		payloadKey := map[bool]string{false: fetch.path}[c.deduplicatesAcrossURLs] + fetch.body
		response, validator := responseByPayload[payloadKey], fmt.Sprintf(c.validatorFormat, fetch.modificationCount)
		fields := fmt.Sprintf("WARC-Record-ID: <urn:%d>\r\nWARC-Date: %s\r\nWARC-Target-URI: https://example.com%s\r\n", index, fetch.formatDate(), fetch.path)
		header := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n" + validator + map[bool]string{true: "X-Robots-Tag: nofollow\r\n"}[fetch.isNofollow] + "\r\n"
		switch {
		case isNotModified:
			fields += c.formatReference([]*modelFetch{fetch.response, latestFull, previousByPath[fetch.path], nil}[c.namedKind])
			fields += notModifiedField + map[bool]string{true: fetch.formatDigestField()}[c.notModifiedHasDigest]
			fetch.record = formatRevisit(fields, "HTTP/1.1 304\r\n"+map[bool]string{true: validator}[c.notModifiedHasValidator]+"\r\n")
			fetch.isRevisit, fetch.dependsOnCompleteInput = true, c.namedKind == 0
		case response != nil && random.IntN(4) > 0:
			fields += map[bool]string{false: c.formatReference(response)}[c.identicalRevisitHasNoNames]
			fetch.record, fetch.isRevisit = formatRevisit(fields+fetch.formatDigestField(), header), true
			fetch.response = response
		default:
			fetch.record, fetch.isRevisit = formatOriginal(fields+fetch.formatDigestField(), header+"<a href=/"+fetch.body+">"), false
			responseByPayload[payloadKey], fetch.response = fetch, fetch
		}
		previousByPath[fetch.path] = fetch
		fetches = append(fetches, fetch)
	}
	return fetches
}

func joinRecords(fetches []*modelFetch) (text string) {
	for _, fetch := range fetches {
		text += fetch.record
	}
	return text
}

// readPartitionOutcome returns the outcome of revisit if it is the only deferred one, as in a partition
// or after a checkpoint. content is the whole input.
func readPartitionOutcome(t *testing.T, revisit, content string) (outcome string) {
	t.Helper()
	resolver := NewResolver(input.Overrides{})
	defer resolver.Close()
	require.NoError(t, input.ReadRecords(t.Context(), strings.NewReader(revisit), input.Options{}, func(record input.Record) error {
		return resolver.AddRevisit(0, record)
	}))
	require.NoError(t, resolver.FindOriginals(t.Context(), strings.NewReader(content)))
	require.NoError(t, resolver.ReadRecords(t.Context(), nil, func(_ int, record input.Record) error {
		outcome = formatOutcome(record)
		return record.Err
	}))
	return outcome
}

// visitHistories calls check with seeded histories, each in a random order.
func visitHistories(check func(random *rand.Rand, fetches []*modelFetch)) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 150 {
		fetches := generateCrawler(random).generateFetches(random)
		random.Shuffle(len(fetches), func(a, b int) { fetches[a], fetches[b] = fetches[b], fetches[a] })
		check(random, fetches)
	}
}

func TestCompleteInputGivesTrueStateOfEachFetch(t *testing.T) {
	t.Parallel()
	visitHistories(func(_ *rand.Rand, fetches []*modelFetch) {
		text := joinRecords(fetches)
		outcomes, err := readOutcomes(t, text)
		require.NoError(t, err)
		for index, fetch := range fetches {
			require.Contains(t, fetch.listValidOutcomes(), outcomes[int64(index+1)], text)
		}
	})
}

func TestPartitionGivesTrueStateOfEachRevisit(t *testing.T) {
	t.Parallel()
	visitHistories(func(_ *rand.Rand, fetches []*modelFetch) {
		text := joinRecords(fetches)
		content := compressMembers(t, text)
		for _, fetch := range fetches {
			if fetch.isRevisit {
				require.Contains(t, fetch.listValidOutcomes(), readPartitionOutcome(t, fetch.record, content), text)
			}
		}
	})
}

func TestPartialInputGivesTrueStateOrUnresolvedRevisit(t *testing.T) {
	t.Parallel()
	visitHistories(func(random *rand.Rand, fetches []*modelFetch) {
		fetches = slices.DeleteFunc(fetches, func(*modelFetch) bool { return random.IntN(4) == 0 })
		text := joinRecords(fetches)
		outcomes, err := readOutcomes(t, text)
		require.NoError(t, err)
		for index, fetch := range fetches {
			if !fetch.dependsOnCompleteInput {
				require.Contains(t, []string{fetch.formatExpectedOutcome(), unresolved}, outcomes[int64(index+1)], text)
			}
		}
	})
}
