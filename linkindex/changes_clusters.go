package linkindex

import (
	"context"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
)

const (
	// clusterBatchSize is the number of clusters whose sizes are read together.
	clusterBatchSize = 2048
	// maxCanonicalLookups bounds the concurrent reads of canonical URLs.
	maxCanonicalLookups = 32
)

// changedCluster is a cluster with what an interval wrote to its member rows.
type changedCluster struct {
	// Cluster has the first of the written members that exist as its canonical URL.
	Cluster
	// writtenCount is the number of those members.
	writtenCount int64
	hasChanged   bool
}

// visitClusters follows the members and not the size, since the canonical URL can
// change without it.
func (s *changeScan) visitClusters(ctx context.Context) error {
	var clusters []changedCluster
	err := s.visitRange(ctx, client.Range{Table: clusterMemberTable}, func(change *client.Change) error {
		contentHash, url, ok := decodeMemberKey(change.Row)
		if !ok {
			return &MalformedRowError{Key: change.Key}
		}
		if len(clusters) == 0 || clusters[len(clusters)-1].ContentHash != contentHash {
			if len(clusters) == clusterBatchSize {
				if err := s.flushClusters(ctx, clusters); err != nil {
					return err
				}
				clusters = clusters[:0]
			}
			clusters = append(clusters, changedCluster{Cluster: Cluster{ContentHash: strings.Clone(contentHash)}})
		}
		cluster := &clusters[len(clusters)-1]
		// A member's writes alternate between joining and leaving.
		cluster.hasChanged = cluster.hasChanged || change.First.IsDelete == change.Last.IsDelete
		if !change.Last.IsDelete {
			if cluster.writtenCount++; cluster.writtenCount == 1 {
				cluster.CanonicalURL = strings.Clone(url)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.flushClusters(ctx, clusters)
}

// flushClusters reads the size of each cluster, and its canonical URL only if it has
// members that the interval did not write.
func (s *changeScan) flushClusters(ctx context.Context, clusters []changedCluster) error {
	keys := make([]client.Key, len(clusters))
	for index := range clusters {
		keys[index] = buildSizeKey(clusters[index].ContentHash)
	}
	sizes, err := sumFirstValues(ctx, s.snapshot, keys)
	if err != nil {
		return err
	}
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(maxCanonicalLookups)
	for index := range clusters {
		cluster := &clusters[index]
		if cluster.Size = sizes[index]; cluster.hasChanged && cluster.Size != cluster.writtenCount {
			lookups.Go(func() error { return s.readCanonicalURL(lookupContext, &cluster.Cluster) })
		}
	}
	err = lookups.Wait()
	for index := 0; index < len(clusters) && err == nil; index++ {
		if clusters[index].hasChanged {
			err = s.OnCluster(clusters[index].Cluster)
		}
	}
	return err
}

func (s *changeScan) readCanonicalURL(ctx context.Context, cluster *Cluster) error {
	members, err := ListClusterMembers(ctx, s.snapshot, cluster.ContentHash, "", 1)
	switch {
	case err != nil:
		return err
	case len(members) == 0:
		return fmt.Errorf("cluster %q has size %d but no member row", cluster.ContentHash, cluster.Size)
	default:
		cluster.CanonicalURL = members[0]
		return nil
	}
}
