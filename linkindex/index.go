// Package linkindex maintains the views of a crawl: inbound-link counts, reverse links,
// reverse redirects, duplicate clusters and domain summaries. It is an application of the
// public client and observer packages. docs/views.md defines the views.
//
// SubmitPages stores the winning version of each page. The observer then diffs
// that source version against the indexed version and writes all its effects in
// one transaction, so at every snapshot the views equal a recomputation from the
// indexed versions.
package linkindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/observer"
)

// SchemaVersion covers the tables, the key encodings and the view rules.
const SchemaVersion = "2"

// ErrIncompatibleSchema reports that the cluster holds an index that this
// version of the package cannot use.
var ErrIncompatibleSchema = errors.New("link index schema is incompatible")

var (
	schemaVersionKey = client.Key{Table: MetadataTable, Row: "schema_version", Column: valueColumn}
	suffixListKey    = client.Key{Table: MetadataTable, Row: "suffix_list", Column: valueColumn}
)

// Index is a handle on the link index of a cluster. It holds no per-page state
// and is safe for concurrent use.
type Index struct {
	cluster   *client.Client
	metadata  atomic.Pointer[metadata]
	blockList atomic.Pointer[blockList]
	// isBlockListUnavailable reports that the last read of the list found its shard unavailable.
	isBlockListUnavailable atomic.Bool
}

// metadata is what an Index caches of the metadata table. It changes only with the
// history of the cluster.
type metadata struct {
	domains           *domain.Resolver
	creationTimestamp client.Timestamp
	// historyStart is what the client knew of the history before the read.
	historyStart client.Timestamp
}

// Open returns the link index of cluster and creates it on first use. Any number
// of processes may call it concurrently. The first one stores its Public Suffix
// List in the cluster, and every process computes domains from that copy. Run the
// observers of the index on the same client, whose reads are how it learns of a restore.
func Open(ctx context.Context, cluster *client.Client) (*Index, error) {
	x := &Index{cluster: cluster}
	if err := x.Reload(ctx); err != nil {
		return nil, err
	}
	// A new client learns the history from that first read.
	return x, x.Refresh(ctx)
}

// OpenWhenAvailable is Open for a cluster that may be starting or failing over. It retries
// until ctx ends or the cluster is incompatible, and logs each other failure.
func OpenWhenAvailable(ctx context.Context, cluster *client.Client, logger *slog.Logger) (*Index, error) {
	// attemptTimeout ends an attempt so that its cause is logged.
	const attemptTimeout, retryDelay = 30 * time.Second, 250 * time.Millisecond
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		index, err := Open(attemptContext, cluster)
		cancel()
		if err == nil || errors.Is(err, ErrIncompatibleSchema) || errors.Is(err, client.ErrIncompatibleCluster) {
			return index, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(retryDelay):
			logger.Info("waiting for the cluster", "error", err)
		}
	}
}

// Reload reads the suffix list and the creation timestamp again. A restore replaces both.
func (x *Index) Reload(ctx context.Context) error {
	loaded := &metadata{historyStart: x.cluster.GetHistoryStart()}
	suffixList, creationTimestamp, err := initializeMetadata(ctx, x.cluster)
	if err != nil {
		return fmt.Errorf("open link index: %w", err)
	}
	if loaded.domains, err = domain.NewResolver(suffixList); err != nil {
		return fmt.Errorf("open link index: %w: stored suffix list: %w", ErrIncompatibleSchema, err)
	}
	loaded.creationTimestamp = creationTimestamp
	for {
		// Of concurrent calls, one that read before a restore must not be the last to store.
		current := x.metadata.Load()
		if (current != nil && current.creationTimestamp > creationTimestamp) || x.metadata.CompareAndSwap(current, loaded) {
			return nil
		}
	}
}

// Refresh calls Reload if the index's client has learned of a new history, and
// otherwise sends no request. Domains computed after it match those reads.
func (x *Index) Refresh(ctx context.Context) error {
	if x.cluster.GetHistoryStart() == x.metadata.Load().historyStart {
		return nil
	}
	return x.Reload(ctx)
}

// refreshInCurrentHistory is Refresh after a timestamp, with which the client learns of a new
// history. That history may lack the metadata.
func (x *Index) refreshInCurrentHistory(ctx context.Context) error {
	if _, err := x.cluster.AllocateTimestamp(ctx); err != nil {
		return err
	}
	return x.Refresh(ctx)
}

// initializeMetadata returns the stored suffix list and its commit timestamp. If there
// is no metadata, it splits the tables and registers the observer before it stores any,
// so that a crash repeats those steps and a later Open depends on no shard but the
// metadata's.
func initializeMetadata(ctx context.Context, cluster *client.Client) (suffixList []byte, storedTimestamp client.Timestamp, err error) {
	isMissing := false
	commitTimestamp, err := cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := transaction.BatchGet(ctx, []client.Key{schemaVersionKey, suffixListKey})
		if err != nil {
			return err
		}
		if version := string(cells[0].Value); !cells[0].Exists {
			if err := splitTables(ctx, cluster); err != nil {
				return err
			}
			if err := observer.Register(ctx, cluster, new(Index).Observer()); err != nil {
				return err
			}
			transaction.Set(schemaVersionKey, []byte(SchemaVersion))
		} else if !IsSupportedSchema(version) {
			return newSchemaVersionError(version)
		}
		// The two cells can be in different shards, so a recovery can lose either.
		isMissing = !cells[0].Exists || !cells[1].Exists
		if suffixList, storedTimestamp = cells[1].Value, cells[1].Timestamp; !cells[1].Exists {
			suffixList = domain.GetDefaultSuffixList()
			transaction.Set(suffixListKey, suffixList)
		}
		return nil
	})
	if err == nil && isMissing && cluster.GetHistoryStart() != 0 {
		slog.Warn("the metadata of the link index was lost and has its defaults again; run verify --repair, and check the list of blocks, which may be lost too")
	}
	return suffixList, cmp.Or(storedTimestamp, commitTimestamp), err
}

func newSchemaVersionError(version string) error {
	return fmt.Errorf("%w: stored version is %q, expected %q", ErrIncompatibleSchema, version, SchemaVersion)
}

// urlKeyBoundaries starts the first shards of a table of URL keys. "com" is by far the largest
// top-level domain, so one boundary is inside it. The rows also hold the replicas of the block
// list's fences, so every process must have the same ones.
var urlKeyBoundaries = []string{"", "com.m", "d"}

// splitTables gives each busy table its own shards, so that a new cluster uses
// several leaders from the start. Later splits balance the stores. The redirect
// table has few writes, and starts in the last shard of the page table.
func splitTables(ctx context.Context, cluster *client.Client) error {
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

// GetCreationTimestamp returns the client's GetHistoryStart or, if that is zero, when the
// index was created. It identifies the index: while it is the same, no commit is lost,
// within the limits of docs/guarantees.md.
func (x *Index) GetCreationTimestamp() client.Timestamp {
	return cmp.Or(x.cluster.GetHistoryStart(), x.metadata.Load().creationTimestamp)
}

// GetDomain returns the registrable domain of a normalized host.
func (x *Index) GetDomain(host string) string { return x.metadata.Load().domains.GetDomain(host) }

// GetURLDomain returns the registrable domain of a normalized URL.
func (x *Index) GetURLDomain(url string) string { return x.GetDomain(urlnorm.GetHost(url)) }
