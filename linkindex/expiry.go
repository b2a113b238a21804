package linkindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/observer"
)

// deletionPollInterval is the delay between reads of a step's unindexed rows on a full disk.
const deletionPollInterval = 250 * time.Millisecond

// Expiry is one step of a scan for pages that were last fetched or seen before NotSeenSince.
type Expiry struct {
	NotSeenSince time.Time
	// AfterURL is the LastURL of the previous step, or empty.
	AfterURL string
	// PageLimit is the positive number of pages to scan. A step that conflicts, or is too large
	// for the free disk space, scans fewer.
	PageLimit int
	// IsDryRun deletes nothing.
	IsDryRun bool
	// Since, unless zero, makes ExpiredURLs include the pages of the step that an expiry has
	// deleted after that timestamp. A retry then lists those of an attempt whose result was lost.
	Since client.Timestamp
}

// ExpiryResult is the outcome of one step.
type ExpiryResult struct {
	// ScannedCount includes tombstones.
	ScannedCount int
	ExpiredURLs  []string
	// LastURL is empty at the end of the table.
	LastURL string
	// Timestamp is the snapshot of the scan.
	Timestamp client.Timestamp
	// VisibleTimestamp is a snapshot that reflects the step's deletions, including those of
	// earlier attempts. It is zero if there are none, and in a dry run.
	VisibleTimestamp client.Timestamp

	// deletions has the tombstones that an earlier attempt may have written.
	deletions []storedDeletion
}

// storedDeletion is a source version of crawl.KindDeleted.
type storedDeletion struct {
	url       string
	fetchedAt int64
	timestamp client.Timestamp
}

func (d storedDeletion) isExpiryOf(version []byte) bool {
	fetchedAt, err := decodeFetchTime(version)
	return err == nil && fetchedAt < d.fetchedAt && d.fetchedAt <= getNextMicrosecond(time.Unix(0, fetchedAt)).UnixNano() && crawl.Kind(version[1]&kindMask) != crawl.KindDeleted
}

// getNextMicrosecond returns the least time after fetchedAt that is still after it in Parquet
// and in tools that keep only microseconds.
func getNextMicrosecond(fetchedAt time.Time) time.Time {
	return fetchedAt.Truncate(time.Microsecond).Add(time.Microsecond)
}

// ExpirePages deletes the expired live pages and redirects of one step in a transaction,
// and returns once the views reflect that. It is safe to repeat. Each deletion is dated at the
// first whole microsecond after its page, so a later fetch revives the page and a replay does not.
// It fails with an *observer.BlockedError if a deleted page is quarantined.
func (x *Index) ExpirePages(ctx context.Context, expiry Expiry) (result ExpiryResult, err error) {
	if expiry.PageLimit <= 0 {
		return result, fmt.Errorf("expiry.PageLimit is %d, expected a positive number", expiry.PageLimit)
	}
	rows := client.Range{Table: pageTable, Column: sourceColumn, Limit: expiry.PageLimit}
	if expiry.AfterURL != "" {
		if err := validateURL(expiry.AfterURL); err != nil {
			return result, err
		}
		rows.Start = encodeURLKey(expiry.AfterURL) + "\x00"
	}
	var commitTimestamp client.Timestamp
	err = retryWhileTooOld(ctx, func() (err error) {
		for {
			isSinglePage := rows.Limit == 1
			commitTimestamp, err = x.cluster.Update(client.WithDiskReserve(ctx), func(transaction client.ReadWriter) (err error) {
				result, err = expiry.expireRange(ctx, transaction, rows)
				// A crawler can write some page of a long step during every attempt.
				rows.Limit = max(rows.Limit/2, 1)
				return err
			})
			if isSinglePage || !errors.Is(err, client.ErrTooLargeForDisk) {
				return err
			}
		}
	})
	if err != nil || expiry.IsDryRun {
		return result, err
	}
	var through client.Timestamp
	if len(result.ExpiredURLs) > 0 {
		through = commitTimestamp
	}
	deletedURLs := slices.Clone(result.ExpiredURLs)
	for _, deletion := range result.deletions {
		through, deletedURLs = max(through, deletion.timestamp), append(deletedURLs, deletion.url)
	}
	if expiry.Since != 0 {
		err = x.addEarlierExpiries(ctx, &result, expiry.Since)
	}
	if err == nil && through != 0 {
		result.VisibleTimestamp, err = x.waitUntilDeleted(ctx, deletedURLs, result.ExpiredURLs, through)
	}
	result.deletions = nil
	return result, err
}

// addEarlierExpiries lists those of result.deletions that were committed after since, and are
// dated just after the version that they replaced. If that version has been collected,
// the deletion is listed, since an expiry may have written it.
func (x *Index) addEarlierExpiries(ctx context.Context, result *ExpiryResult, since client.Timestamp) error {
	deletionsByCommit := map[client.Timestamp][]storedDeletion{}
	for _, deletion := range result.deletions {
		if deletion.timestamp > since {
			deletionsByCommit[deletion.timestamp] = append(deletionsByCommit[deletion.timestamp], deletion)
		}
	}
	for timestamp, deletions := range deletionsByCommit {
		keys := make([]client.Key, len(deletions))
		for index, deletion := range deletions {
			keys[index] = client.Key{Table: pageTable, Row: encodeURLKey(deletion.url), Column: sourceColumn}
		}
		var replaced []client.Cell
		snapshot, err := x.cluster.NewSnapshotAt(ctx, timestamp-1)
		if err == nil {
			replaced, err = snapshot.BatchGetPrefixes(ctx, keys, fixedHeaderBytes)
		}
		isCollected := errors.Is(err, client.ErrSnapshotTooOld)
		if err != nil && !isCollected {
			return err
		}
		for index, deletion := range deletions {
			if isCollected || deletion.isExpiryOf(replaced[index].Value) {
				result.ExpiredURLs = append(result.ExpiredURLs, deletion.url)
			}
		}
	}
	if len(deletionsByCommit) > 0 {
		slices.SortFunc(result.ExpiredURLs, func(a, b string) int { return strings.Compare(encodeURLKey(a), encodeURLKey(b)) })
	}
	return nil
}

