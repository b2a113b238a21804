package linkindex

import (
	"context"
	"fmt"
	"iter"

	"github.com/cutwater/cutwater/client"
)

// Cluster describes the live pages that have one content hash.
type Cluster struct {
	ContentHash string
	Size        int64
	// CanonicalURL is the shortest member, ties broken bytewise.
	CanonicalURL string
}

type clusterMember struct{ contentHash, url string }

func buildSizeKey(contentHash string) client.Key {
	return client.Key{Table: clusterSizeTable, Row: encodeClusterKey(contentHash), Column: valueColumn}
}

func buildMemberKey(contentHash, url string) client.Key {
	return client.Key{Table: clusterMemberTable, Row: encodeMemberKey(contentHash, url), Column: valueColumn}
}

// moveClusterMember moves the page url between two clusters. An empty hash means
// no cluster.
func moveClusterMember(transaction client.ReadWriter, url, oldHash, newHash string) {
	if oldHash == newHash {
		return
	}
	if oldHash != "" {
		transaction.Delete(buildMemberKey(oldHash, url))
		transaction.Add(buildSizeKey(oldHash), decrement...)
	}
	if newHash != "" {
		transaction.Set(buildMemberKey(newHash, url), nil)
		transaction.Add(buildSizeKey(newHash), increment...)
	}
}

// GetClusterSizes returns the number of live pages that have each of contentHashes.
func GetClusterSizes(ctx context.Context, reader client.Reader, contentHashes []string) ([]int64, error) {
	keys := make([]client.Key, len(contentHashes))
	for index, contentHash := range contentHashes {
		keys[index] = buildSizeKey(contentHash)
	}
	return sumFirstValues(ctx, reader, keys)
}

// ListClusterMembers returns up to limit URLs of the live pages that have
// contentHash, ordered by length and then bytewise, so the first of all is the
// canonical URL. If afterURL is not empty, the list starts after that URL. A
// limit of zero means all.
func ListClusterMembers(ctx context.Context, reader client.Reader, contentHash, afterURL string, limit int) ([]string, error) {
	rows := client.NewPrefixRange(clusterMemberTable, encodeClusterKey(contentHash))
	rows.Limit = limit
	if afterURL != "" {
		if err := validateURL(afterURL); err != nil {
			return nil, err
		}
		rows.Start = encodeMemberKey(contentHash, afterURL) + "\x00"
	}
	return collectRows(decodeRows(scanClusterMembers(ctx, reader, rows), func(member clusterMember) (string, error) {
		return member.url, nil
	}))
}

// ScanClusters yields every cluster, in order of content hash. Any error ends the
// sequence.
func ScanClusters(ctx context.Context, reader client.Reader) iter.Seq2[Cluster, error] {
	return joinCanonicalURLs(scanClusterSizes(ctx, reader, client.Range{Table: clusterSizeTable}), scanClusterMembers(ctx, reader, client.Range{Table: clusterMemberTable}))
}

func joinCanonicalURLs(sizes iter.Seq2[Cluster, error], members iter.Seq2[clusterMember, error]) iter.Seq2[Cluster, error] {
	return func(yield func(Cluster, error) bool) {
		// Both tables are ordered by content hash, so one pass joins them.
		nextMember, stop := iter.Pull2(members)
		defer stop()
		for cluster, err := range sizes {
			for err == nil && cluster.CanonicalURL == "" {
				member, memberErr, found := nextMember()
				switch {
				case memberErr != nil:
					err = memberErr
				case !found || member.contentHash > cluster.ContentHash:
					err = fmt.Errorf("cluster %q has size %d but no member row; the index is damaged, and verify --repair corrects it", cluster.ContentHash, cluster.Size)
				case member.contentHash == cluster.ContentHash:
					cluster.CanonicalURL = member.url
				}
			}
			if !yield(cluster, err) || err != nil {
				return
			}
		}
	}
}

func scanClusterMembers(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[clusterMember, error] {
	return decodeRows(reader.Scan(ctx, rows), decodeMemberCell)
}

func decodeMemberCell(cell client.Cell) (clusterMember, error) {
	contentHash, url, ok := decodeMemberKey(cell.Row)
	if !ok || cell.Column != valueColumn || len(cell.Value) > 0 {
		return clusterMember{}, &MalformedRowError{Key: cell.Key}
	}
	return clusterMember{contentHash: contentHash, url: url}, nil
}

// scanClusterSizes yields clusters without their canonical URL.
func scanClusterSizes(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Cluster, error] {
	return decodeRows(reader.ScanCounters(ctx, rows), decodeSizeCounter)
}

func decodeSizeCounter(counter client.Counter) (Cluster, error) {
	contentHash, remainder, ok := cutClusterKey(counter.Row)
	if !ok || remainder != "" || counter.Column != valueColumn || len(counter.Values) > 1 {
		return Cluster{}, &MalformedRowError{Key: counter.Key}
	}
	return Cluster{ContentHash: contentHash, Size: counter.GetValue(0)}, nil
}
