package linkindex

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/linkindex/internal/metadata"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// metadataCopy has what an open Index caches of MetadataTable. It is stored on the coordinators, as JSON.
type metadataCopy struct {
	SchemaVersion     string           `json:"schema_version"`
	CreationTimestamp client.Timestamp `json:"creation_timestamp"`
	// SuffixListHash stands for the list, which all releases so far have built in.
	SuffixListHash []byte           `json:"suffix_list_sha256"`
	RankingPhase   ranking.Phase    `json:"ranking_phase"`
	RankingSince   client.Timestamp `json:"ranking_since"`
	// Version8Start is the commit timestamp of schema.ReferrerPartitionKey, or zero without that cell.
	Version8Start client.Timestamp `json:"version_8_start,omitzero"`
}

func hashSuffixList(suffixList []byte) []byte {
	hash := sha256.Sum256(suffixList)
	return hash[:]
}

// StoreMetadataCopy lets OpenForQueries succeed while the shard of MetadataTable is unavailable.
// Every gateway calls it at its start, after a restore, and once the ranking views are complete.
func (x *Index) StoreMetadataCopy(ctx context.Context) error {
	return admin.New(x.cluster).StoreMetadataCopy(ctx, func() ([]byte, error) {
		historyStart, timeline := x.cluster.GetHistoryStart(), x.cluster.GetTimeline()
		snapshot, err := x.cluster.NewSnapshot(ctx)
		if err != nil {
			return nil, err
		}
		cells, cellsErr := snapshot.BatchGet(ctx, []client.Key{schema.SchemaVersionKey, schema.SuffixListKey, schema.ReferrerPartitionKey})
		state, stateErr := ranking.ReadState(ctx, snapshot)
		if err := cmp.Or(cellsErr, stateErr); err != nil {
			return nil, err
		}
		stored := metadataCopy{
			SchemaVersion: string(cells[0].Value), CreationTimestamp: cells[1].Timestamp, SuffixListHash: hashSuffixList(cells[1].Value),
			RankingPhase: state.Phase, RankingSince: state.Since,
		}
		if cells[2].Exists {
			stored.Version8Start = cells[2].Timestamp
		}
		x.cacheVersion8Start(stored, historyStart, timeline)
		return json.Marshal(stored)
	})
}

// cacheVersion8Start lets isVersion8Snapshot succeed while the shard of MetadataTable is unavailable.
func (x *Index) cacheVersion8Start(stored metadataCopy, historyStart client.Timestamp, timeline client.Timeline) {
	if stored.Version8Start != 0 {
		x.version8Start.Store(&version8Start{stored.Version8Start, historyStart, timeline})
	}
}

// openWithFallback is Open, with the result of StoreMetadataCopy in place of an unavailable shard.
func openWithFallback(ctx context.Context, cluster *client.Client) (*Index, error) {
	x, openErr := Open(ctx, cluster)
	if !errors.Is(openErr, client.ErrUnavailable) {
		return x, openErr
	}
	loaded, isLoaded := loadMetadataCopy(ctx, cluster)
	if !isLoaded || !bytes.Equal(loaded.SuffixListHash, hashSuffixList(domain.GetDefaultSuffixList())) {
		return nil, openErr
	}
	cache, err := metadata.NewDefaultCache(cluster, loaded.CreationTimestamp, loaded.historyStart)
	if err != nil {
		return nil, err
	}
	x = newIndex(cluster, cache)
	loaded.fillCaches(x)
	return x, nil
}

// loadedMetadataCopy has the history start and the timeline of the client from before it read the
// copy. If either has changed since, the caches count as outdated.
type loadedMetadataCopy struct {
	metadataCopy
	historyStart client.Timestamp
	timeline     client.Timeline
}

// loadMetadataCopy returns false unless the current timeline has a copy of a supported schema.
func loadMetadataCopy(ctx context.Context, cluster *client.Client) (loaded loadedMetadataCopy, isLoaded bool) {
	loaded.historyStart, loaded.timeline = cluster.GetHistoryStart(), cluster.GetTimeline()
	content, err := admin.New(cluster).GetMetadataCopy(ctx)
	isLoaded = err == nil && json.Unmarshal(content, &loaded.metadataCopy) == nil && schema.IsSupportedSchema(loaded.SchemaVersion)
	return loaded, isLoaded
}

func (c loadedMetadataCopy) fillCaches(x *Index) {
	x.ranking.SetKnownState(ranking.State{Phase: c.RankingPhase, Since: c.RankingSince}, c.timeline)
	x.cacheVersion8Start(c.metadataCopy, c.historyStart, c.timeline)
}

// refillCachesFromCopy fills the caches that a new timeline has invalidated, while the shard of MetadataTable is unavailable.
func refillCachesFromCopy(ctx context.Context, x *Index) {
	if loaded, isLoaded := loadMetadataCopy(ctx, x.cluster); isLoaded {
		loaded.fillCaches(x)
	}
}
