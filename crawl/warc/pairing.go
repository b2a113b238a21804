package warc

import (
	"net/http"
	"strings"
	"time"

	"github.com/cutwater/cutwater/crawl"
)

// A Pairer matches a request and a response that are at most PairingWindowRecords apart,
// with at most pairingWindowBytes of items between them. Crawlers write the two side by
// side or, at worst, between the records of their other open connections.
const (
	PairingWindowRecords = 16 << 10
	pairingWindowBytes   = 16 << 20
)

// Exchange identifies one half of an HTTP exchange. The response half is a response or a
// revisit record.
type Exchange struct {
	isRequest bool
	// isNonGET is set for a request with another method.
	isNonGET bool
	// isScripted is set for a request that a browser made for a script or a subresource.
	isScripted bool
	// isOtherDocument is set for a response whose change says that its URL is not HTML.
	isOtherDocument bool
	// recordIDs are the record's own ID and those of its WARC-Concurrent-To fields. The two
	// halves of an exchange share one, whichever of them names the other.
	recordIDs []string
	targetURI string
	// date is cut to whole seconds.
	date string
	// namesOthers reports that the record has a WARC-Concurrent-To field.
	namesOthers bool
}

func (c *capture) getExchange(change *crawl.Change) *Exchange {
	if c.recordType != typeRequest && c.recordType != typeResponse && c.recordType != typeRevisit {
		return nil
	}
	exchange := &Exchange{isRequest: c.recordType == typeRequest}
	// The strings are cloned, so that they do not retain the whole header.
	concurrentIDs := c.header.listValues("WARC-Concurrent-To")
	exchange.namesOthers = len(concurrentIDs) > 0
	for _, recordID := range append(concurrentIDs, c.header.getValue("WARC-Record-ID")) {
		if recordID != "" {
			exchange.recordIDs = append(exchange.recordIDs, strings.Clone(trimURI(recordID)))
		}
	}
	exchange.isNonGET = c.method != "" && !strings.EqualFold(c.method, http.MethodGet)
	exchange.isScripted = isScriptedRequest(c.requestHeader)
	exchange.isOtherDocument = change != nil && change.Kind == crawl.KindDeleted && hasContent(c.response.status)
	date := c.header.getValue("WARC-Date")
	exchange.targetURI, exchange.date = strings.Clone(c.header.getURI("WARC-Target-URI")), strings.Clone(date[:min(len(date), len(time.DateTime))])
	return exchange
}

func isScriptedRequest(requestHeader header) bool {
	mode := requestHeader.getValue("Sec-Fetch-Mode")
	return mode != "" && mode != "navigate" || requestHeader.getValue("X-Requested-With") == "XMLHttpRequest"
}

// classifyExchange returns the reason why request voids the outcome of response, or "".
func classifyExchange(request, response *Exchange) (skipReason string) {
	switch {
	case request.isNonGET:
		return SkipNonGET
	case request.isScripted && response.isOtherDocument:
		return SkipNonHTML // Many sites answer a script with JSON at the URL of an HTML page.
	}
	return ""
}

// pairingKey indexes the halves of one direction by a record ID or, for those
// that name no other record, by their target URI with and without their date.
type pairingKey struct {
	isRequest                 bool
	recordID, targetURI, date string
}

// listKeys returns the keys of e for one direction, the most specific first.
func (e *Exchange) listKeys(isRequest bool) []pairingKey {
	var keys []pairingKey
	for _, recordID := range e.recordIDs {
		keys = append(keys, pairingKey{isRequest: isRequest, recordID: recordID})
	}
	if !e.namesOthers && e.targetURI != "" {
		keys = append(keys, pairingKey{isRequest: isRequest, targetURI: e.targetURI, date: e.date}, pairingKey{isRequest: isRequest, targetURI: e.targetURI})
	}
	return keys
}

func (e *Exchange) countBytes() int {
	const keyOverheadBytes = 96 // A pairingKey and its map entry.
	byteCount := len(e.targetURI) + len(e.date)
	for _, recordID := range e.recordIDs {
		byteCount += len(recordID) + keyOverheadBytes
	}
	return byteCount
}

// Pairer is a queue of the outcomes of one stream's records, which holds the outcome of a
// response back until the method of its request is known. It does no I/O and has no
// clock. The zero value is an empty queue.
type Pairer[Item any] struct {
	// window holds the latest entries. Those before poppedCount have left the queue.
	window      []*pairingEntry[Item]
	poppedCount int
	pushedCount int
	byteCount   int
	entryByKey  map[pairingKey]*pairingEntry[Item]
	hasRequests bool
}

