package schema

import (
	"strings"

	"github.com/cutwater/cutwater/client"
)

// This file holds all that depends on how the reverse redirects are stored. Each page
// whose indexed version is a redirect has one empty cell:
//
//	target key, inlinkSeparator, source key

// Redirect is a row of RedirectTable.
type Redirect struct{ Source, Target string }

// BuildRedirectKey returns the empty cell of the redirect from the URL source to the URL target.
func BuildRedirectKey(source, target string) client.Key {
	return client.Key{Table: RedirectTable, Row: EncodeURLKey(target) + inlinkSeparator + EncodeURLKey(source), Column: ValueColumn}
}

// GetRedirectRange returns the rows of the redirects to target.
func GetRedirectRange(target string) client.Range {
	return client.NewPrefixRange(RedirectTable, EncodeURLKey(target)+inlinkSeparator)
}

// DecodeRedirectCell inverts BuildRedirectKey, or fails with a *MalformedRowError.
func DecodeRedirectCell(cell client.Cell) (Redirect, error) {
	targetKey, sourceKey, _ := strings.Cut(cell.Row, inlinkSeparator)
	target, isTargetValid := DecodeURLKey(targetKey)
	source, isSourceValid := DecodeURLKey(sourceKey)
	if !isTargetValid || !isSourceValid || cell.Column != ValueColumn || len(cell.Value) > 0 {
		return Redirect{}, &MalformedRowError{Key: cell.Key}
	}
	return Redirect{Source: source, Target: target}, nil
}

// MoveRedirect changes the target of the page url. An empty target means no redirect.
func MoveRedirect(transaction client.ReadWriter, url, oldTarget, newTarget string) {
	if oldTarget == newTarget {
		return
	}
	if oldTarget != "" {
		transaction.Delete(BuildRedirectKey(url, oldTarget))
	}
	if newTarget != "" {
		transaction.Set(BuildRedirectKey(url, newTarget), nil)
	}
}
