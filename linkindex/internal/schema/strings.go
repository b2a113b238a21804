package schema

import (
	"strings"
	"unsafe"

	"github.com/cockroachdb/crlib/crbytes"

	"github.com/cutwater/cutwater/client"
)

// An arena's chunks double between these sizes.
const minArenaChunkBytes, maxArenaChunkBytes = 1 << 10, 16 << 10

// StringArena allocates many short immutable strings from a few large chunks.
type StringArena struct {
	chunk strings.Builder
	start int
}

// beginString returns a builder with capacity for byteCount more bytes. What the
// caller writes to it becomes the result of the next endString.
func (a *StringArena) beginString(byteCount int) *strings.Builder {
	if a.chunk.Cap()-a.chunk.Len() < byteCount {
		chunkBytes := min(max(2*a.chunk.Cap(), minArenaChunkBytes), maxArenaChunkBytes)
		a.chunk.Reset()
		a.chunk.Grow(max(byteCount, chunkBytes))
	}
	a.start = a.chunk.Len()
	return &a.chunk
}

func (a *StringArena) endString() string { return a.chunk.String()[a.start:] }

// CopyString returns a copy of text in the arena.
func (a *StringArena) CopyString(text string) string {
	a.beginString(len(text)).WriteString(text)
	return a.endString()
}

// EncodeURLKey is the function EncodeURLKey with a result in the arena.
func (a *StringArena) EncodeURLKey(url string) string {
	writeURLKey(a.beginString(len(url)), url)
	return a.endString()
}

// DecodeURLKey is the function DecodeURLKey with a result in the arena.
func (a *StringArena) DecodeURLKey(key string) (url string, ok bool) {
	return writeKeyURL(a.beginString(len(key)+len(httpsPrefix)), key)
}

// AliasString returns a string that is valid until content is modified.
func AliasString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}

// AliasEntryKey returns the row and the column of entry, without its table and without a copy.
func AliasEntryKey(entry *client.Entry) client.Key {
	return client.Key{Row: AliasString(entry.Row), Column: AliasString(entry.Column)}
}

// countSharedBytes returns the length of the longest common prefix. It copies neither string.
func countSharedBytes(a, b string) int {
	return crbytes.CommonPrefix(unsafe.Slice(unsafe.StringData(a), len(a)), unsafe.Slice(unsafe.StringData(b), len(b)))
}
