package ranking

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
	"github.com/cutwater/cutwater/crawl/domain"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

const (
	// bucketCount bounds the parallelism of the second stage. All rows of one target domain belong
	// to one bucket, so runs for different buckets never conflict.
	bucketCount = 64
	// maxUpdateCellBytes ends a cell of updates, so that one transaction can apply any cell.
	maxUpdateCellBytes = 32 << 10
)

// The first byte of a record in a cell of updates is a Kind, followed by a Key, a Subkey and an
// amount, or one of these.
const (
	// linkRecord is followed by the target, the source domain and the anchor.
	linkRecord = 0x80
	// clusterRecord is followed by a content hash.
	clusterRecord = 0x40

	removalFlag  = 1
	followedFlag = 2
)

// Updates appends the updates of one transaction to the queue. Call Flush after the last one.
// No method keeps its arguments.
type Updates struct {
	transaction client.ReadWriter
	buffers     *[bucketCount][]byte
	cellCounts  [bucketCount]int64
	// rowInfix orders the cells of a bucket by their start timestamp, and so each update after
	// those on which it depends. Its random part separates the Updates of one transaction.
	rowInfix  string
	byteCount int
}

var bufferPool = sync.Pool{New: func() any { return new([bucketCount][]byte) }}

// NewUpdates returns an empty Updates.
func NewUpdates(transaction client.ReadWriter) *Updates {
	return &Updates{
		transaction: transaction, buffers: bufferPool.Get().(*[bucketCount][]byte),
		rowInfix: fmt.Sprintf("%s%016x", formatQueuePosition(transaction.StartTimestamp()), rand.Uint64()),
	}
}

// CountBytes returns the size of the records so far, or zero if u is nil.
func (u *Updates) CountBytes() int {
	if u == nil {
		return 0
	}
	return u.byteCount
}

func getBucket(name string) int { return int(xxh3.HashString(name) % bucketCount) }

func getURLDomain(domains *domain.Resolver, url string) string {
	return domains.GetDomain(urlnorm.GetHost(url))
}

// AddLink records a link between different domains. delta is 1 for a new link and -1 for a removed one.
func (u *Updates) AddLink(sourceDomain, targetDomain string, target, anchor []byte, rel crawl.Rel, delta int64) {
	bucket := getBucket(targetDomain)
	u.endRecord(bucket, appendLinkRecord(u.buffers[bucket], sourceDomain, target, anchor, rel, delta))
}

// ReplaceLink records a change of the anchor or the flags of a link. Its two records share a
// cell, so that no snapshot lacks the link.
func (u *Updates) ReplaceLink(sourceDomain, targetDomain string, target, oldAnchor, newAnchor []byte, oldRel, newRel crawl.Rel) {
	bucket := getBucket(targetDomain)
	removal := appendLinkRecord(u.buffers[bucket], sourceDomain, target, oldAnchor, oldRel, -1)
	u.endRecord(bucket, appendLinkRecord(removal, sourceDomain, target, newAnchor, newRel, 1))
}

func appendLinkRecord(records []byte, sourceDomain string, target, anchor []byte, rel crawl.Rel, delta int64) []byte {
	tag := byte(linkRecord)
	if delta < 0 {
		tag |= removalFlag
	}
	if IsFollowed(rel) {
		tag |= followedFlag
	}
	records = appendString(append(records, tag), schema.AliasString(target))
	return appendString(appendString(records, sourceDomain), schema.AliasString(anchor))
}

// MovePage records the new state of url, whose domain is domainName.
func (u *Updates) MovePage(url, domainName string, oldState, newState PageState) {
	if oldState != newState {
		u.addAmount(domainName, Quantity{Kind: KindPageState, Key: url}, int64(newState-oldState))
	}
}

// MoveClusterMember records that a page has moved between two clusters. An empty hash means no cluster.
func (u *Updates) MoveClusterMember(oldHash, newHash string) {
	addRecord := func(tag byte, contentHash string) {
		if contentHash != "" && oldHash != newHash {
			bucket := getBucket(contentHash)
			u.endRecord(bucket, appendString(append(u.buffers[bucket], tag), contentHash))
		}
	}
	addRecord(clusterRecord|removalFlag, oldHash)
	addRecord(clusterRecord, newHash)
}

