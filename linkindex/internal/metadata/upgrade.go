package metadata

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// UpgradeRowPrefix and the end of a range of pages form a row of MetadataTable. Its value
	// is the start of the part that remains. The row is deleted with the last batch.
	UpgradeRowPrefix = "upgrade/"
	// UpgradeBatchPages makes one transaction read a few megabytes.
	UpgradeBatchPages = 2048
	// upgradeParallelism bounds the ranges that one call scans at once.
	upgradeParallelism = 8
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
			ranges, err := cluster.ListRanges(ctx, schema.PageTable)
			for _, rows := range ranges {
				transaction.Set(client.Key{Table: schema.MetadataTable, Row: UpgradeRowPrefix + rows.End, Column: schema.ValueColumn}, []byte(rows.Start))
			}
			transaction.Set(schema.SchemaVersionKey, []byte(schema.UpgradingSchemaVersion))
			return err
		case schema.UpgradingSchemaVersion:
			if cursors, err = schema.CollectRows(transaction.Scan(ctx, client.NewPrefixRange(schema.MetadataTable, UpgradeRowPrefix))); len(cursors) == 0 {
				transaction.Set(schema.SchemaVersionKey, []byte(schema.SchemaVersion))
			}
			return err
		case schema.RedirectSchemaVersion:
			transaction.Set(schema.SchemaVersionKey, []byte(schema.SchemaVersion))
			return nil
		default:
			return newSchemaVersionError(string(version.Value))
		}
	})
	return cursors, isComplete, err
}

func backfillRanges(ctx context.Context, cluster *client.Client, cursors []client.Cell) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(upgradeParallelism)
	// A random order gives concurrent calls different ranges.
	for _, index := range rand.Perm(len(cursors)) {
		group.Go(func() (err error) {
			for hasMore := true; hasMore && err == nil; {
				_, err = cluster.Update(ctx, func(transaction client.ReadWriter) (err error) {
					hasMore, err = BackfillRedirects(ctx, transaction, cursors[index].Key, UpgradeBatchPages)
					return err
				})
			}
			return err
		})
	}
	return group.Wait()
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
