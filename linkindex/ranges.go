package linkindex

import (
	"strings"

	"github.com/cutwater/cutwater/client"
)

// getURLRange returns the row of url in table, which is keyed by URL, and those of the links to it.
func getURLRange(table, url string) client.Range {
	// The end is the byte after inlinkSeparator.
	return client.Range{Table: table, Start: encodeURLKey(url), End: encodeURLKey(url) + "\x01"}
}

// getURLPrefixRange returns the rows of the URLs that start with prefix, which has a whole host.
func getURLPrefixRange(table, prefix string) client.Range {
	return client.NewPrefixRange(table, encodeURLKey(prefix))
}

// getHostRange returns the rows of the URLs of host and its subdomains.
func getHostRange(table, host string) client.Range {
	var reversed strings.Builder
	writeReversedHost(&reversed, host)
	return client.Range{Table: table, Start: reversed.String() + ".", End: client.NewPrefixRange(table, reversed.String()+"/").End}
}
