// Package linkindex maintains four views of a crawl: inbound-link counts, reverse
// links, duplicate clusters and domain summaries. It is an application of the
// public client and observer packages. docs/views.md defines the views.
//
// WritePages stores the winning version of each page. The observer then diffs
// that source version against the indexed version and writes all its effects in
// one transaction, so at every snapshot the views equal a recomputation from the
// indexed versions.
package linkindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/observer"
)

// schemaVersion covers the tables, the key encodings and the view rules.
const schemaVersion = "1"

// ErrIncompatibleSchema reports that the cluster holds an index that this
// version of the package cannot use.
var ErrIncompatibleSchema = errors.New("link index schema is incompatible")

var (
	schemaVersionKey = client.Key{Table: metadataTable, Row: "schema_version", Column: valueColumn}
	suffixListKey    = client.Key{Table: metadataTable, Row: "suffix_list", Column: valueColumn}
)

// Index is a handle on the link index of a cluster. It holds no per-page state
// and is safe for concurrent use.
type Index struct {
	cluster           *client.Client
	domains           *domain.Resolver
	creationTimestamp client.Timestamp
}

// Open returns the link index of cluster and creates it on first use. Any number
// of processes may call it concurrently. The first one stores its Public Suffix
// List in the cluster, and every process computes domains from that copy.
func Open(ctx context.Context, cluster *client.Client) (*Index, error) {
	suffixList, creationTimestamp, err := initializeMetadata(ctx, cluster)
	if err != nil {
		return nil, fmt.Errorf("open link index: %w", err)
	}
	domains, err := domain.NewResolver(suffixList)
	if err != nil {
		return nil, fmt.Errorf("open link index: %w: stored suffix list: %w", ErrIncompatibleSchema, err)
	}
	return &Index{cluster: cluster, domains: domains, creationTimestamp: creationTimestamp}, nil
}

// initializeMetadata returns the stored suffix list and its commit timestamp. If there
// is no metadata, it splits the tables and registers the observer before it stores any,
// so that a crash repeats those steps and a later Open depends on no shard but the
// metadata's.
func initializeMetadata(ctx context.Context, cluster *client.Client) (suffixList []byte, storedTimestamp client.Timestamp, err error) {
	commitTimestamp, err := cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := transaction.BatchGet(ctx, []client.Key{schemaVersionKey, suffixListKey})
		if err != nil {
			return err
		}
		switch version := string(cells[0].Value); {
		case !cells[0].Exists:
			if err := splitTables(ctx, cluster); err != nil {
				return err
			}
			if err := observer.Register(ctx, cluster, new(Index).Observer()); err != nil {
				return err
			}
			suffixList = domain.GetDefaultSuffixList()
			transaction.Set(schemaVersionKey, []byte(schemaVersion))
			transaction.Set(suffixListKey, suffixList)
		case version != schemaVersion:
			return fmt.Errorf("%w: stored version is %q, expected %q", ErrIncompatibleSchema, version, schemaVersion)
		case !cells[1].Exists:
			return fmt.Errorf("%w: no suffix list is stored", ErrIncompatibleSchema)
		default:
			suffixList, storedTimestamp = cells[1].Value, cells[1].Timestamp
		}
		return nil
	})
	return suffixList, cmp.Or(storedTimestamp, commitTimestamp), err
}

// splitTables gives every table its own shards, so that a new cluster uses
// several leaders from the start. Later splits follow size and load.
func splitTables(ctx context.Context, cluster *client.Client) error {
	// "com" is by far the largest top-level domain, so one boundary is inside it.
	urlKeyBoundaries := []string{"", "com.m", "d"}
	for _, table := range []struct {
		name       string
		boundaries []string
	}{
		{pageTable, urlKeyBoundaries},
		{inlinkTable, urlKeyBoundaries},
		{clusterMemberTable, []string{""}},
		{clusterSizeTable, []string{""}},
		{domainTable, []string{""}},
	} {
		for _, row := range table.boundaries {
			if err := cluster.Split(ctx, table.name, row); err != nil {
				return fmt.Errorf("split table %s at row %q: %w", table.name, row, err)
			}
		}
	}
	return nil
}

// GetCreationTimestamp returns when the index was created in this cluster, which
// distinguishes it from any other index.
func (x *Index) GetCreationTimestamp() client.Timestamp { return x.creationTimestamp }

// GetDomain returns the registrable domain of a normalized host.
func (x *Index) GetDomain(host string) string { return x.domains.GetDomain(host) }

// GetURLDomain returns the registrable domain of a normalized URL.
func (x *Index) GetURLDomain(url string) string { return x.domains.GetDomain(urlnorm.GetHost(url)) }