// waitUntilDeleted returns a snapshot that reflects the deletions of deletedURLs, which were committed
// at or below through. It fails if one of expiredURLs is quarantined, and skips other quarantined pages.
func (x *Index) waitUntilDeleted(ctx context.Context, deletedURLs, expiredURLs []string, through client.Timestamp) (visible client.Timestamp, err error) {
	var progress client.Progress
	var lastReadTime time.Time
	pendingURLs := deletedURLs
	var quarantinedRows []string
	err = pollUntil(ctx, sweepPollInterval, func() (_ bool, err error) {
		if progress, err = observer.GetProgress(ctx, x.cluster, x.Observer()); err != nil {
			return false, err
		}
		// An exhausted disk indexes deletions, but not the earlier pages that hold the watermark back.
		isProcessed := progress.ProcessedExceptQuarantined >= through
		if !isProcessed && (!slices.ContainsFunc(progress.BlockedRows, isBlockedByFullDisk) || time.Since(lastReadTime) < deletionPollInterval) {
			return false, nil
		}
		cells, err := x.readVersionHeaders(ctx, pendingURLs)
		if err != nil {
			return false, err
		}
		var unindexedURLs []string
		for index, url := range pendingURLs {
			source, indexed := cells[2*index], cells[2*index+1]
			// The transaction that updates the views also writes the indexed cell.
			visible = max(visible, indexed.Timestamp)
			if bytes.Equal(source.Value, indexed.Value) {
				continue
			}
			unindexedURLs = append(unindexedURLs, url)
			if isProcessed && progress.Processed < through && source.Timestamp <= through && slices.Contains(expiredURLs, url) {
				quarantinedRows = append(quarantinedRows, source.Row)
			}
		}
		pendingURLs, lastReadTime = unindexedURLs, time.Now()
		return isProcessed || len(pendingURLs) == 0, nil
	})
	if len(quarantinedRows) > 0 {
		err = newQuarantineError(quarantinedRows, progress)
	}
	return visible, err
}

func isBlockedByFullDisk(row client.BlockedRow) bool {
	return strings.Contains(row.Cause, client.ErrDiskFull.Error())
}

// readVersionHeaders returns the headers of the source and indexed cells of each of urls, at a fresh snapshot.
func (x *Index) readVersionHeaders(ctx context.Context, urls []string) (cells []client.Cell, err error) {
	keys, err := buildURLKeys(pageTable, urls, sourceColumn, indexedColumn)
	if err != nil {
		return nil, err
	}
	err = retryWhileTooOld(ctx, func() error {
		snapshot, err := x.cluster.NewSnapshot(ctx)
		if err == nil {
			cells, err = snapshot.BatchGetPrefixes(ctx, keys, fixedHeaderBytes)
		}
		return err
	})
	return cells, err
}

func (e Expiry) expireRange(ctx context.Context, transaction client.ReadWriter, rows client.Range) (result ExpiryResult, err error) {
	result.Timestamp = transaction.StartTimestamp()
	var candidates []*crawl.Change
	var decoder pageDecoder
	for cell, err := range transaction.Scan(ctx, rows) {
		if err != nil {
			return result, err
		}
		url, isValid := decodeURLKey(cell.Row)
		if err := decoder.readHeader(url, cell.Value); err != nil || !isValid {
			return result, &MalformedRowError{Key: cell.Key, Cause: err}
		}
		if result.ScannedCount++; result.ScannedCount == rows.Limit {
			result.LastURL = url
		}
		if fetchedAt := time.Unix(0, decoder.fetchedAt); decoder.kind != crawl.KindDeleted && fetchedAt.Before(e.NotSeenSince) {
			candidates = append(candidates, decoder.getChange(url))
		} else if decoder.kind == crawl.KindDeleted && !fetchedAt.After(e.NotSeenSince) {
			result.deletions = append(result.deletions, storedDeletion{url, decoder.fetchedAt, cell.Timestamp})
		}
	}
	if err := ReadLastSeenTimes(ctx, transaction, candidates...); err != nil {
		return result, err
	}
	for _, page := range candidates {
		if !page.LastSeenAt.Before(e.NotSeenSince) {
			continue
		}
		if result.ExpiredURLs = append(result.ExpiredURLs, page.URL); e.IsDryRun {
			continue
		}
		row, deletion := encodeURLKey(page.URL), &crawl.Change{URL: page.URL, FetchedAt: getNextMicrosecond(page.FetchedAt), Kind: crawl.KindDeleted}
		// A fetch at the cutoff must revive the page.
		if deletion.FetchedAt.After(e.NotSeenSince) {
			deletion.FetchedAt = e.NotSeenSince
		}
		transaction.Set(client.Key{Table: pageTable, Row: row, Column: sourceColumn}, encodePage(deletion))
		transaction.LockForRead(client.Key{Table: pageTable, Row: row, Column: sightingColumn})
	}
	return result, nil
}
