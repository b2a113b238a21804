package schema

import (
	"strings"

	"github.com/cutwater/cutwater/client"
)

// GetURLRange returns the row of url in table, which is keyed by URL, and those of the links to it.
func GetURLRange(table, url string) client.Range {
	// The end is the byte after inlinkSeparator.
	return client.Range{Table: table, Start: EncodeURLKey(url), End: EncodeURLKey(url) + "\x01"}
}

// GetURLPrefixRange returns the rows of the URLs that start with prefix, which has a whole host.
func GetURLPrefixRange(table, prefix string) client.Range {
	return client.NewPrefixRange(table, EncodeURLKey(prefix))
}

// GetHostRange returns the rows of the URLs of host and its subdomains.
func GetHostRange(table, host string) client.Range {
	var reversed strings.Builder
	writeReversedHost(&reversed, host)
	return client.Range{Table: table, Start: reversed.String() + ".", End: client.NewPrefixRange(table, reversed.String()+"/").End}
}

// GetSourceRange returns the links to target from host and its subdomains, except for those from
// the target's own host.
func GetSourceRange(target, host string) client.Range {
	rows, prefix := GetHostRange(InlinkTable, host), BuildCountKey(target).Row+string(rune(otherHostMarker))
	rows.Start, rows.End = prefix+rows.Start, prefix+rows.End
	return rows
}

// GetSameHostStart returns the row from which the links to target are those from its own host.
func GetSameHostStart(target string) string {
	return BuildCountKey(target).Row + string(rune(sameHostMarker))
}
