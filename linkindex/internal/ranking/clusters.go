package ranking

import (
	"context"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// minRankedClusterSize keeps most clusters out of clusterTable and of their ranked list. So an
// update has no amount: it makes the second stage copy the size that the first stage has stored.
const minRankedClusterSize = 2

// clusterChange says in which directions the size of a cluster has changed.
type clusterChange struct{ hasGrown, hasShrunk bool }

func (b *batch) addClusterChange(contentHash string, isRemoval bool) {
	change := b.clusters[contentHash]
	b.clusters[contentHash] = clusterChange{hasGrown: change.hasGrown || !isRemoval, hasShrunk: change.hasShrunk || isRemoval}
}

// applyClusters reads one value for most changes: a cluster that has grown matters only if it now
// has minRankedClusterSize members, and one that has shrunk only if it is ranked.
func (b *batch) applyClusters(ctx context.Context, output *writeSet) error {
	grownHashes, shrunkHashes := make([]string, 0, len(b.clusters)), make([]string, 0, len(b.clusters))
	for contentHash, change := range b.clusters {
		if change.hasGrown {
			grownHashes = append(grownHashes, contentHash)
		}
		if change.hasShrunk {
			shrunkHashes = append(shrunkHashes, contentHash)
		}
	}
	oldSizes, newSizes := map[string]int64{}, map[string]int64{}
	if err := readRankedSizes(ctx, b.reader, shrunkHashes, oldSizes); err != nil {
		return err
	}
	for contentHash := range oldSizes {
		grownHashes, newSizes[contentHash] = append(grownHashes, contentHash), 0
	}
	sizes, err := schema.ReadClusterSizes(ctx, b.reader, grownHashes)
	if err != nil {
		return err
	}
	var unreadHashes []string
	for index, contentHash := range grownHashes {
		if sizes[index] < minRankedClusterSize {
			continue
		}
		if newSizes[contentHash] = sizes[index]; !b.clusters[contentHash].hasShrunk {
			unreadHashes = append(unreadHashes, contentHash)
		}
	}
	err = readRankedSizes(ctx, b.reader, unreadHashes, oldSizes)
	for contentHash, newSize := range newSizes {
		if newSize != oldSizes[contentHash] {
			output.addWrite(encodeCount(buildKey(clusterTable, contentHash), newSize), nil)
		}
		output.moveIndexRow(rankTable, buildClusterRankRow(contentHash, oldSizes[contentHash]), buildClusterRankRow(contentHash, newSize))
	}
	return err
}

func buildClusterRankRow(contentHash string, size int64) string {
	return buildRankRow(buildPosition(clusterList, size), contentHash)
}

// readRankedSizes adds to sizes those of contentHashes that are in clusterTable.
func readRankedSizes(ctx context.Context, reader client.Reader, contentHashes []string, sizes map[string]int64) error {
	cells, err := reader.BatchGet(ctx, buildKeys(clusterTable, contentHashes))
	for index := 0; index < len(cells) && err == nil; index++ {
		if cells[index].Exists {
			sizes[contentHashes[index]], err = decodeCount(cells[index])
		}
	}
	return err
}
