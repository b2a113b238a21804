package metadata

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

// Cache holds the suffix list and the creation timestamp of an index. It is safe for concurrent use.
type Cache struct {
	cluster *client.Client
	current atomic.Pointer[cachedValues]
}

// Open reads the metadata of the link index of cluster, and creates the index on first use.
func Open(ctx context.Context, cluster *client.Client) (*Cache, error) {
	c := &Cache{cluster: cluster}
	if err := c.Reload(ctx); err != nil {
		return nil, err
	}
	// A new client learns the history from that first read.
	return c, c.Refresh(ctx)
}

// NewDefaultCache returns the cache of an index with the default suffix list, without a request.
// creationTimestamp was read in the history that starts at historyStart, or in a later one.
func NewDefaultCache(cluster *client.Client, creationTimestamp, historyStart client.Timestamp) (*Cache, error) {
	domains, err := domain.NewResolver(domain.GetDefaultSuffixList())
	if err != nil {
		return nil, err
	}
	c := &Cache{cluster: cluster}
	c.current.Store(&cachedValues{domains, creationTimestamp, historyStart})
	return c, nil
}

// GetDomains returns the resolver of the stored suffix list.
func (c *Cache) GetDomains() *domain.Resolver { return c.current.Load().domains }

// cachedValues is what a Cache holds of the metadata table. It changes only with the
// history of the cluster.
type cachedValues struct {
	domains           *domain.Resolver
	creationTimestamp client.Timestamp
	// historyStart is what the client knew of the history before the read.
	historyStart client.Timestamp
}

// Reload reads the suffix list and the creation timestamp again. A restore replaces both.
func (c *Cache) Reload(ctx context.Context) error {
	loaded := &cachedValues{historyStart: c.cluster.GetHistoryStart()}
	suffixList, creationTimestamp, err := initializeMetadata(ctx, c.cluster)
	if err != nil {
		return fmt.Errorf("open link index: %w", err)
	}
	if loaded.domains, err = domain.NewResolver(suffixList); err != nil {
		return fmt.Errorf("open link index: %w: stored suffix list: %w", schema.ErrIncompatibleSchema, err)
	}
	loaded.creationTimestamp = creationTimestamp
	for {
		// Of concurrent calls, one that read before a restore must not be the last to store.
		current := c.current.Load()
		if (current != nil && current.creationTimestamp > creationTimestamp) || c.current.CompareAndSwap(current, loaded) {
			return nil
		}
	}
}

// Refresh calls Reload if the index's client has learned of a new history, and
// otherwise sends no request. Domains computed after it match those reads.
func (c *Cache) Refresh(ctx context.Context) error {
	if c.cluster.GetHistoryStart() == c.current.Load().historyStart {
		return nil
	}
	return c.Reload(ctx)
}

// RefreshInCurrentHistory is Refresh after a timestamp, with which the client learns of a new
// history. That history may lack the metadata.
func (c *Cache) RefreshInCurrentHistory(ctx context.Context) error {
	if _, err := c.cluster.AllocateTimestamp(ctx); err != nil {
		return err
	}
	return c.Refresh(ctx)
}

// initializeMetadata returns the stored suffix list and its commit timestamp. If there
// is no metadata, it splits the tables and registers the observer before it stores any,
// so that a crash repeats those steps and a later Open depends on no shard but the
// metadata's.
func initializeMetadata(ctx context.Context, cluster *client.Client) (suffixList []byte, storedTimestamp client.Timestamp, err error) {
	isMissing := false
	commitTimestamp, err := cluster.Update(ctx, func(transaction client.ReadWriter) error {
		cells, err := transaction.BatchGet(ctx, []client.Key{schema.SchemaVersionKey, schema.SuffixListKey, schema.RankingPhaseKey})
		if err != nil {
			return err
		}
		if version := string(cells[0].Value); !cells[0].Exists {
			if err := splitTables(ctx, cluster); err != nil {
				return err
			}
			if err := observer.Register(ctx, cluster, schema.NewObserver(nil)); err != nil {
				return err
			}
			transaction.Set(schema.SchemaVersionKey, []byte(schema.SchemaVersion))
			// Every backup then has the cell, and replaces that of the cluster which restores it.
			transaction.Set(schema.RankingPhaseKey, cells[2].Value)
		} else if !schema.IsSupportedSchema(version) {
			return newSchemaVersionError(version)
		}
		// The two cells can be in different shards, so a recovery can lose either.
		isMissing = !cells[0].Exists || !cells[1].Exists
		if suffixList, storedTimestamp = cells[1].Value, cells[1].Timestamp; !cells[1].Exists {
			suffixList = domain.GetDefaultSuffixList()
			transaction.Set(schema.SuffixListKey, suffixList)
		}
		return nil
	})
	if err == nil && isMissing && cluster.GetHistoryStart() != 0 {
		slog.Warn("the metadata of the link index was lost and has its defaults again; run verify --repair, and check the list of blocks, which may be lost too")
	}
	return suffixList, cmp.Or(storedTimestamp, commitTimestamp), err
}

// splitTables gives each busy table its own shards, so that a new cluster uses
// several leaders from the start. Later splits balance the stores. The redirect
// table has few writes, and starts in the last shard of the page table.
func splitTables(ctx context.Context, cluster *client.Client) error {
	for _, table := range []struct {
		name       string
		boundaries []string
	}{
		{schema.PageTable, schema.URLKeyBoundaries},
		{schema.InlinkTable, schema.URLKeyBoundaries},
		{schema.ClusterMemberTable, []string{""}},
		{schema.ClusterSizeTable, []string{""}},
		{schema.DomainTable, []string{""}},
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
// index was created.
func (c *Cache) GetCreationTimestamp() client.Timestamp {
	return cmp.Or(c.cluster.GetHistoryStart(), c.current.Load().creationTimestamp)
}

func newSchemaVersionError(version string) error {
	return fmt.Errorf("%w: stored version is %q, expected %q", schema.ErrIncompatibleSchema, version, schema.SchemaVersion)
}
