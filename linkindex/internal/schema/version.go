package schema

import (
	"context"
	"errors"

	"github.com/cutwater/cutwater/client"
)

// SchemaVersion covers the tables, the key encodings and the view rules.
const SchemaVersion = "3"

// The stored schema version goes from PreviousSchemaVersion, which has no redirect table,
// through UpgradingSchemaVersion to SchemaVersion. The observer maintains the table under
// all three, so the upgrade adds only the rows of pages that have not changed since.
const (
	PreviousSchemaVersion  = "1"
	UpgradingSchemaVersion = "1-2"
)

// RedirectSchemaVersion has the redirect table, and no page with an extension. Its upgrade
// rewrites no page.
const RedirectSchemaVersion = "2"

// ErrIncompatibleSchema reports that the cluster holds an index that this
// version of the package cannot use.
var ErrIncompatibleSchema = errors.New("link index schema is incompatible")

// The cells of the schema version and of the Public Suffix List.
var (
	SchemaVersionKey = client.Key{Table: MetadataTable, Row: "schema_version", Column: ValueColumn}
	SuffixListKey    = client.Key{Table: MetadataTable, Row: "suffix_list", Column: ValueColumn}
)

// RankingPhaseKey says whether the index has the ranking views. It is empty until that is decided.
var RankingPhaseKey = client.Key{Table: MetadataTable, Row: "ranking_views", Column: ValueColumn}

// IsSupportedSchema reports whether Open accepts an index with the schema version.
func IsSupportedSchema(version string) bool {
	return HasRedirectView(version) || version == UpgradingSchemaVersion || version == PreviousSchemaVersion
}

// HasRedirectView reports whether RedirectTable is complete under the schema version.
func HasRedirectView(version string) bool {
	return version == SchemaVersion || version == RedirectSchemaVersion
}

// IsRedirectViewComplete is HasRedirectView for the stored version.
func IsRedirectViewComplete(ctx context.Context, reader client.Reader) (bool, error) {
	version, err := reader.Get(ctx, SchemaVersionKey)
	return HasRedirectView(string(version.Value)), err
}

// ReferrerPartitionKey exists from the snapshot on at which the change feed has the referring domains of a
// domain in the partition of its other fields.
var ReferrerPartitionKey = client.Key{Table: MetadataTable, Row: "referrer_partition", Column: ValueColumn}
