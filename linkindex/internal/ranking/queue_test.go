package ranking

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const targetURL = "https://target.com/"

func buildAnchorLinks(format string, linkCount int) (links []link) {
	for index := range linkCount {
		links = append(links, link{target: targetURL, sourceDomain: "source.org", anchor: fmt.Sprintf(format, index)})
	}
	return links
}

func TestRunFindsUpdatesThatCommitBeforeItsCursor(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		slow := f.beginTransaction()
		time.Sleep(10 * time.Second)
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("fast %d", 1)...)
		f.applyAllUpdates(maxRunBytes)
		f.queueLinks(slow, 1, buildAnchorLinks("slow %d", 1)...)
		f.applyAllUpdates(maxRunBytes)
		f.requireTopURLs(URLSelection{}, 1)
	})
}

func TestRemovalsMayOvertakeTheirAdditions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		slow, early, late := f.beginTransaction(), buildAnchorLinks("a%02d", 5), buildAnchorLinks("b%02d", MaxAnchors+2)
		time.Sleep(10 * time.Second)
		f.queueLinks(f.beginTransaction(), 1, late...)
		f.applyAllUpdates(maxRunBytes)
		f.queueLinks(slow, 1, early...)
		f.queueLinks(f.beginTransaction(), -1, early...)
		// The next anchor is then behind five negative rows, and before a new one.
		transaction := f.beginTransaction()
		updates := NewUpdates(transaction)
		f.addLinks(updates, -1, late[0])
		f.addLinks(updates, 1, buildAnchorLinks("c%d", 1)...)
		updates.Flush()
		f.commitTransaction(transaction)
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("d%d", 1)...)

		require.True(t, f.applyFirstUpdates(0))
		features, err := GetFeatures(t.Context(), f.takeSnapshot(), []string{targetURL})
		require.NoError(t, err)
		require.EqualValues(t, len(late)-len(early), features[0].ExternalInlinks)
		f.applyAllUpdates(0)
		f.requireTopURLs(URLSelection{}, 1)
		f.requireConsistentTables()
	})
}

func TestConcurrentRunsForOneBucketConflictWithoutACommonUpdate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var runs []*client.Transaction
		slow := f.beginTransaction()
		for _, transaction := range []*client.Transaction{f.beginTransaction(), slow} {
			updates := NewUpdates(transaction)
			updates.MoveClusterMember("", "hash")
			updates.Flush()
			f.commitTransaction(transaction)
			runs = append(runs, f.beginTransaction())
			_ = f.ApplyUpdates(t.Context(), runs[len(runs)-1], bucketRows[:], 0)
		}
		f.commitTransaction(runs[0])
		_, err := runs[1].Commit(t.Context())
		require.ErrorIs(t, err, client.ErrConflict)
	})
}

func TestCacheIsDroppedAfterAnAbortedRunAndAfterARunOfAnotherWorker(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		first, second := f.Views, New(f.cluster, f.metadata)
		for index, worker := range []*Views{first, first, second, first} {
			f.Views = worker
			if f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("%d", 2)...); index == 1 {
				require.NoError(t, f.applyBuckets(t.Context(), f.beginTransaction(), bucketRows[:]))
			}
			f.applyAllUpdates(maxRunBytes)
			f.requireTopURLs(URLSelection{}, 1)
		}
	})
}

func TestCorrectionAppliesToTheStoredCellAndNotToTheCachedOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("%02d", MaxAnchors+1)...)
		f.applyAllUpdates(maxRunBytes)
		transaction, lastAnchor := f.beginTransaction(), fmt.Sprint(MaxAnchors)
		damaged := encodeCount(buildKey(anchorTable, joinParts(schema.EncodeURLKey(targetURL), lastAnchor)), -1)
		transaction.Set(damaged.Key, damaged.Value)
		require.NoError(t, CorrectQuantities(t.Context(), transaction, f.metadata.GetDomains(), []Correction{{Quantity{KindAnchorLinks, targetURL, lastAnchor}, 2}}))
		f.commitTransaction(transaction)
		f.applyAllUpdates(maxRunBytes)
		f.requireConsistentTables()
	})
}