func (u *Updates) addAmount(targetDomain string, quantity Quantity, amount int64) {
	bucket := getBucket(targetDomain)
	record := appendString(append(u.buffers[bucket], byte(quantity.Kind)), quantity.Key)
	u.endRecord(bucket, binary.AppendVarint(appendString(record, quantity.Subkey), amount))
}

// endRecord replaces the buffer of bucket by extended, which has further records.
func (u *Updates) endRecord(bucket int, extended []byte) {
	u.byteCount += len(extended) - len(u.buffers[bucket])
	if u.buffers[bucket] = extended; len(extended) >= maxUpdateCellBytes {
		u.writeCell(bucket)
	}
}

// writeCell uses a ReplacementWriter, so that a full disk still admits the deletion of a page.
func (u *Updates) writeCell(bucket int) {
	row := fmt.Sprintf("%s%s%04x", bucketRows[bucket], u.rowInfix, u.cellCounts[bucket])
	schema.ReplacementWriter{ReadWriter: u.transaction}.Set(buildKey(updateTable, row), u.buffers[bucket])
	u.buffers[bucket] = u.buffers[bucket][:0]
	u.cellCounts[bucket]++
}

// Flush writes the remaining updates and notifies their buckets. u must not be used afterwards.
func (u *Updates) Flush() {
	for bucket, row := range bucketRows {
		if len(u.buffers[bucket]) > 0 {
			u.writeCell(bucket)
		}
		if u.cellCounts[bucket] > 0 {
			u.transaction.Add(buildKey(updateTable, row), u.cellCounts[bucket])
			u.transaction.Notify(buildNotifiedKey(row))
		}
	}
	bufferPool.Put(u.buffers)
	u.buffers = nil
}

// updateSink receives decoded updates, whose strings alias their cell.
type updateSink interface {
	addLink(added link, amount int64)
	addAmount(quantity Quantity, amount int64)
	addClusterChange(contentHash string, isRemoval bool)
}

// discardingSink is for validating a cell.
type discardingSink struct{}

func (discardingSink) addLink(link, int64)           {}
func (discardingSink) addAmount(Quantity, int64)     {}
func (discardingSink) addClusterChange(string, bool) {}

// decodeUpdates passes the records of cell to sink. At a malformed one it fails with a *schema.MalformedRowError.
func decodeUpdates(cell client.Cell, sink updateSink) error {
	reader := valueReader{unread: cell.Value}
	for len(reader.unread) > 0 {
		switch tag := reader.readByte(); {
		case tag&^(removalFlag|followedFlag) == linkRecord:
			decodeLinkRecord(&reader, tag, sink)
		case tag&^removalFlag == clusterRecord:
			sink.addClusterChange(reader.readString(), tag&removalFlag != 0)
		default:
			quantity, amount := Quantity{Kind(tag), reader.readString(), reader.readString()}, reader.readNumber()
			if quantity.Kind > kindRankedURLs || (quantity.Kind.hasTargetKey() && !schema.IsValidURL(quantity.Key)) {
				reader.markMalformed()
			} else {
				sink.addAmount(quantity, amount)
			}
		}
	}
	if reader.isMalformed {
		return &schema.MalformedRowError{Key: cell.Key}
	}
	return nil
}

func decodeLinkRecord(reader *valueReader, tag byte, sink updateSink) {
	target, sourceDomain, anchor, amount := reader.readString(), reader.readString(), reader.readString(), int64(1)
	if !schema.IsValidURL(target) {
		reader.markMalformed()
		return
	}
	if tag&removalFlag != 0 {
		amount = -1
	}
	sink.addLink(link{target, sourceDomain, anchor, tag&followedFlag != 0}, amount)
}

// link is a link between different domains.
type link struct {
	target, sourceDomain, anchor string
	isFollowed                   bool
}
