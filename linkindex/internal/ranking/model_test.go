package ranking

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// drawSkewed returns a number below bound, and mostly a small one.
func drawSkewed(random *rand.Rand, bound int) int { return random.IntN(1 + random.IntN(bound)) }

func drawTarget(random *rand.Rand) string {
	return fmt.Sprintf("https://www.target%d.com/%d", drawSkewed(random, 3), drawSkewed(random, 1+drawSkewed(random, 40)))
}

func drawLink(random *rand.Rand) link {
	drawn := link{target: drawTarget(random), sourceDomain: fmt.Sprintf("source%d.org", random.IntN(2)*random.IntN(200)), isFollowed: random.IntN(3) > 0}
	if number := drawSkewed(random, 90); number > 0 {
		drawn.anchor = fmt.Sprint("anchor ", number)
	}
	return drawn
}

func (f *fixture) requireDomainViews(limit int) {
	f.t.Helper()
	referrers := map[string]map[string]DomainLink{}
	for current, count := range f.linkCounts {
		targetDomain := f.getDomain(current.target)
		if referrers[targetDomain] == nil {
			referrers[targetDomain] = map[string]DomainLink{}
		}
		pair := referrers[targetDomain][current.sourceDomain]
		if pair.SourceDomain, pair.TargetDomain, pair.Links = current.sourceDomain, targetDomain, pair.Links+count; current.isFollowed {
			pair.FollowedLinks += count
		}
		referrers[targetDomain][current.sourceDomain] = pair
	}
	expectedDomains := []RankedItem{}
	for targetDomain, pairs := range referrers {
		var expected []DomainLink
		for _, sourceDomain := range slices.Sorted(maps.Keys(pairs)) {
			expected = append(expected, pairs[sourceDomain])
		}
		first, err := ListReferrers(f.t.Context(), f.takeSnapshot(), targetDomain, "", limit)
		require.NoError(f.t, err)
		rest, err := ListReferrers(f.t.Context(), f.takeSnapshot(), targetDomain, first[len(first)-1].SourceDomain, 0)
		require.NoError(f.t, err)
		require.Equal(f.t, expected, append(first, rest...))
		expectedDomains = append(expectedDomains, RankedItem{targetDomain, int64(len(pairs))})
	}
	slices.SortFunc(expectedDomains, compareRankedItems)
	ranked, err := ListTopDomains(f.t.Context(), f.takeSnapshot(), limit)
	require.NoError(f.t, err)
	actualDomains := []RankedItem{}
	for _, current := range ranked {
		actualDomains = append(actualDomains, RankedItem{current.Domain, current.ReferringDomains})
	}
	require.Equal(f.t, expectedDomains[:min(len(expectedDomains), limit)], actualDomains)
}

func TestViewsEqualTheModelWhileLinksGrowAndVanish(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const growingStepCount, stepLinkCount = 10, 400
		random := rand.New(rand.NewPCG(1, 2))
		var links []link
		for step := 0; step == 0 || len(links) > 0; step++ {
			transaction := f.beginTransaction()
			updates := NewUpdates(transaction)
			for range stepLinkCount {
				if isRare := random.IntN(6) == 0; isRare != (step < growingStepCount) && step < 2*growingStepCount {
					links = append(links, drawLink(random))
					f.addLinks(updates, 1, links[len(links)-1])
				} else if index := random.IntN(max(len(links), 1)); len(links) > 0 {
					f.addLinks(updates, -1, links[index])
					links = slices.Delete(links, index, index+1)
				}
			}
			for range 8 {
				url, state := drawTarget(random), PageState(random.IntN(3))
				updates.MovePage(url, f.getDomain(url), f.pageStates[url], state)
				f.pageStates[url] = state
			}
			updates.Flush()
			f.commitTransaction(transaction)
			if f.requireConsistentTables(); step%3 == 1 && len(links) > 0 {
				continue
			}
			f.applyAllUpdates(random.Int64N(2) * maxRunBytes)
			f.requireTopURLs(URLSelection{}, 1000)
			f.requireTopURLs(URLSelection{Domain: "target1.com"}, 1+random.IntN(12))
			f.requireTopURLs(URLSelection{States: []PageState{PageAbsent}}, 1+random.IntN(12))
			f.requireTopURLs(URLSelection{Domain: "target0.com", States: []PageState{PageGone}}, 1+random.IntN(4))
			f.requireDomainViews(1 + random.IntN(4))
		}
		f.requireConsistentTables()
	})
}

func TestTopOrdersTheScoresOfOneTier(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		// The greatest score has the last name, beyond the first page of the scan.
		const targetCount = 12
		require.Equal(t, buildPosition(absentURLList, minInexactTier), buildPosition(absentURLList, minInexactTier+1))
		var links []link
		for target := range targetCount {
			for source := range minInexactTier + target/(targetCount-1) {
				links = append(links, link{target: fmt.Sprintf("https://target.com/%02d", target), sourceDomain: fmt.Sprintf("source%d.org", source)})
			}
		}
		f.queueLinks(f.beginTransaction(), 1, links...)
		f.applyAllUpdates(maxRunBytes)
		f.requireTopURLs(URLSelection{}, 1)
		f.requireTopURLs(URLSelection{Domain: "target.com"}, 2)
	})
}

func TestTopClustersFollowTheirSizes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		random, hashes := rand.New(rand.NewPCG(3, 4)), make([]string, 30)
		for range 40 {
			transaction := f.beginTransaction()
			updates := NewUpdates(transaction)
			for _, page := range random.Perm(len(hashes))[:5] {
				newHash := []string{"", "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k\x00", "l"}[drawSkewed(random, 13)]
				(&schema.ClusterWriter{Transaction: transaction}).MoveMember(fmt.Sprint("https://example.com/", page), hashes[page], newHash)
				updates.MoveClusterMember(hashes[page], newHash)
				hashes[page] = newHash
			}
			updates.Flush()
			if f.commitTransaction(transaction); random.IntN(3) == 0 {
				continue
			}
			f.applyAllUpdates(0)
			var expected []RankedItem
			for cluster, err := range schema.DecodeRows(f.takeSnapshot().ScanCounters(t.Context(), client.Range{Table: schema.ClusterSizeTable}), schema.DecodeSizeCounter) {
				require.NoError(t, err)
				expected = append(expected, RankedItem{cluster.ContentHash, cluster.Size})
			}
			slices.SortFunc(expected, compareRankedItems)
			for _, limit := range []int{1 + random.IntN(len(expected)), 100} {
				actual, err := ListTopClusters(t.Context(), f.takeSnapshot(), limit)
				require.NoError(t, err)
				require.Equal(t, expected[:min(len(expected), limit)], actual)
			}
			f.requireConsistentTables()
		}
	})
}

func TestTiersAscendWithScoresWithoutAGap(t *testing.T) {
	previous := uint16(0)
	for score := int64(1); score > 0; score += 1 + score>>8 {
		tier := getTier(buildPosition(domainList, score))
		require.True(t, tier == previous+1 || (tier == previous && tier >= minInexactTier), "score %d", score)
		previous = tier
	}
}
