// Package linkindex maintains the views of a crawl: inbound-link counts, reverse links,
// reverse redirects, duplicate clusters and domain summaries. It is an application of the
// public client and observer packages. docs/concepts/views.md defines the views.
//
// SubmitPages stores the winning version of each page. The observer then diffs
// that source version against the indexed version and writes all its effects in
// one transaction, so at every snapshot the views equal a recomputation from the
// indexed versions.
package linkindex

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/blocklist"
	"github.com/cutwater/cutwater/linkindex/internal/indexer"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/linkindex/internal/verify"
	"github.com/cutwater/cutwater/observer"
	"github.com/cutwater/cutwater/scheduler"
)

const (
	// SchemaVersion covers the tables, the key encodings and the view rules.
	SchemaVersion = schema.SchemaVersion
	// MetadataTable has the schema version and the suffix list. It is all that Open writes.
	MetadataTable = schema.MetadataTable
	// ObserverName is the name of Index.Observer.
	ObserverName = schema.ObserverName
)

// ErrIncompatibleSchema reports that the cluster holds an index that this
// version of the package cannot use.
var ErrIncompatibleSchema = schema.ErrIncompatibleSchema

// IsSupportedSchema reports whether Open accepts an index with the schema version.
func IsSupportedSchema(version string) bool { return schema.IsSupportedSchema(version) }

// NewScheduler returns the scheduler that has the jobs of the index in cluster.
func NewScheduler(cluster *client.Client) *scheduler.Scheduler { return schema.NewScheduler(cluster) }

// Index is a handle on the link index of a cluster. It holds no per-page state
// and is safe for concurrent use.
type Index struct {
	cluster  *client.Client
	metadata *metadata.Cache
	blocks   *blocklist.Cache
	sweeper  *blocklist.Sweeper
	indexer  *indexer.Indexer
	ranking  *ranking.Views
	verifier *verify.Verifier
	// version8Start caches what isVersion8Snapshot has read.
	version8Start atomic.Pointer[version8Start]
}

// Open returns the link index of cluster and creates it on first use. Any number
// of processes may call it concurrently. The first one stores its Public Suffix
// List in the cluster, and every process computes domains from that copy. Run the
// observers of the index on the same client, whose reads are how it learns of a restore.
func Open(ctx context.Context, cluster *client.Client) (*Index, error) {
	cache, err := metadata.Open(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return newIndex(cluster, cache), nil
}

func newIndex(cluster *client.Client, cache *metadata.Cache) *Index {
	x := &Index{cluster: cluster, metadata: cache, blocks: blocklist.NewCache(cluster, cache), ranking: ranking.New(cluster, cache)}
	x.ranking.RefillCache = func(ctx context.Context) { refillCachesFromCopy(ctx, x) }
	x.indexer = indexer.New(cache, x.blocks, x.ranking)
	x.sweeper = blocklist.NewSweeper(x.blocks, x.indexer.IndexVersions)
	x.verifier = verify.New(cluster, cache, x.indexer, x.ranking)
	return x
}

// OpenWhenAvailable is Open for a cluster that may be starting or failing over. It retries
// until ctx ends or the cluster is incompatible, and logs each other failure.
func OpenWhenAvailable(ctx context.Context, cluster *client.Client, logger *slog.Logger) (*Index, error) {
	return retryOpen(ctx, cluster, logger, Open)
}

// OpenForQueries is OpenWhenAvailable for a process that runs no observer. It also succeeds while the shard
// of MetadataTable is unavailable, if StoreMetadataCopy has been called in the current history.
func OpenForQueries(ctx context.Context, cluster *client.Client, logger *slog.Logger) (*Index, error) {
	return retryOpen(ctx, cluster, logger, openWithFallback)
}

func retryOpen(ctx context.Context, cluster *client.Client, logger *slog.Logger, open func(context.Context, *client.Client) (*Index, error)) (*Index, error) {
	// attemptTimeout ends an attempt so that its cause is logged.
	const attemptTimeout, retryDelay = 30 * time.Second, 250 * time.Millisecond
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		index, err := open(attemptContext, cluster)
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
func (x *Index) Reload(ctx context.Context) error { return x.metadata.Reload(ctx) }

// Refresh calls Reload if the index's client has learned of a new history, and
// otherwise sends no request. Domains computed after it match those reads.
func (x *Index) Refresh(ctx context.Context) error { return x.metadata.Refresh(ctx) }

// RefreshInCurrentHistory is Refresh after a request to the coordinators, which report a new history.
func (x *Index) RefreshInCurrentHistory(ctx context.Context) error {
	return x.metadata.RefreshInCurrentHistory(ctx)
}

// UpgradeSchema returns once the index has SchemaVersion. Every gateway calls it at its
// start and after a restore. It works under load, and any number of calls may run concurrently.
func (x *Index) UpgradeSchema(ctx context.Context) error {
	return metadata.UpgradeSchema(ctx, x.cluster)
}

// Observer returns the observer that maintains the views. Pass it to
// observer.Run in each worker, and to observer.Wait.
func (x *Index) Observer() observer.Observer { return schema.NewObserver(x.indexer.IndexPages) }

// GetCreationTimestamp returns the client's GetHistoryStart or, if that is zero, when the
// index was created. It identifies the index: while it is the same, no commit is lost,
// within the limits of docs/concepts/guarantees.md.
func (x *Index) GetCreationTimestamp() client.Timestamp { return x.metadata.GetCreationTimestamp() }

// GetDomain returns the registrable domain of a normalized host.
func (x *Index) GetDomain(host string) string { return x.metadata.GetDomains().GetDomain(host) }

// GetURLDomain returns the registrable domain of a normalized URL.
func (x *Index) GetURLDomain(url string) string { return x.GetDomain(urlnorm.GetHost(url)) }
