package ranking

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// checkBatchSize bounds the keys whose rows FindDefects holds at once.
const checkBatchSize = 1024

// FindDefects checks what no sum can show, for keys that Audit.AddEntry has selected. It returns:
//
//   - each summary whose overflow rows repeat one of its members, or outrank one of its anchors;
//   - each ranked size that is not that of its cluster, unless an update of it is queued;
//   - each cell of updates that was committed at or below processed, the observer's watermark;
//   - each cell of corrections. Until it is applied, earlier updates can spread the damage.
func FindDefects(ctx context.Context, snapshot *client.Snapshot, domains *domain.Resolver, keys []client.Key, processed client.Timestamp) (defects []client.Key, _ error) {
	staleClusters := clusterFilter{isRankable: map[string]bool{}, rankedSizes: map[string]int64{}}
	for chunk := range slices.Chunk(keys, checkBatchSize) {
		rebuild, updateKeys := newRebuild(snapshot, domains, chunk)
		updateCells, err := snapshot.BatchGetPrefixes(ctx, updateKeys, 1)
		if err == nil {
			err = rebuild.computeWrites(ctx)
		}
		// The scan reports a malformed row itself.
		if err != nil && !schema.IsMalformedRow(err) {
			return nil, err
		}
		for _, cell := range updateCells {
			if cell.Timestamp <= processed || hasCorrections(cell.Value) {
				defects = append(defects, cell.Key)
			}
		}
		for _, write := range rebuild.writes {
			switch write.table {
			case TargetTable, PairTable:
				defects = append(defects, buildKey(write.table, write.row))
			case clusterTable:
				staleClusters.isRankable[write.row] = write.exists
			}
		}
	}
	err := staleClusters.removeQueued(ctx, snapshot)
	for contentHash := range staleClusters.isRankable {
		defects = append(defects, buildKey(clusterTable, contentHash))
	}
	return defects, err
}

// hasCorrections reports whether a cell of updates that starts with prefix has corrections other than of KindPageState.
func hasCorrections(prefix []byte) bool {
	return len(prefix) > 0 && Kind(prefix[0]) <= kindRankedURLs && Kind(prefix[0]) != KindPageState
}

// newRebuild returns a batch that changes no amount, and those of keys that are cells of updates.
func newRebuild(reader client.Reader, domains *domain.Resolver, keys []client.Key) (rebuild *batch, updateKeys []client.Key) {
	rebuild = newBatch(reader, domains)
	for _, key := range keys {
		switch key.Table {
		case updateTable:
			updateKeys = append(updateKeys, key)
		case TargetTable:
			url, _ := schema.DecodeURLKey(key.Row)
			rebuild.getTargetChange(url).isRebuild = true
		case PairTable:
			targetDomain, sourceDomain, _ := splitParts(key.Row)
			rebuild.getPairChange(targetDomain, sourceDomain).isRebuild = true
		case clusterTable:
			rebuild.addClusterChange(key.Row, true)
			rebuild.addClusterChange(key.Row, false)
		case schema.ClusterSizeTable:
			if cluster, err := schema.DecodeSizeCounter(client.Counter{Key: key}); err == nil {
				rebuild.addClusterChange(cluster.ContentHash, false)
			}
		}
	}
	return rebuild, updateKeys
}

// clusterFilter removes from isRankable the clusters that the updates which it receives will correct.
type clusterFilter struct {
	discardingSink
	// isRankable says of each cluster whether it has minRankedClusterSize members.
	isRankable  map[string]bool
	rankedSizes map[string]int64
}

func (f clusterFilter) addClusterChange(contentHash string, isRemoval bool) {
	if (isRemoval && f.rankedSizes[contentHash] != 0) || (!isRemoval && f.isRankable[contentHash]) {
		delete(f.isRankable, contentHash)
	}
}

func (f clusterFilter) removeQueued(ctx context.Context, reader client.Reader) error {
	if err := readRankedSizes(ctx, reader, slices.Collect(maps.Keys(f.isRankable)), f.rankedSizes); err != nil && !schema.IsMalformedRow(err) {
		return err
	}
	var isScanned [bucketCount]bool
	for contentHash := range f.isRankable {
		bucket := getBucket(contentHash)
		if isScanned[bucket] {
			continue
		}
		isScanned[bucket] = true
		for cell, err := range reader.Scan(ctx, getBucketRange(bucketRows[bucket])) {
			if err != nil {
				return err
			}
			// The scan reports a malformed cell itself.
			_ = decodeUpdates(cell, f)
		}
	}
	return nil
}

