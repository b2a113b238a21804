package ranking

import (
	"strings"

	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// An arena's chunks double between these sizes.
const minArenaChunkBytes, maxArenaChunkBytes = 4 << 10, 8 << 20

// arena has the rows and values that a batch builds.
type arena struct{ chunk []byte }

// allocateBytes returns an empty slice with a capacity of byteCount.
func (a *arena) allocateBytes(byteCount int) []byte {
	if cap(a.chunk)-len(a.chunk) < byteCount {
		a.chunk = make([]byte, 0, max(min(2*cap(a.chunk), maxArenaChunkBytes), minArenaChunkBytes, byteCount))
	}
	start := len(a.chunk)
	a.chunk = a.chunk[:start+byteCount]
	return a.chunk[start:start:len(a.chunk)]
}

func (a *arena) copyBytes(content []byte) []byte {
	return append(a.allocateBytes(len(content)), content...)
}

// joinParts equals the function joinParts.
func (a *arena) joinParts(first, second string) string {
	return schema.AliasString(appendParts(a.allocateBytes(partLengthBytes+len(first)+len(second)), first, second))
}

// removeDomain returns a short form of url, whose domain is domainName.
func (a *arena) removeDomain(url, domainName string) string {
	before, after, _ := strings.Cut(url, domainName)
	return a.joinParts(before, after)
}

// buildURLRankRow is buildRankRow for url, whose domain is domainName.
func (a *arena) buildURLRankRow(position, domainName, url string) string {
	if position == "" {
		return ""
	}
	row := a.allocateBytes(len(position) + len(domainName) + len(domainSeparator) + len(url))
	return schema.AliasString(append(append(append(append(row, position...), domainName...), domainSeparator...), url...))
}
