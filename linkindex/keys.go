package linkindex

import (
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/cockroachdb/crlib/crbytes"
)

// MetadataTable has the schema version and the suffix list. It is all that Open writes.
const MetadataTable = "linkindex"

// The other tables, and the columns. Names are short because every cell carries them.
const (
	pageTable          = "pg"
	inlinkTable        = "ln"
	clusterMemberTable = "cm"
	clusterSizeTable   = "cs"
	domainTable        = "dm"
	redirectTable      = "rd"
	hiddenLinkTable    = "hl"
	// blockTable sorts next to MetadataTable, and so shares its shard.
	blockTable = MetadataTable + "_blocks"

	sourceColumn   = "s"
	indexedColumn  = "i"
	sightingColumn = "t"
	// declarationColumn, in clusterMemberTable, has only tombstones.
	declarationColumn = "d"
	// valueColumn is the only column of every table but pageTable.
	valueColumn = "v"
)

const (
	httpPrefix  = "http://"
	httpsPrefix = "https://"
	httpMarker  = 'h'
	httpsMarker = 's'
)

// splitURL splits a URL into its scheme marker, its host, and the remainder from
// the port on. ok is false unless url is http or https and has no zero byte,
// which holds for every normalized URL.
func splitURL(url string) (marker byte, host, remainder string, ok bool) {
	marker = httpsMarker
	afterScheme, ok := strings.CutPrefix(url, httpsPrefix)
	if !ok {
		marker = httpMarker
		afterScheme, ok = strings.CutPrefix(url, httpPrefix)
	}
	if !ok || strings.IndexByte(afterScheme, 0) >= 0 {
		return 0, "", "", false
	}
	host, _, _ = strings.Cut(afterScheme, "/")
	// A colon inside the brackets of an IPv6 address does not start the port.
	if colon := strings.LastIndexByte(host, ':'); colon >= 0 && !strings.HasSuffix(host, "]") {
		host = host[:colon]
	}
	return marker, host, afterScheme[len(host):], true
}

// getOrigin returns url, which splitURL must accept, without its path and query.
func getOrigin(url string) string {
	hostStart := strings.IndexByte(url, '/') + len("//")
	if length := strings.IndexByte(url[hostStart:], '/'); length >= 0 {
		return url[:hostStart+length]
	}
	return url
}

// hasOrigin reports whether url is origin, a result of getOrigin or "", and a path.
func hasOrigin(url, origin string) bool {
	return len(url) > len(origin) && url[len(origin)] == '/' && url[:len(origin)] == origin
}

// writeURLKey writes the key of url, which splitURL must accept: the host with
// its labels reversed, "/", the scheme marker and the remainder. Since "/" is
// the byte after ".", the keys of a host and its subdomains form one range. A
// key has no zero byte and is shorter than url.
func writeURLKey(key *strings.Builder, url string) {
	marker, host, remainder, _ := splitURL(url)
	writeReversedHost(key, host)
	key.WriteByte('/')
	key.WriteByte(marker)
	key.WriteString(remainder)
}

func writeReversedHost(output *strings.Builder, host string) {
	for dot := strings.LastIndexByte(host, '.'); dot >= 0; dot = strings.LastIndexByte(host, '.') {
		output.WriteString(host[dot+1:])
		output.WriteByte('.')
		host = host[:dot]
	}
	output.WriteString(host)
}

func encodeURLKey(url string) string {
	var key strings.Builder
	key.Grow(len(url))
	writeURLKey(&key, url)
	return key.String()
}

// decodeURLKey inverts encodeURLKey. ok is false if no URL has this key.
func decodeURLKey(key string) (url string, ok bool) {
	var output strings.Builder
	output.Grow(len(key) + len(httpsPrefix))
	return writeKeyURL(&output, key)
}

// writeKeyURL is decodeURLKey with a result that is appended to output.
func writeKeyURL(output *strings.Builder, key string) (url string, ok bool) {
	reversedHost, tail, _ := strings.Cut(key, "/")
	start := output.Len()
	switch {
	case tail == "":
		return "", false
	case tail[0] == httpsMarker:
		output.WriteString(httpsPrefix)
	case tail[0] == httpMarker:
		output.WriteString(httpPrefix)
	default:
		return "", false
	}
	writeReversedHost(output, reversedHost)
	output.WriteString(tail[1:])
	url = output.String()[start:]
	_, host, _, ok := splitURL(url)
	return url, ok && len(host) == len(reversedHost)
}

// A content hash may hold any byte, so its key escapes zero bytes and ends in a
// terminator. Keys then sort as the hashes do, and none is a prefix of another.
const (
	escapedZero       = "\x00\xff"
	clusterTerminator = "\x00\x01"
)

// encodeClusterKey returns the row of a cluster's size, which is also the prefix
// of its member rows.
func encodeClusterKey(contentHash string) string {
	return strings.ReplaceAll(contentHash, "\x00", escapedZero) + clusterTerminator
}

// cutClusterKey decodes the cluster key at the start of row.
func cutClusterKey(row string) (contentHash, remainder string, ok bool) {
	escaped, remainder, ok := strings.Cut(row, clusterTerminator)
	if !ok || strings.Count(escaped, "\x00") != strings.Count(escaped, escapedZero) {
		return "", "", false
	}
	return strings.ReplaceAll(escaped, escapedZero, "\x00"), remainder, true
}

// encodeMemberKey returns a row that sorts, within its cluster, by the length of
// url and then bytewise. The first row is therefore the canonical URL.
func encodeMemberKey(contentHash, url string) string {
	var length [2]byte
	binary.BigEndian.PutUint16(length[:], uint16(len(url)))
	return encodeClusterKey(contentHash) + string(length[:]) + url
}

func decodeMemberKey(row string) (contentHash, url string, ok bool) {
	contentHash, remainder, ok := cutClusterKey(row)
	if !ok || len(remainder) < 2 || int(remainder[0])<<8|int(remainder[1]) != len(remainder)-2 {
		return "", "", false
	}
	return contentHash, remainder[2:], true
}

// An arena's chunks double between these sizes.
const minArenaChunkBytes, maxArenaChunkBytes = 1 << 10, 16 << 10

// stringArena allocates many short immutable strings from a few large chunks.
type stringArena struct {
	chunk strings.Builder
	start int
}

// beginString returns a builder with capacity for byteCount more bytes. What the
// caller writes to it becomes the result of the next endString.
func (a *stringArena) beginString(byteCount int) *strings.Builder {
	if a.chunk.Cap()-a.chunk.Len() < byteCount {
		chunkBytes := min(max(2*a.chunk.Cap(), minArenaChunkBytes), maxArenaChunkBytes)
		a.chunk.Reset()
		a.chunk.Grow(max(byteCount, chunkBytes))
	}
	a.start = a.chunk.Len()
	return &a.chunk
}

func (a *stringArena) endString() string { return a.chunk.String()[a.start:] }

func (a *stringArena) copyString(text string) string {
	a.beginString(len(text)).WriteString(text)
	return a.endString()
}

// aliasString returns a string that is valid until content is modified.
func aliasString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}

// countSharedBytes returns the length of the longest common prefix. It copies neither string.
func countSharedBytes(a, b string) int {
	return crbytes.CommonPrefix(unsafe.Slice(unsafe.StringData(a), len(a)), unsafe.Slice(unsafe.StringData(b), len(b)))
}
