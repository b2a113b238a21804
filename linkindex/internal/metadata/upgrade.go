package metadata

import (
	"context"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// UpgradeRowPrefix starts the rows of the upgrade's cursors.
	UpgradeRowPrefix = "upgrade/"
	// UpgradeBatchPages makes one transaction read a few megabytes.
	UpgradeBatchPages = 2048
)

// UpgradeSchema returns once the index has SchemaVersion. Any number of calls may run concurrently.
// One that is interrupted loses only its current batches.
func UpgradeSchema(ctx context.Context, cluster *client.Client) error {
	for {
		cursors, isComplete, err := AdvanceUpgrade(ctx, cluster)
		if err == nil && isComplete {
			return nil
		}
		if err == nil {
			err = backfillRanges(ctx, cluster, cursors)
		}
		if err != nil {
			return fmt.Errorf("upgrade link index to schema version %s: %w", schema.SchemaVersion, err)
		}
	}
}

// AdvanceUpgrade stores the next schema version if no range remains, and otherwise returns
// the cursors of the remaining ranges.
func AdvanceUpgrade(ctx context.Context, cluster *client.Client) (cursors []client.Cell, isComplete bool, err error) {
	_, err = cluster.Update(ctx, func(transaction client.ReadWriter) error {
		version, err := transaction.Get(ctx, schema.SchemaVersionKey)
		if cursors, isComplete = nil, string(version.Value) == schema.SchemaVersion; err != nil || isComplete {
			return err
		}
		switch string(version.Value) {
		case schema.PreviousSchemaVersion:
			transaction.Set(schema.SchemaVersionKey, []byte(schema.UpgradingSchemaVersion))
			return CreateCursors(ctx, cluster, transaction, UpgradeRowPrefix)
		case schema.UpgradingSchemaVersion:
			if cursors, err = ListCursors(ctx, transaction, UpgradeRowPrefix); len(cursors) == 0 {
				completeUpgrade(transaction)
			}
			return err
		case schema.RedirectSchemaVersion:
			completeUpgrade(transaction)
			return nil
		default:
			return newSchemaVersionError(string(version.Value))
		}
	})
	return cursors, isComplete, err
}

// completeUpgrade also resets the phase of the ranking views, which after a restore is that of the replaced index.
func completeUpgrade(transaction client.ReadWriter) {
	transaction.Set(schema.SchemaVersionKey, []byte(schema.SchemaVersion))
	transaction.Set(schema.RankingPhaseKey, nil)
}

func backfillRanges(ctx context.Context, cluster *client.Client, cursors []client.Cell) error {
	return AdvanceCursors(ctx, cursors, func(ctx context.Context, cursorKey client.Key) (hasMore bool, err error) {
		_, err = cluster.Update(ctx, func(transaction client.ReadWriter) (err error) {
			hasMore, err = BackfillRedirects(ctx, transaction, cursorKey, UpgradeBatchPages)
			return err
		})
		return hasMore, err
	})
}

// BackfillRedirects writes the redirects among the next pageLimit pages of a range, and
// advances its cursor. An observer that concurrently changes one of those redirects
// deletes the same cell, so one of the two transactions aborts.
func BackfillRedirects(ctx context.Context, transaction client.ReadWriter, cursorKey client.Key, pageLimit int) (hasMore bool, err error) {
	cursor, err := transaction.Get(ctx, cursorKey)
	if err != nil || !cursor.Exists {
		return false, err
	}
	rows := client.Range{Table: schema.PageTable, Start: string(cursor.Value), End: strings.TrimPrefix(cursorKey.Row, UpgradeRowPrefix), Column: schema.IndexedColumn, Limit: pageLimit + 1}
	var redirectKeys []client.Key
	var page schema.PageDecoder
	pageCount, lastRow := 0, ""
	for cell, err := range transaction.Scan(ctx, rows) {
		if err != nil {
			return false, err
		}
		pageCount, lastRow = pageCount+1, cell.Row
		// A malformed page contributes to no view, and Verify reports it.
		if url, isValid := schema.DecodeURLKey(cell.Row); isValid && pageCount <= pageLimit && page.ReadHeader(url, cell.Value) == nil && len(page.RedirectTo) > 0 {
			redirectKeys = append(redirectKeys, schema.BuildRedirectKey(url, string(page.RedirectTo)))
		}
	}
	for _, key := range redirectKeys {
		transaction.Set(key, nil)
	}
	if hasMore = pageCount > pageLimit; hasMore {
		transaction.Set(cursorKey, []byte(lastRow))
	} else {
		transaction.Delete(cursorKey)
	}
	return hasMore, nil
}
