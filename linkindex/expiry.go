package linkindex

import (
	"context"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// Expiry is one step of a scan for pages that were last fetched or seen before NotSeenSince.
type Expiry struct {
	NotSeenSince time.Time
	// AfterURL is the LastURL of the previous step, or empty.
	AfterURL string
	// PageLimit is the positive number of pages to scan.
	PageLimit int
	// IsDryRun deletes nothing.
	IsDryRun bool
}

// ExpiryResult is the outcome of one step.
type ExpiryResult struct {
	// ScannedCount includes tombstones.
	ScannedCount int
	ExpiredURLs  []string
	// LastURL is empty at the end of the table.
	LastURL string
}

// ExpirePages deletes the expired live pages and redirects of one step in a transaction,
// and returns once the views reflect that. It is safe to repeat. Each deletion is dated a
// nanosecond after its page, so any later fetch revives the page and a replay does not.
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
	commitTimestamp, err := x.cluster.Update(client.WithDiskReserve(ctx), func(transaction client.ReadWriter) (err error) {
		result, err = expiry.expireRange(ctx, transaction, rows)
		return err
	})
	if err == nil && !expiry.IsDryRun && len(result.ExpiredURLs) > 0 {
		_, err = x.waitUntilProcessed(ctx, commitTimestamp)
	}
	return result, err
}

func (e Expiry) expireRange(ctx context.Context, transaction client.ReadWriter, rows client.Range) (result ExpiryResult, err error) {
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
		if decoder.kind != crawl.KindDeleted && time.Unix(0, decoder.fetchedAt).Before(e.NotSeenSince) {
			candidates = append(candidates, decoder.getChange(url))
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
		row, deletion := encodeURLKey(page.URL), &crawl.Change{URL: page.URL, FetchedAt: page.FetchedAt.Add(time.Nanosecond), Kind: crawl.KindDeleted}
		transaction.Set(client.Key{Table: pageTable, Row: row, Column: sourceColumn}, encodePage(deletion))
		transaction.LockForRead(client.Key{Table: pageTable, Row: row, Column: sightingColumn})
	}
	return result, nil
}
