package schema

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/cutwater/cutwater/client"
)

// Cluster describes the live pages that have one content hash.
type Cluster struct {
	ContentHash string
	Size        int64
	// CanonicalURL is the shortest member, ties broken bytewise.
	CanonicalURL string
	// PreferredURL is the member to show, or empty. It is not stored, but computed from the pages.
	PreferredURL string
}

// ClusterMember is a row of ClusterMemberTable.
type ClusterMember struct{ ContentHash, URL string }

// A content hash may hold any byte, so its key escapes zero bytes and ends in a
// terminator. Keys then sort as the hashes do, and none is a prefix of another.
const (
	escapedZero       = "\x00\xff"
	clusterTerminator = "\x00\x01"
)

// EncodeClusterKey returns the row of a cluster's size, which is also the prefix
// of its member rows.
func EncodeClusterKey(contentHash string) string {
	return escapeZeros(contentHash) + clusterTerminator
}

func escapeZeros(contentHash string) string {
	return strings.ReplaceAll(contentHash, "\x00", escapedZero)
}

// cutClusterKey decodes the cluster key at the start of row.
func cutClusterKey(row string) (contentHash, remainder string, ok bool) {
	escaped, remainder, ok := strings.Cut(row, clusterTerminator)
	if !ok || strings.Count(escaped, "\x00") != strings.Count(escaped, escapedZero) {
		return "", "", false
	}
	return strings.ReplaceAll(escaped, escapedZero, "\x00"), remainder, true
}

// EncodeMemberKey returns a row that sorts, within its cluster, by the length of
// url and then bytewise. The first row is therefore the canonical URL.
func EncodeMemberKey(contentHash, url string) string {
	row, _ := appendMemberKey(nil, contentHash, url)
	return string(row)
}

// appendMemberKey appends to an empty buffer. The result starts with the cluster key.
func appendMemberKey(buffer []byte, contentHash, url string) (row []byte, clusterKeyLength int) {
	row = append(append(buffer, escapeZeros(contentHash)...), clusterTerminator...)
	return append(binary.BigEndian.AppendUint16(row, uint16(len(url))), url...), len(row)
}

func decodeMemberKey(row string) (contentHash, url string, ok bool) {
	contentHash, remainder, ok := cutClusterKey(row)
	if !ok || len(remainder) < 2 || int(remainder[0])<<8|int(remainder[1]) != len(remainder)-2 {
		return "", "", false
	}
	return contentHash, remainder[2:], true
}

// BuildSizeKey returns the counter of the size of a cluster.
func BuildSizeKey(contentHash string) client.Key {
	return client.Key{Table: ClusterSizeTable, Row: EncodeClusterKey(contentHash), Column: ValueColumn}
}

// ReadClusterSizes returns the number of live pages that have each of contentHashes.
func ReadClusterSizes(ctx context.Context, reader client.Reader, contentHashes []string) ([]int64, error) {
	keys := make([]client.Key, len(contentHashes))
	for index, contentHash := range contentHashes {
		keys[index] = BuildSizeKey(contentHash)
	}
	return SumFirstValues(ctx, reader, keys)
}

// BuildMemberKey returns the empty cell that makes url a member of a cluster.
func BuildMemberKey(contentHash, url string) client.Key {
	return client.Key{Table: ClusterMemberTable, Row: EncodeMemberKey(contentHash, url), Column: ValueColumn}
}

// BuildSizeCorrectionKey returns the cell that a repair deletes with its correction of a size,
// which may change no member. The cell never exists. Its row sorts before those of the members,
// and is in their partition.
func BuildSizeCorrectionKey(contentHash string) client.Key {
	return client.Key{Table: ClusterMemberTable, Row: EncodeClusterKey(contentHash), Column: ValueColumn}
}

// BuildDeclarationChangeKey returns the cell that the observer deletes if a member changes noindex
// or its declared canonical URL. The cell never exists, and belongs to that page alone.
func BuildDeclarationChangeKey(contentHash, url string) client.Key {
	return client.Key{Table: ClusterMemberTable, Row: EncodeMemberKey(contentHash, url), Column: declarationColumn}
}

// ClusterWriter applies changes of members to one transaction.
type ClusterWriter struct {
	Transaction client.ReadWriter
	// row is reused, since the transaction copies it.
	row []byte
}

// MoveMember moves the page url between two clusters. An empty hash means no cluster.
func (w *ClusterWriter) MoveMember(url, oldHash, newHash string) {
	if oldHash == newHash {
		return
	}
	if oldHash != "" {
		memberKey, sizeKey := w.buildKeys(oldHash, url)
		w.Transaction.Delete(memberKey)
		w.Transaction.Add(sizeKey, decrement...)
	}
	if newHash != "" {
		memberKey, sizeKey := w.buildKeys(newHash, url)
		w.Transaction.Set(memberKey, nil)
		w.Transaction.Add(sizeKey, increment...)
	}
}

// buildKeys returns the results of BuildMemberKey and BuildSizeKey, which alias w.row.
func (w *ClusterWriter) buildKeys(contentHash, url string) (memberKey, sizeKey client.Key) {
	row, clusterKeyLength := appendMemberKey(w.row[:0], contentHash, url)
	w.row = row
	return client.Key{Table: ClusterMemberTable, Row: AliasString(row), Column: ValueColumn},
		client.Key{Table: ClusterSizeTable, Row: AliasString(row[:clusterKeyLength]), Column: ValueColumn}
}

// DecodeMemberCell inverts BuildMemberKey, or fails with a *MalformedRowError.
func DecodeMemberCell(cell client.Cell) (ClusterMember, error) {
	contentHash, url, ok := decodeMemberKey(cell.Row)
	if !ok || cell.Column != ValueColumn || len(cell.Value) > 0 {
		return ClusterMember{}, &MalformedRowError{Key: cell.Key}
	}
	return ClusterMember{ContentHash: contentHash, URL: url}, nil
}

// DecodeMemberChange returns an empty url for the correction of a size.
func DecodeMemberChange(change *client.Change) (contentHash, url string, ok bool) {
	if contentHash, url, ok = decodeMemberKey(change.Row); !ok {
		contentHash, _, ok = cutClusterKey(change.Row)
		ok = ok && change.Last.IsDelete && change.Key == BuildSizeCorrectionKey(contentHash)
	}
	return contentHash, url, ok && (change.Column == ValueColumn || (change.Column == declarationColumn && change.Last.IsDelete))
}

// DecodeSizeCounter returns a cluster without its URLs, or a *MalformedRowError.
func DecodeSizeCounter(counter client.Counter) (Cluster, error) {
	contentHash, remainder, ok := cutClusterKey(counter.Row)
	if !ok || remainder != "" || counter.Column != ValueColumn || len(counter.Values) > 1 {
		return Cluster{}, &MalformedRowError{Key: counter.Key}
	}
	return Cluster{ContentHash: contentHash, Size: counter.GetValue(0)}, nil
}
