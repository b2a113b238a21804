package ranking

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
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

// lockedTailReader fails each scan that reaches lockedRow, as if it waited for a lock there.
type lockedTailReader struct {
	*client.Snapshot
	lockedRow string
}

func (r lockedTailReader) Scan(ctx context.Context, rows client.Range) iter.Seq2[client.Cell, error] {
	if rows.End > r.lockedRow {
		return func(yield func(client.Cell, error) bool) { yield(client.Cell{}, context.DeadlineExceeded) }
	}
	return r.Snapshot.Scan(ctx, rows)
}

func TestRunOnOldCellsOfBacklogWaitsForNoLock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("old %d", 1)...)
		}
		time.Sleep(10 * time.Second)
		snapshot, row := f.takeSnapshot(), bucketRows[getBucket("target.com")]
		recentRow := row + formatQueuePosition(snapshot.Timestamp()-maxLockedAge)
		scan := bucketScan{cursor: client.Cell{Key: buildKey(cursorTable, row)}, recentRow: recentRow}
		scan.getQueuedCount = func() (int64, error) { return 0, context.DeadlineExceeded }
		require.NoError(t, scan.readCells(t.Context(), lockedTailReader{snapshot, recentRow}, new(atomic.Int64)))
		require.True(t, scan.isTruncated)
		require.Len(t, scan.cells, 1)

		// A run with a higher limit continues across recentRow.
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("recent %d", 1)...)
		require.False(t, f.applyFirstUpdates(maxRunBytes))
		require.EqualValues(t, 4, f.getTargetFeatures().ExternalInlinks)
	})
}

func (f *fixture) getTargetFeatures() Features {
	features, err := GetFeatures(f.t.Context(), f.takeSnapshot(), []string{targetURL})
	require.NoError(f.t, err)
	return features[0]
}

// queueOvertakingRemovals queues the additions of a slow transaction before the cursor, and then their
// removals and two more cells. It returns the target's link count after each of those four cells.
func (f *fixture) queueOvertakingRemovals() (linkCounts []int) {
	slow, early, late := f.beginTransaction(), buildAnchorLinks("a%02d", 5), buildAnchorLinks("b%02d", MaxAnchors+2)
	time.Sleep(10 * time.Second)
	f.queueLinks(f.beginTransaction(), 1, late...)
	f.applyAllUpdates(maxRunBytes)
	f.queueLinks(slow, 1, early...)
	f.queueLinks(f.beginTransaction(), -1, early...)
	// If the removals come first, the next anchor is behind five negative rows, and before a new one.
	transaction := f.beginTransaction()
	updates := NewUpdates(transaction)
	f.addLinks(updates, -1, late[0])
	f.addLinks(updates, 1, buildAnchorLinks("c%d", 1)...)
	updates.Flush()
	f.commitTransaction(transaction)
	f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("d%d", 1)...)
	return []int{len(late) + len(early), len(late), len(late), len(late) + 1}
}

func TestRemovalsNeverOvertakeTheirAdditions(t *testing.T) {
	for name, rewriteCursor := range map[string]func(fields []string) []string{
		"current cursor":        func(fields []string) []string { return fields },
		"unreadable snapshot":   func(fields []string) []string { return slices.Replace(fields, 1, 2, fmt.Sprint(math.MaxInt64)) },
		"cursor without marker": func(fields []string) []string { return fields[:3] },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				linkCounts, transaction := f.queueOvertakingRemovals(), f.beginTransaction()
				cursor, err := transaction.Get(t.Context(), buildKey(cursorTable, bucketRows[getBucket("target.com")]))
				require.NoError(t, err)
				transaction.Set(cursor.Key, []byte(strings.Join(rewriteCursor(strings.Fields(string(cursor.Value))), " ")))
				f.commitTransaction(transaction)
				for index, linkCount := range linkCounts {
					require.Equal(t, index < len(linkCounts)-1, f.applyFirstUpdates(0))
					require.EqualValues(t, linkCount, f.getTargetFeatures().ExternalInlinks, "after run %d", index)
				}
				f.requireTopURLs(URLSelection{}, 1)
				f.requireConsistentTables()
			})
		})
	}
}

// The runs of v0.4.0 may have left negative counts, and so may a damaged table.
func TestNegativeCountsVanishWithTheirAdditions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		early, late := buildAnchorLinks("a%02d", 5), buildAnchorLinks("b%02d", MaxAnchors+2)
		f.queueLinks(f.beginTransaction(), 1, late...)
		f.queueLinks(f.beginTransaction(), -1, early...)
		f.applyAllUpdates(0)
		require.EqualValues(t, len(late)-len(early), f.getTargetFeatures().ExternalInlinks)
		// The next anchor is behind five negative rows, and before a new one.
		f.queueLinks(f.beginTransaction(), -1, late[0])
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("c%d", 1)...)
		f.queueLinks(f.beginTransaction(), 1, early...)
		f.applyAllUpdates(0)
		f.requireTopURLs(URLSelection{}, 1)
		f.requireConsistentTables()
	})
}

func TestWatermarkAdvancesWhileBucketIsNeverEmpty(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("first %d", 1)...)
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("second %d", 1)...)
		through := f.takeSnapshot().Timestamp()
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("third %d", 1)...)
		// Each run applies one cell, and queues another.
		stage := f.Observer()
		stage.Upstream, stage.GetRoundInterval = nil, nil
		stage.Observe = func(ctx context.Context, transaction client.ReadWriter, rows []string) error {
			time.Sleep(time.Second)
			updates := NewUpdates(transaction)
			updates.AddLink("source.org", "target.com", []byte(targetURL), nil, 0, 1)
			updates.Flush()
			return f.ApplyUpdates(ctx, transaction, rows, 0)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var group errgroup.Group
		group.Go(func() error { return observer.Run(ctx, f.cluster, observer.Options{}, stage) })
		defer func() { cancel(); require.NoError(t, group.Wait()) }()
		watermark, err := observer.Wait(ctx, f.cluster, stage, through)
		require.NoError(t, err)
		require.GreaterOrEqual(t, f.getTargetFeatures().ExternalInlinks, int64(2))
		snapshot, err := f.cluster.NewSnapshotAt(ctx, watermark.Visible)
		require.NoError(t, err)
		remaining, err := schema.CollectRows(snapshot.Scan(ctx, getBucketRange(bucketRows[getBucket("target.com")])))
		require.NoError(t, err)
		require.NotEmpty(t, remaining)
		for _, cell := range remaining {
			require.Greater(t, cell.Timestamp, watermark.Processed)
		}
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
	*client.Snapshot
	requestedCount int
}

func (c *scanCounter) Scan(ctx context.Context, rows client.Range) iter.Seq2[client.Cell, error] {
	c.requestedCount += cmp.Or(rows.Limit, math.MaxInt32)
	return c.Snapshot.Scan(ctx, rows)
}

func TestRunFetchesLittleMoreOfABacklogThanItApplies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const appliedCount = 20
		f.queueLinks(f.beginTransaction(), 1, buildAnchorLinks("%0200d", 10_000)...)
		var remainingBytes atomic.Int64
		remainingBytes.Store(appliedCount * maxUpdateCellBytes)
		bucket, reader := bucketScan{cursor: client.Cell{Key: buildKey(cursorTable, bucketRows[getBucket("target.com")])}}, &scanCounter{Snapshot: f.takeSnapshot()}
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
