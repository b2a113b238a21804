package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	pageCount        = 1500
	domainCount      = 20
	contentHashCount = 200
	maxLinksPerPage  = 12
	maxPagesPerBatch = 8
)

var firstFetchTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

// pageChange is one line of JSON Lines input.
type pageChange struct {
	URL         string    `json:"url"`
	FetchedAt   time.Time `json:"fetched_at"`
	ContentHash string    `json:"content_hash,omitempty"`
	Links       []link    `json:"links,omitzero"`
	RedirectTo  string    `json:"redirect_to,omitempty"`
	Deleted     bool      `json:"deleted,omitempty"`
}

type link struct {
	URL    string   `json:"url"`
	Anchor string   `json:"anchor,omitempty"`
	Rel    []string `json:"rel,omitempty"`
}

// chooseURL favors low indexes, so that some pages and targets are hot while
// others are written only once, and would show a lost write at the end.
func chooseURL(random *rand.Rand) string {
	index := random.IntN(1 + random.IntN(1+random.IntN(pageCount)))
	return fmt.Sprintf("https://www.site%d.com/page/%d", index%domainCount, index)
}

// generateBatch returns changes whose fetch times are out of order by a few
// batches. No two changes of the ingest loops have the same fetch time.
func generateBatch(random *rand.Rand, batchIndex int) []byte {
	changes := make([]pageChange, 1+random.IntN(maxPagesPerBatch))
	for index := range changes {
		change := &changes[index]
		change.URL = chooseURL(random)
		uniqueOffset := time.Duration(batchIndex*maxPagesPerBatch+index) * time.Millisecond
		change.FetchedAt = firstFetchTime.Add(time.Duration(batchIndex/10+random.IntN(5))*time.Hour + uniqueOffset)
		switch random.IntN(12) {
		case 0:
			change.Deleted = true
		case 1:
			change.RedirectTo = chooseURL(random) + "/moved"
		default:
			change.ContentHash, change.Links = fmt.Sprintf("hash%d", random.IntN(contentHashCount)), []link{}
			for range random.IntN(maxLinksPerPage) {
				rel := [][]string{nil, nil, {"nofollow"}, {"ugc"}}[random.IntN(4)]
				change.Links = append(change.Links, link{URL: chooseURL(random), Anchor: fmt.Sprintf("anchor %d", random.IntN(3)), Rel: rel})
			}
		}
	}
	return encodeChanges(changes)
}

// generateProbe returns sourceCount new pages that link to a new target.
func generateProbe(probeIndex, sourceCount int) (target string, body []byte) {
	target = fmt.Sprintf("https://www.site%d.com/probe/%d", probeIndex%domainCount, probeIndex)
	changes := make([]pageChange, sourceCount)
	for index := range changes {
		source := fmt.Sprintf("https://www.site%d.com/probe/%d/source/%d", (probeIndex+7*index)%domainCount, probeIndex, index)
		changes[index] = pageChange{URL: source, FetchedAt: firstFetchTime, Links: []link{{URL: target}}}
	}
	return target, encodeChanges(changes)
}

func encodeChanges(changes []pageChange) []byte {
	var body bytes.Buffer
	for _, change := range changes {
		if err := json.NewEncoder(&body).Encode(change); err != nil {
			panic(err)
		}
	}
	return body.Bytes()
}