func TestRemovalsSetNoValue(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		links := buildAnchorLinks("%d", 2*MaxAnchors)
		f.queueLinks(f.beginTransaction(), 1, links...)
		f.applyAllUpdates(maxRunBytes)
		firstStage := f.beginTransaction()
		f.queueLinks(firstStage, -1, links[:3]...)
		secondStage := f.beginTransaction()
		require.NoError(t, f.applyBuckets(t.Context(), secondStage, bucketRows[:]))
		require.False(t, firstStage.HasSetValue() || secondStage.HasSetValue(), "a full disk would refuse the transaction")
		f.commitTransaction(secondStage)
		f.requireTopURLs(URLSelection{}, 1)
	})
}

func FuzzAudit(f *testing.F) {
	domains, err := domain.NewResolver([]byte("com\n"))
	require.NoError(f, err)
	pairRow, shortTarget := joinParts("target.com", "source.org"), new(arena).removeDomain(targetURL, "target.com")
	values := [][]byte{
		{2}, (&summary{[fieldCount]int64{1, 1, 1, 1, 1}, []member{{name: shortTarget, count: 2}}}).appendEncoded(nil),
		appendString(appendString(appendString([]byte{linkRecord}, targetURL), "source.org"), "anchor"),
	}
	for tableIndex := range Tables {
		for index, row := range []string{joinParts("com.target/s/", "anchor"), "com.target/s/", "00\x00", joinParts(pairRow, shortTarget), pairRow} {
			f.Add(uint8(tableIndex), row, values[index%len(values)])
		}
	}
	f.Fuzz(func(t *testing.T, tableIndex uint8, row string, value []byte) {
		table, quantityCount := Tables[int(tableIndex)%len(Tables)], 0
		countQuantity := func(quantity Quantity, _ int64) {
			quantityCount++
			require.True(t, !quantity.Kind.hasTargetKey() || strings.HasPrefix(quantity.Key, "http"))
		}
		if isValid, _ := (&Audit{domains, countQuantity, countQuantity}).addCell(client.Cell{Key: buildKey(table, row), Value: value, Exists: true}); !isValid {
			require.Zero(t, quantityCount)
		}
		require.Contains(t, Tables, getOwnerKey(table, row).Table)
	})
}

// scanCounter counts the cells that scans request.
type scanCounter struct {
	client.Reader
	requestedCount int
}

func (c *scanCounter) Scan(ctx context.Context, rows client.Range) iter.Seq2[client.Cell, error] {
	c.requestedCount += cmp.Or(rows.Limit, math.MaxInt32)
	return c.Reader.Scan(ctx, rows)
}

func TestRunFetchesLittleMoreOfABacklogThanItApplies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const appliedCount = 20
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("%0200d", 10_000)...)
		var remainingBytes atomic.Int64
		remainingBytes.Store(appliedCount * maxUpdateCellBytes)
		bucket, reader := bucketScan{cursor: client.Cell{Key: buildKey(cursorTable, bucketRows[getBucket("target.com")])}}, &scanCounter{Reader: f.takeSnapshot()}
		require.NoError(t, bucket.readCells(t.Context(), reader, &remainingBytes))
		require.True(t, bucket.isTruncated)
		require.InDelta(t, appliedCount, len(bucket.cells), 1)
		require.InDelta(t, appliedCount, reader.requestedCount, 2)

		require.True(t, f.applyFirstUpdates(appliedCount*maxUpdateCellBytes))
		f.pacer.recordRun(busyRunBytes, time.Second, false)
		require.Zero(t, f.getRoundInterval(), "a complete run for other buckets must not delay the backlog")
		time.Sleep(boundDuration)
		require.GreaterOrEqual(t, f.getRoundInterval(), busyRoundInterval)
	})
}