// CorrectDefects corrects results of FindDefects. snapshot is that of transaction.
func CorrectDefects(ctx context.Context, transaction client.ReadWriter, snapshot *client.Snapshot, domains *domain.Resolver, keys []client.Key) error {
	rebuild, updateKeys := newRebuild(snapshot, domains, keys)
	for _, key := range updateKeys {
		// Without its cursor, the next run scans the whole bucket.
		bucketRow, _, _ := strings.Cut(key.Row, bucketSeparator)
		transaction.Delete(buildKey(cursorTable, bucketRow))
	}
	transaction.Set(repairKey, nil)
	// That also ends the quarantine of a bucket that has met a malformed row.
	for _, row := range bucketRows {
		transaction.Notify(buildNotifiedKey(row))
	}
	err := rebuild.computeWrites(ctx)
	if err == nil {
		rebuild.writeTo(transaction)
	} else if schema.IsMalformedRow(err) {
		// The repair deletes that row, and finds keys again in its next iteration.
		return nil
	}
	return err
}

// Correction is the difference between the expected and the stored amount of a quantity.
type Correction struct {
	Quantity
	Amount int64
}

// CorrectQuantities queues corrections as updates, so that it does not conflict with the second stage.
// The views are right only after ApplyQueuedUpdates, and must then be verified again.
func CorrectQuantities(ctx context.Context, transaction client.ReadWriter, domains *domain.Resolver, corrections []Correction) error {
	if len(corrections) == 0 {
		return nil
	}
	transaction.Set(repairKey, nil)
	var indexRows []Quantity
	var pageStates []Correction
	updates := NewUpdates(transaction)
	for _, correction := range corrections {
		switch {
		case correction.Kind == kindIndexRow:
			indexRows = append(indexRows, correction.Quantity)
		case correction.Kind == kindQueuedCells:
			transaction.Add(buildKey(updateTable, correction.Key), correction.Amount)
		case correction.Kind == KindPageState:
			pageStates = append(pageStates, correction)
		case correction.Kind.hasTargetKey():
			updates.addAmount(getURLDomain(domains, correction.Key), correction.Quantity, correction.Amount)
		default:
			updates.addAmount(correction.Key, correction.Quantity, correction.Amount)
		}
	}
	// These come last, since hasCorrections cannot tell them from the updates of the first stage.
	for _, correction := range pageStates {
		updates.addAmount(getURLDomain(domains, correction.Key), correction.Quantity, correction.Amount)
	}
	updates.Flush()
	return correctIndexRows(ctx, transaction, domains, indexRows)
}

// QueueClusterResizes makes the second stage copy the sizes that transaction corrects. A run on an earlier
// snapshot may still commit the damaged ones, after the repair's last verification.
func QueueClusterResizes(transaction client.ReadWriter, contentHashes []string) {
	updates := NewUpdates(transaction)
	for _, contentHash := range contentHashes {
		updates.MoveClusterMember(contentHash, "")
		updates.MoveClusterMember("", contentHash)
	}
	updates.Flush()
}

// correctIndexRows writes each row as its owner now implies it. A concurrent change of the owner
// either leaves that as it is, or writes the row and so conflicts.
func correctIndexRows(ctx context.Context, transaction client.ReadWriter, domains *domain.Resolver, indexRows []Quantity) error {
	ownerKeys := make([]client.Key, len(indexRows))
	for index, row := range indexRows {
		ownerKeys[index] = getOwnerKey(row.Key, row.Subkey)
	}
	owners, err := transaction.BatchGet(ctx, ownerKeys)
	for index, owner := range owners {
		row, isExpected := indexRows[index], false
		if owner.Exists {
			audit := Audit{domains, discardingSink{}.addAmount, func(implied Quantity, _ int64) { isExpected = isExpected || implied == row }}
			audit.addCell(owner)
		}
		if isExpected {
			transaction.Set(buildKey(row.Key, row.Subkey), nil)
		} else {
			transaction.Delete(buildKey(row.Key, row.Subkey))
		}
	}
	return err
}

// getOwnerKey returns the only cell that can imply a row of rankTable or anchorOrderTable.
func getOwnerKey(table, row string) client.Key {
	name := row[min(len(row), positionBytes):]
	switch {
	case table == anchorOrderTable:
		targetRow, anchor, _, _ := decodeAnchorOrderRow(row)
		return buildKey(anchorTable, joinParts(targetRow, anchor))
	case strings.HasPrefix(row, string(domainList)):
		return buildKey(domainTable, name)
	case strings.HasPrefix(row, string(clusterList)):
		return buildKey(clusterTable, name)
	default:
		_, url, _ := strings.Cut(name, domainSeparator)
		return buildKey(TargetTable, schema.EncodeURLKey(url))
	}
}
