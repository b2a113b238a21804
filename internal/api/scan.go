package api

import (
	"context"
	"net/http"
	"net/url"

	"github.com/cutwater/cutwater/client"
)

// The kinds of entry that a scan lists.
const (
	ScanCells         = "cells"
	ScanCounters      = "counters"
	ScanLocks         = "locks"
	ScanNotifications = "notifications"
)

// ListScanKinds returns the kinds, the default first.
func ListScanKinds() []string { return []string{ScanCells, ScanCounters, ScanLocks, ScanNotifications} }

// ScanRange selects entries of one table. Its bytes, like those of a ScanEntry, are
// written with the escapes of a Go string. Prefix excludes Start and End.
type ScanRange struct {
	Kind, Table, Start, End, Prefix, Column string
}

// ScanEntry is a cell, a counter, a lock or a notification.
type ScanEntry struct {
	Row    string `json:"row"`
	Column string `json:"column"`
	// Timestamp is the commit of a cell, the start of a lock's transaction, or that of a notification.
	Timestamp client.Timestamp `json:"timestamp,omitempty"`
	Value     *string          `json:"value,omitempty"`
	Sums      []int64          `json:"sums,omitempty"`
	// Operation and Primary, which is "table:row", describe a lock.
	Operation string `json:"operation,omitempty"`
	Primary   string `json:"primary,omitempty"`
	Observer  string `json:"observer,omitempty"`
	State     string `json:"state,omitempty"`
	Cause     string `json:"cause,omitempty"`
}

// ScanResponse is one page of a scan. Locks and notifications have no snapshot.
type ScanResponse struct {
	Snapshot   client.Token     `json:"snapshot,omitzero"`
	IndexID    client.Timestamp `json:"index_id,omitempty"`
	Entries    []ScanEntry      `json:"entries"`
	NextCursor string           `json:"next_cursor,omitempty"`
}

// Scan returns one page of the raw entries of a range.
func (c *Client) Scan(ctx context.Context, rows ScanRange, options ListOptions) (*ScanResponse, error) {
	query := url.Values{}
	for name, value := range map[string]string{"kind": rows.Kind, "table": rows.Table, "start": rows.Start, "end": rows.End, "prefix": rows.Prefix, "column": rows.Column} {
		if value != "" {
			query.Set(name, value)
		}
	}
	return call[ScanResponse](ctx, c, http.MethodGet, "/v1/scan", options.encodeQuery(query), nil)
}