type pairingEntry[Item any] struct {
	exchange  Exchange
	item      Item
	itemBytes int
	isHeld    bool
	// skipReason is the result of classifyExchange for a response.
	skipReason string
}

// PushItem appends the outcome of the next record, which holds itemBytes of memory.
// dependsOnMethod says that the item is void unless the record answers a GET. Call PopItem
// until it fails before the next call.
func (p *Pairer[Item]) PushItem(item Item, itemBytes int, exchange *Exchange, dependsOnMethod bool) {
	entry := &pairingEntry[Item]{item: item, itemBytes: itemBytes}
	p.window = append(p.window, entry)
	p.pushedCount++
	p.byteCount += itemBytes
	if exchange == nil {
		return
	}
	entry.exchange, entry.isHeld = *exchange, !exchange.isRequest && dependsOnMethod
	p.byteCount += exchange.countBytes()
	p.hasRequests = p.hasRequests || exchange.isRequest
	isMatched := p.matchEntry(entry)
	if p.entryByKey == nil {
		p.entryByKey = map[pairingKey]*pairingEntry[Item]{}
	}
	for _, key := range exchange.listKeys(exchange.isRequest) {
		// A match by target URI is a guess, so a later record can still name this one.
		if !isMatched || key.recordID != "" {
			p.entryByKey[key] = entry
		}
	}
}

// matchEntry pairs entry with the earlier half of its exchange, if there is one.
func (p *Pairer[Item]) matchEntry(entry *pairingEntry[Item]) bool {
	exchange := &entry.exchange
	for _, key := range exchange.listKeys(!exchange.isRequest) {
		other := p.entryByKey[key]
		// A request that is dated after a response belongs to a later fetch of the URI.
		if other == nil || key.recordID == "" && exchange.isRequest && exchange.date > other.exchange.date {
			continue
		}
		p.removeKeys(other, func(key pairingKey) bool { return key.recordID == "" })
		request, response := other, entry
		if exchange.isRequest {
			request, response = entry, other
		}
		response.isHeld, response.skipReason = false, classifyExchange(&request.exchange, &response.exchange)
		return true
	}
	return false
}

// PopItem removes the oldest item, unless the queue is empty or that item is held back.
// skipReason is set if the request of its record voids it.
func (p *Pairer[Item]) PopItem() (item Item, skipReason string, ok bool) {
	for p.isFull() && p.poppedCount > 0 {
		p.removeKeys(p.window[0], func(pairingKey) bool { return true })
		p.byteCount -= p.window[0].exchange.countBytes()
		p.window[0] = nil
		p.window, p.poppedCount = p.window[1:], p.poppedCount-1
	}
	if p.IsEmpty() {
		return item, "", false
	}
	entry := p.window[p.poppedCount]
	// An item that fills the window alone still waits for the next record.
	if entry.isHeld && (!p.isFull() || len(p.window) == 1) {
		return item, "", false
	}
	p.poppedCount++
	p.byteCount -= entry.itemBytes
	item, entry.item = entry.item, item
	return item, entry.skipReason, true
}

// ReleaseItems assumes GET for the responses that are held back and were pushed before
// CountPushed returned pushedCount.
func (p *Pairer[Item]) ReleaseItems(pushedCount int) {
	for _, entry := range p.window[:max(0, len(p.window)-(p.pushedCount-pushedCount))] {
		entry.isHeld = false
	}
}

// CountPushed returns the number of calls of PushItem.
func (p *Pairer[Item]) CountPushed() int { return p.pushedCount }

// IsEmpty reports whether every item has been popped.
func (p *Pairer[Item]) IsEmpty() bool { return p.poppedCount == len(p.window) }

// HasRequests reports whether the stream has had a request record.
func (p *Pairer[Item]) HasRequests() bool { return p.hasRequests }

func (p *Pairer[Item]) isFull() bool {
	return len(p.window) > PairingWindowRecords || p.byteCount > pairingWindowBytes
}

func (p *Pairer[Item]) removeKeys(entry *pairingEntry[Item], isSelected func(pairingKey) bool) {
	for _, key := range entry.exchange.listKeys(entry.exchange.isRequest) {
		if isSelected(key) && p.entryByKey[key] == entry {
			delete(p.entryByKey, key)
		}
	}
}
