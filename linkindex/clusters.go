package linkindex

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// Cluster has the Size, the CanonicalURL and the PreferredURL of the live pages with one ContentHash.
type Cluster = schema.Cluster

// GetClusterSizes returns the number of live pages that have each of contentHashes.
func GetClusterSizes(ctx context.Context, reader client.Reader, contentHashes []string) ([]int64, error) {
	return schema.ReadClusterSizes(ctx, reader, contentHashes)
}

// ListClusterMembers returns up to limit URLs of the live pages that have
// ContentHash, ordered by length and then bytewise, so the first of all is the
// canonical URL. If afterURL is not empty, the list starts after that URL. A
// limit of zero means all.
func ListClusterMembers(ctx context.Context, reader client.Reader, contentHash, afterURL string, limit int) ([]string, error) {
	rows := client.NewPrefixRange(schema.ClusterMemberTable, schema.EncodeClusterKey(contentHash))
	rows.Limit = limit
	if afterURL != "" {
		if err := schema.ValidateURL(afterURL); err != nil {
			return nil, err
		}
		rows.Start = schema.EncodeMemberKey(contentHash, afterURL) + "\x00"
	}
	return schema.CollectRows(schema.DecodeRows(scanClusterMembers(ctx, reader, rows), func(member schema.ClusterMember) (string, error) {
		return member.URL, nil
	}))
}

// ScanClusters yields every cluster, in order of content hash. Any error ends the
// sequence.
func ScanClusters(ctx context.Context, reader client.Reader) iter.Seq2[Cluster, error] {
	return runElections(ctx, reader, joinVoters(scanClusterSizes(ctx, reader, client.Range{Table: schema.ClusterSizeTable}), scanClusterMembers(ctx, reader, client.Range{Table: schema.ClusterMemberTable})))
}

// joinVoters yields each of sizes with its canonical URL and its voting members.
func joinVoters(sizes iter.Seq2[Cluster, error], members iter.Seq2[schema.ClusterMember, error]) iter.Seq2[election, error] {
	return func(yield func(election, error) bool) {
		// Both tables are ordered by content hash, so one pass joins them.
		nextMember, stop := iter.Pull2(members)
		defer stop()
		member, memberErr, hasMember := nextMember()
		for cluster, err := range sizes {
			var voters []string
			for ; err == nil && memberErr == nil && hasMember && member.ContentHash <= cluster.ContentHash && len(voters) < MaxVotingMembers; member, memberErr, hasMember = nextMember() {
				if member.ContentHash == cluster.ContentHash {
					voters = append(voters, member.URL)
				}
			}
			if err = cmp.Or(err, memberErr); len(voters) > 0 {
				cluster.CanonicalURL = voters[0]
			} else if err == nil {
				err = fmt.Errorf("cluster %q has size %d but no member row; the index is damaged, and verify --repair corrects it", cluster.ContentHash, cluster.Size)
			}
			if !yield(election{&cluster, voters}, err) || err != nil {
				return
			}
		}
	}
}

func scanClusterMembers(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[schema.ClusterMember, error] {
	return schema.DecodeRows(reader.Scan(ctx, rows), schema.DecodeMemberCell)
}

// scanClusterSizes yields clusters without their canonical URL.
func scanClusterSizes(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Cluster, error] {
	return schema.DecodeRows(reader.ScanCounters(ctx, rows), schema.DecodeSizeCounter)
}
