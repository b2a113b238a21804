package linkindex

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

// The stored schema version goes from previousSchemaVersion, which has no redirect table,
// through upgradingSchemaVersion to SchemaVersion. The observer maintains the table under
// all three, so the upgrade adds only the rows of pages that have not changed since.
const (
	previousSchemaVersion  = "1"
	upgradingSchemaVersion = "1-2"
)

const (
	// upgradeRowPrefix and the end of a range of pages form a row of MetadataTable. Its value
	// is the start of the part that remains. The row is deleted with the last batch.
	upgradeRowPrefix = "upgrade/"
	// upgradeBatchPages makes one transaction read a few megabytes.
	upgradeBatchPages = 2048
	// upgradeParallelism bounds the ranges that one call scans at once.
	upgradeParallelism = 8
)

// ErrUpgradeIncomplete reports a snapshot at which the redirect view is incomplete.
var ErrUpgradeIncomplete = errors.New("the upgrade of the link index to schema version " + SchemaVersion + " has not indexed all redirects at this snapshot")

// IsSupportedSchema reports whether Open accepts an index with the schema version.
func IsSupportedSchema(version string) bool {
	return version == SchemaVersion || version == upgradingSchemaVersion || version == previousSchemaVersion
}

func hasCurrentSchema(ctx context.Context, reader client.Reader) (bool, error) {
	version, err := reader.Get(ctx, schemaVersionKey)
	return string(version.Value) == SchemaVersion, err
}

// upgradeSchema returns once the index has SchemaVersion. Any number of calls may run concurrently.
// One that is interrupted loses only its current batches.
func upgradeSchema(ctx context.Context, cluster *client.Client) error {
	for {
		cursors, isComplete, err := advanceUpgrade(ctx, cluster)
		if err == nil && isComplete {
			return nil
		}
		if err == nil {
			err = backfillRanges(ctx, cluster, cursors)
		}
		if err != nil {
			return fmt.Errorf("upgrade link index to schema version %s: %w", SchemaVersion, err)
		}
	}
}

// advanceUpgrade stores the next schema version if no range remains, and otherwise returns
// the cursors of the remaining ranges.
func advanceUpgrade(ctx context.Context, cluster *client.Client) (cursors []client.Cell, isComplete bool, err error) {
	_, err = cluster.Update(ctx, func(transaction client.ReadWriter) error {
		version, err := transaction.Get(ctx, schemaVersionKey)
		if cursors, isComplete = nil, string(version.Value) == SchemaVersion; err != nil || isComplete {
			return err
		}
		switch string(version.Value) {
		case previousSchemaVersion:
			ranges, err := cluster.ListRanges(ctx, pageTable)
			for _, rows := range ranges {
				transaction.Set(client.Key{Table: MetadataTable, Row: upgradeRowPrefix + rows.End, Column: valueColumn}, []byte(rows.Start))
			}
			transaction.Set(schemaVersionKey, []byte(upgradingSchemaVersion))
			return err
		case upgradingSchemaVersion:
			if cursors, err = collectRows(transaction.Scan(ctx, client.NewPrefixRange(MetadataTable, upgradeRowPrefix))); len(cursors) == 0 {
				transaction.Set(schemaVersionKey, []byte(SchemaVersion))
			}
			return err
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
					hasMore, err = backfillRedirects(ctx, transaction, cursors[index].Key, upgradeBatchPages)
					return err
				})
			}
			return err
		})
	}
	return group.Wait()
}

// backfillRedirects writes the redirects among the next pageLimit pages of a range, and
// advances its cursor. An observer that concurrently changes one of those redirects
// deletes the same cell, so one of the two transactions aborts.
func backfillRedirects(ctx context.Context, transaction client.ReadWriter, cursorKey client.Key, pageLimit int) (hasMore bool, err error) {
	cursor, err := transaction.Get(ctx, cursorKey)
	if err != nil || !cursor.Exists {
		return false, err
	}
	rows := client.Range{Table: pageTable, Start: string(cursor.Value), End: strings.TrimPrefix(cursorKey.Row, upgradeRowPrefix), Column: indexedColumn, Limit: pageLimit + 1}
	var redirectKeys []client.Key
	var page pageDecoder
	pageCount, lastRow := 0, ""
	for cell, err := range transaction.Scan(ctx, rows) {
		if err != nil {
			return false, err
		}
		pageCount, lastRow = pageCount+1, cell.Row
		// A malformed page contributes to no view, and Verify reports it.
		if url, isValid := decodeURLKey(cell.Row); isValid && pageCount <= pageLimit && page.readHeader(url, cell.Value) == nil && len(page.redirectTo) > 0 {
			redirectKeys = append(redirectKeys, buildRedirectKey(url, string(page.redirectTo)))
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
