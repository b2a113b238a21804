package linkindex

import (
	"context"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// clusterBatchSize is the number of clusters whose sizes are read together.
	clusterBatchSize = 2048
	// maxCanonicalLookups bounds the concurrent reads of canonical and preferred URLs.
	maxCanonicalLookups = 128
)

// changedCluster is a cluster with what an interval wrote to its member rows.
type changedCluster struct {
	// Cluster has the first of the written members that exist as its canonical URL.
	Cluster
	// writtenCount is the number of those members.
	writtenCount int64
	hasChanged   bool
}

// splitClusters follows the members and not the size, since the canonical URL can
// change without it.
func (s *changeScan) splitClusters(ctx context.Context) iter.Seq2[ChangePart, error] {
	newPart := func(clusters []changedCluster) ChangePart {
		return func(ctx context.Context, handlers ChangeHandlers) error {
			return s.visitClusters(ctx, clusters, handlers)
		}
	}
	return func(yield func(ChangePart, error) bool) {
		var clusters []changedCluster
		for change, err := range s.snapshot.ScanChanges(ctx, s.getRange(schema.ClusterMemberTable), s.since) {
			contentHash, url, ok := schema.DecodeMemberChange(&change)
			if err == nil && !ok && !change.Last.IsDelete {
				err = &MalformedRowError{Key: change.Key}
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if !ok {
				// A repair has deleted a malformed row.
				continue
			}
			if len(clusters) == 0 || clusters[len(clusters)-1].ContentHash != contentHash {
				if len(clusters) == clusterBatchSize {
					if !yield(newPart(clusters), nil) {
						return
					}
					clusters = make([]changedCluster, 0, clusterBatchSize)
				}
				clusters = append(clusters, changedCluster{Cluster: Cluster{ContentHash: strings.Clone(contentHash)}})
			}
			clusters[len(clusters)-1].addMemberChange(url, &change)
		}
		if len(clusters) > 0 {
			yield(newPart(clusters), nil)
		}
	}
}

func (c *changedCluster) addMemberChange(url string, change *client.Change) {
	// A member's writes alternate between joining and leaving. One that has left and joined
	// again may have other declarations.
	hasJoinedAndLeft := !change.First.IsDelete && change.Last.IsDelete
	c.hasChanged = c.hasChanged || url == "" || !hasJoinedAndLeft
	if !change.Last.IsDelete {
		if c.writtenCount++; c.writtenCount == 1 {
			c.CanonicalURL = strings.Clone(url)
		}
	}
}

// visitClusters reads the size of each cluster, and its members unless the interval has written
// the only one.
func (s *changeScan) visitClusters(ctx context.Context, clusters []changedCluster, handlers ChangeHandlers) error {
	keys := make([]client.Key, len(clusters))
	for index := range clusters {
		keys[index] = schema.BuildSizeKey(clusters[index].ContentHash)
	}
	sizes, err := schema.SumFirstValues(ctx, s.snapshot, keys)
	if err != nil {
		return err
	}
	lookups, lookupContext := errgroup.WithContext(ctx)
	lookups.SetLimit(maxCanonicalLookups)
	var singletons []election
	for index := range clusters {
		cluster := &clusters[index]
		if cluster.Size = sizes[index]; cluster.Size == 0 {
			// It has members only if a repair has yet to correct them or the size.
			cluster.CanonicalURL = ""
		} else if cluster.Size == 1 && cluster.writtenCount == 1 {
			singletons = append(singletons, election{&cluster.Cluster, []string{cluster.CanonicalURL}})
		} else if cluster.hasChanged {
			lookups.Go(func() error { return s.readClusterURLs(lookupContext, cluster) })
		}
	}
	for batch := range slices.Chunk(singletons, maxVotersPerRead) {
		lookups.Go(func() error { return electPreferredURLs(lookupContext, s.snapshot, batch) })
	}
	err = lookups.Wait()
	for index := 0; index < len(clusters) && err == nil; index++ {
		if clusters[index].hasChanged {
			err = handlers.OnCluster(clusters[index].Cluster)
		}
	}
	return err
}

func (s *changeScan) readClusterURLs(ctx context.Context, cluster *changedCluster) error {
	members, err := ListClusterMembers(ctx, s.snapshot, cluster.ContentHash, "", MaxVotingMembers)
	switch {
	case err != nil:
		return err
	case len(members) == 0:
		// A repair has yet to correct the members or the size, and that commit reports the cluster.
		cluster.hasChanged = false
		return nil
	default:
		cluster.CanonicalURL = members[0]
		return electPreferredURLs(ctx, s.snapshot, []election{{&cluster.Cluster, members}})
	}
}
