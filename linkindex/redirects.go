package linkindex

import (
	"context"
	"strings"

	"github.com/cutwater/cutwater/client"
)

// This file holds all that depends on how the reverse redirects are stored. Each page
// whose indexed version is a redirect has one empty cell:
//
//	target key, inlinkSeparator, source key

type redirect struct{ source, target string }

func buildRedirectKey(source, target string) client.Key {
	return client.Key{Table: redirectTable, Row: encodeURLKey(target) + inlinkSeparator + encodeURLKey(source), Column: valueColumn}
}

// getRedirectRange returns the rows of the redirects to target.
func getRedirectRange(target string) client.Range {
	return client.NewPrefixRange(redirectTable, encodeURLKey(target)+inlinkSeparator)
}

func decodeRedirectCell(cell client.Cell) (redirect, error) {
	targetKey, sourceKey, _ := strings.Cut(cell.Row, inlinkSeparator)
	target, isTargetValid := decodeURLKey(targetKey)
	source, isSourceValid := decodeURLKey(sourceKey)
	if !isTargetValid || !isSourceValid || cell.Column != valueColumn || len(cell.Value) > 0 {
		return redirect{}, &MalformedRowError{Key: cell.Key}
	}
	return redirect{source: source, target: target}, nil
}

// moveRedirect changes the target of the page url. An empty target means no redirect.
func moveRedirect(transaction client.ReadWriter, url, oldTarget, newTarget string) {
	if oldTarget == newTarget {
		return
	}
	if oldTarget != "" {
		transaction.Delete(buildRedirectKey(url, oldTarget))
	}
	if newTarget != "" {
		transaction.Set(buildRedirectKey(url, newTarget), nil)
	}
}

// listDirectRedirects returns the first limit redirects to target, by source key.
func listDirectRedirects(ctx context.Context, reader client.Reader, target string, limit int) ([]redirect, error) {
	rows := getRedirectRange(target)
	rows.Column, rows.Limit = valueColumn, limit
	return collectRows(decodeRows(reader.Scan(ctx, rows), decodeRedirectCell))
}
