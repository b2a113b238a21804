package schema

import (
	"math"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// This file and inlinks_decoder.go hold all that depends on how reverse links and
// inbound counts are stored:
//
//	target key, inlinkSeparator                      counter of links
//	target key, inlinkSeparator, relative source key  crawl.Rel, anchor
//
// A count lies next to its links, so a new link touches one place in the store,
// and the store's prefix compression holds the target once.

// updateFlag is set beside crawl.Rel in a version that replaces an existing link. It
// lets the change feed tell new links from changed ones without a read.
const updateFlag crawl.Rel = 0x80

// inlinkSeparator sorts before every byte of a URL key, so the rows of one target
// are contiguous.
const inlinkSeparator = "\x00"

// Most links stay within a host, so a source key is stored relative to its target:
// one byte, and then what the two keys do not share. The byte is otherHostMarker,
// or sameHostMarker plus the length that they share after the host. It is never 0
// or 1, which the store would escape.
const (
	otherHostMarker = 2
	sameHostMarker  = 3
)

func cutRelativeSourceKey(targetKey, sourceKey string) (marker byte, rest string) {
	hostLength, sharedLength := strings.IndexByte(targetKey, '/')+1, countSharedBytes(targetKey, sourceKey)
	if sharedLength < hostLength {
		return otherHostMarker, sourceKey
	}
	sharedLength = min(sharedLength, hostLength+math.MaxUint8-sameHostMarker)
	return byte(sameHostMarker + sharedLength - hostLength), sourceKey[sharedLength:]
}

// decodeRelativeSourceKey returns "" unless relative is the stored form of a key.
func decodeRelativeSourceKey(targetKey, relative string) string {
	if relative == "" {
		return ""
	}
	sourceKey := relative[1:]
	if sharedLength := strings.IndexByte(targetKey, '/') + 1 + int(relative[0]) - sameHostMarker; relative[0] >= sameHostMarker {
		sourceKey = targetKey[:min(sharedLength, len(targetKey))] + sourceKey
	}
	if marker, _ := cutRelativeSourceKey(targetKey, sourceKey); marker != relative[0] {
		return ""
	}
	return sourceKey
}

// BuildCountKey returns the key of the count of target. Its row is a prefix of those of the links.
func BuildCountKey(target string) client.Key {
	return client.Key{Table: InlinkTable, Row: EncodeURLKey(target) + inlinkSeparator, Column: ValueColumn}
}

// BuildLinkKey returns the cell of the link from the URL source to the URL target.
func BuildLinkKey(source, target string) client.Key {
	targetKey := EncodeURLKey(target)
	marker, rest := cutRelativeSourceKey(targetKey, EncodeURLKey(source))
	return client.Key{Table: InlinkTable, Row: targetKey + inlinkSeparator + string([]byte{marker}) + rest, Column: ValueColumn}
}

func appendLinkValue(value, anchor []byte, rel crawl.Rel) []byte {
	return append(append(value, byte(rel)), anchor...)
}

// EncodeLinkValue returns the value of a link. isUpdate states that it replaces a stored one.
func EncodeLinkValue(anchor string, rel crawl.Rel, isUpdate bool) []byte {
	if isUpdate {
		rel |= updateFlag
	}
	return appendLinkValue(nil, []byte(anchor), rel)
}

// ReplacesLink reports whether write updates or deletes a link that existed before it.
func ReplacesLink(write client.Write) bool {
	return len(write.Value) == 0 || crawl.Rel(write.Value[0])&updateFlag != 0
}

// CutURLKey returns the URL key at the start of row: that of a page, or of the target of a link.
func CutURLKey(row string) (urlKey string, isLink bool) {
	urlKey, _, isLink = strings.Cut(row, inlinkSeparator)
	return urlKey, isLink
}

// GetOwningPageRow returns the row of the page that owns row, which is in the range of a sweep.
func GetOwningPageRow(row string) string {
	if targetKey, relativeSourceKey, isLink := strings.Cut(row, inlinkSeparator); isLink {
		return decodeRelativeSourceKey(targetKey, relativeSourceKey)
	}
	return row
}

// Inlink is one link, as seen from its target.
type Inlink struct {
	Target, Source, Anchor string
	Rel                    crawl.Rel
}

// InlinkCount is the number of links to Target.
type InlinkCount struct {
	Target string
	Count  int64
}

// InlinkWriter applies link changes to one transaction. It reads nothing. It writes
// a count before its link, since the transaction sorts ascending rows faster.
type InlinkWriter struct {
	Transaction client.ReadWriter
	// row and value are reused, since the transaction copies them.
	row, value []byte
	// groups is nil except in a result of NewGroupingInlinkWriter.
	groups *inlinkGroups
}

// TargetKey is the URL key of a target in two parts: the key of its origin, and the rest of the URL.
type TargetKey struct{ OriginKey, Path string }

// The deltas are shared because a variadic call through an interface allocates.
var increment, decrement = []int64{1}, []int64{-1}

// AddLink records a link that did not exist. sourceKey is a URL key.
func (w *InlinkWriter) AddLink(sourceKey string, target TargetKey, anchor []byte, rel crawl.Rel) {
	w.value = appendLinkValue(w.value[:0], anchor, rel)
	if w.groups == nil {
		w.writeLink(sourceKey, target, increment, w.value)
		return
	}
	w.row = append(append(w.row[:0], target.OriginKey...), target.Path...)
	w.groups.addLink(sourceKey, w.row, w.value)
}

// UpdateLink replaces the anchor and flags of an existing link.
func (w *InlinkWriter) UpdateLink(sourceKey string, target TargetKey, anchor []byte, rel crawl.Rel) {
	w.value = appendLinkValue(w.value[:0], anchor, rel|updateFlag)
	w.writeLink(sourceKey, target, nil, w.value)
}

// RemoveLink removes an existing link.
func (w *InlinkWriter) RemoveLink(sourceKey string, target TargetKey) {
	w.writeLink(sourceKey, target, decrement, nil)
}

// writeLink adds countDeltas, unless it is nil, and sets the link to value or, if that is
// nil, deletes it. Its keys equal those of BuildCountKey and BuildLinkKey, but alias w.row,
// so they go only to the transaction. It does not keep target.
func (w *InlinkWriter) writeLink(sourceKey string, target TargetKey, countDeltas []int64, value []byte) {
	w.row = append(append(w.row[:0], target.OriginKey...), target.Path...)
	marker, rest := cutRelativeSourceKey(AliasString(w.row), sourceKey)
	if w.row = append(w.row, inlinkSeparator...); countDeltas != nil {
		w.Transaction.Add(client.Key{Table: InlinkTable, Row: AliasString(w.row), Column: ValueColumn}, countDeltas...)
	}
	w.row = append(append(w.row, marker), rest...)
	if key := (client.Key{Table: InlinkTable, Row: AliasString(w.row), Column: ValueColumn}); value != nil {
		w.Transaction.Set(key, value)
	} else {
		w.Transaction.Delete(key)
	}
}
