package warc

import (
	"iter"
	"slices"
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

// exchangeDateLayout is WARC-Date cut to whole seconds.
const exchangeDateLayout = "2006-01-02T15:04:05"

// maxExchangeDuration is how far the dates of a request and its response usually differ at most.
const maxExchangeDuration = time.Minute

// Exchange identifies one half of an HTTP exchange. The response half is a response or a
// revisit record.
type Exchange struct {
	isRequest   bool
	requestKind RequestKind
	// neighborKind is the greater kind of the requests before and after a response in its exchangeGroup.
	neighborKind RequestKind
	// changesPage is set for a response that replaces or deletes a page.
	changesPage bool
	// isOtherDocument is set for a response whose change says that its URL is not HTML.
	isOtherDocument bool
	// isFragment is set for a response whose HTML is not that of a whole page.
	isFragment bool
	// mayLackStart is set for a response that RequestResumed voids.
	mayLackStart bool
	// isWgetPage is set for a live page with a body that GNU Wget has recorded. It answers
	// neither a HEAD nor a request whose method changes afterwards, as at a redirect, and
	// its length or its chunk framing shows that it is not the tail of a resumed download.
	isWgetPage bool
	// isFromWget is set for a record of GNU Wget, which records every request.
	isFromWget bool
	// warcinfoCount is that of the Record.
	warcinfoCount int
	recordID      string
	// concurrentIDs are the other records that its WARC-Concurrent-To fields name.
	concurrentIDs []string
	targetURI     string
	date          string
}

func (c *capture) getExchange(result Result) *Exchange {
	if c.recordType != typeRequest && c.recordType != typeResponse && c.recordType != typeRevisit {
		return nil
	}
	// The strings are cloned, so that they do not retain the whole header.
	exchange := &Exchange{isRequest: c.recordType == typeRequest, recordID: strings.Clone(c.header.getURI("WARC-Record-ID"))}
	for _, value := range c.header.listValues("WARC-Concurrent-To") {
		if recordID := trimURI(value); recordID != "" && recordID != exchange.recordID {
			exchange.concurrentIDs = append(exchange.concurrentIDs, strings.Clone(recordID))
		}
	}
	exchange.mayLackStart, exchange.isFromWget, exchange.warcinfoCount = c.mayLackStart(), c.isFromWget, c.warcinfoCount
	if exchange.isRequest {
		exchange.requestKind = c.classifyRequest()
	} else if change := result.Change; change != nil {
		exchange.changesPage, exchange.isFragment = change.Kind != crawl.KindNotModified, result.isFragment
		exchange.isOtherDocument = change.Kind == crawl.KindDeleted && hasContent(c.response.status)
		exchange.isWgetPage = c.isFromWget && change.Kind == crawl.KindLive && c.response.bodyLength > 0 &&
			(!exchange.mayLackStart || c.response.hasIntactFirstChunk())
	}
	date := c.header.getValue("WARC-Date")
	exchange.targetURI, exchange.date = strings.Clone(c.header.getURI("WARC-Target-URI")), strings.Clone(date[:min(len(date), len(exchangeDateLayout))])
	return exchange
}

// isCloseInTime reports true if a date is unknown.
func (e *Exchange) isCloseInTime(other *Exchange) bool {
	date, err := time.Parse(exchangeDateLayout, e.date)
	otherDate, otherErr := time.Parse(exchangeDateLayout, other.date)
	return err != nil || otherErr != nil || date.Sub(otherDate).Abs() <= maxExchangeDuration
}

// pairingKey indexes the halves of one direction by the ID of the request or the response,
// with and without their target URI, or by that URI with and without their date.
type pairingKey struct {
	isRequest                              bool
	requestID, responseID, targetURI, date string
}

// listIDKeys returns the keys of e for one direction, the most specific first. Two halves
// share one if either names the other. The URI tells records apart that have the same ID.
func (e *Exchange) listIDKeys(isRequest bool) (keys []pairingKey) {
	for _, targetURI := range []string{e.targetURI, ""} {
		addKey := func(recordID string, isRequestID bool) {
			key := pairingKey{isRequest: isRequest, responseID: recordID, targetURI: targetURI}
			if isRequestID {
				key.requestID, key.responseID = recordID, ""
			}
			keys = append(keys, key)
		}
		for _, recordID := range e.concurrentIDs {
			addKey(recordID, !e.isRequest)
		}
		if e.recordID != "" {
			addKey(e.recordID, e.isRequest)
		}
	}
	return keys
}

// isMatchedOnlyByID reports whether e is a response of GNU Wget that names its request. Another
// request for its URI belongs to another attempt, which may differ in its Range.
func (e *Exchange) isMatchedOnlyByID() bool {
	return e.isFromWget && !e.isRequest && len(e.concurrentIDs) > 0
}

// listURIKeys is listIDKeys for halves of which neither names the other.
func (e *Exchange) listURIKeys(isRequest bool) []pairingKey {
	if e.targetURI == "" || e.isMatchedOnlyByID() {
		return nil
	}
	return []pairingKey{{isRequest: isRequest, targetURI: e.targetURI, date: e.date}, {isRequest: isRequest, targetURI: e.targetURI}}
}

func (e *Exchange) countBytes() int {
	const keyOverheadBytes = 192 // The two keys of an ID, and their map entries.
	byteCount := len(e.targetURI) + len(e.date) + len(e.recordID) + keyOverheadBytes
	for _, recordID := range e.concurrentIDs {
		byteCount += len(recordID) + keyOverheadBytes
	}
	return byteCount
}

// Pairer is a queue of the outcomes of one stream's records, which holds the outcome of a
// response back until the kind of its request is known. It does no I/O and has no
// clock. The zero value is an empty queue.
type Pairer[Item any] struct {
	// VisitDistant, unless nil, gets each request that is not shown to be next to its response,
	// when it leaves the window or the stream ends.
	VisitDistant func(request *Exchange)
	// HasOtherInputs says that the caller looks for an unknown request in other files.
	HasOtherInputs bool

	// window holds the latest entries. Those before poppedCount have left the queue.
	window      []*pairingEntry[Item]
	poppedCount int
	pushedCount int
	byteCount   int
	entryByKey  map[pairingKey]*pairingEntry[Item]
	groupByURI  map[string]*exchangeGroup
	// voidingRequestByURI has the request that voids most among those of the window that are in a group.
	voidingRequestByURI map[string]*Exchange
	hasRequests         bool
	// hasLostRequest reports that a request which can void a response has left the window unmatched.
	hasLostRequest bool
	// hasLateRequest reports that a request has voided a provisional response.
	hasLateRequest bool
	// mayLackRequest reports that the request of the next exchange was due in a gap.
	mayLackRequest bool
	// lastEntry is that of the latest exchange.
	lastEntry *pairingEntry[Item]
	// isFinished is set once no record follows, and isInterrupted if the stream did not reach its end.
	isFinished, isInterrupted bool
	// The order of the latest pair. Neither is set before the first, or once records contradict it.
	isRequestFirst, isResponseFirst bool
	// isOrderFromIDs reports that the latest pair was matched through an ID.
	isOrderFromIDs bool
	// latestDate is the greatest date of an exchange so far.
	latestDate time.Time
	// expiredCount is the number of entries that closeExpiredGroups has passed.
	expiredCount int
}

type pairingEntry[Item any] struct {
	exchange  Exchange
	item      Item
	itemBytes int
	// index counts the earlier entries.
	index                   int
	dependsOnMethod, isHeld bool
	// requestKind is that of the request of a response, which may be a guess.
	requestKind RequestKind
	// candidateKind is that of an earlier request for the URI of a response, which may belong to
	// a fetch that failed. hasCloseCandidate reports that its date does not suggest that.
	candidateKind     RequestKind
	hasCloseCandidate bool
	// precedingKind is that of the exchange before a response, if that is a request for its URI.
	precedingKind RequestKind
	// takenKind is that of an earlier request that can void a response, if it has no other candidate.
	takenKind RequestKind
	// isMatched is set by a match that is final, and isNamed by one through an ID.
	isMatched, isNamed bool
	// isAdjacent reports that the other half of a final match is the next or previous record.
	isAdjacent bool
	// expectsRequest is set for the response after a request that has an earlierResponse.
	expectsRequest bool
	// startsWgetFile is set for a response whose request is the last one of wget's previous file.
	startsWgetFile bool
	// isProvisional is Pairing.IsProvisional, once the item is popped.
	isProvisional bool
	// isPassed is set once PopReadyItems has returned the item.
	isPassed bool
	// earlierResponse is the response before a request that it was matched with, or nil.
	earlierResponse *pairingEntry[Item]
	// group is nil unless the entry can be matched only by its URI.
	group *exchangeGroup
	// streamDate is Pairer.latestDate at the arrival of an exchange.
	streamDate time.Time
	// dependsOnGroup is set for a response whose request may be another one of its group, and
	// isLeading if it may be in the previous file.
	dependsOnGroup, isLeading bool
}

// Pairing is what a Pairer has found out about the record of an item.
type Pairing struct {
	// Request is the kind of the request of a response.
	Request RequestKind
	// VoidingCandidate, if it is known, is the kind of a request in the window that the response
	// may answer although Request is not known.
	VoidingCandidate RequestKind
	// IsProvisional is set for a response that a full window forces out with RequestUnrecorded.
	// Its request may still follow: see GetProvisionalRequestKind.
	IsProvisional bool
}

// ApplyFoundRequest returns the kind of the request of a response whose Request is not known.
// found is the result of a search outside the window.
func (p Pairing) ApplyFoundRequest(found RequestKind) RequestKind {
	if found == RequestUnrecorded && p.Request == RequestMissing {
		return RequestMissing
	}
	return max(found, p.VoidingCandidate)
}

// PushItem appends the outcome of the next record, which holds itemBytes of memory.
// dependsOnMethod says that the item is void unless the record answers a GET. Call PopItem
// until it fails before the next call.
func (p *Pairer[Item]) PushItem(item Item, itemBytes int, exchange *Exchange, dependsOnMethod bool) {
	entry := &pairingEntry[Item]{item: item, itemBytes: itemBytes, index: p.pushedCount, dependsOnMethod: dependsOnMethod}
	p.window = append(p.window, entry)
	p.pushedCount++
	if exchange != nil {
		entry.exchange, entry.isHeld = *exchange, !exchange.isRequest && dependsOnMethod
		entry.expectsRequest = !exchange.isRequest && p.lastEntry != nil && p.lastEntry.earlierResponse != nil
		// Wget starts a new file between a request and its response too, and has one method for a whole crawl.
		if last := p.lastEntry; last != nil && last.exchange.isWgetPage && !last.requestKind.IsKnown() && exchange.requestKind == RequestPage {
			last.candidateKind, last.hasCloseCandidate, last.isHeld = max(last.candidateKind, RequestPage), true, false
			last.requestKind = RequestUnrecorded
		}
		startsFile := p.lastEntry == nil || p.lastEntry.exchange.warcinfoCount != exchange.warcinfoCount
		// Wget never writes two responses in a row, so a tool has removed the requests of this file.
		if last := p.lastEntry; !startsFile && last.startsWgetFile && !last.isNamed && !exchange.isRequest && !p.mayLackRequest {
			last.requestKind = RequestUnrecorded
		}
		entry.startsWgetFile = startsFile && exchange.isMatchedOnlyByID()
		if entry.startsWgetFile || p.mayLackRequest && !exchange.isRequest && !exchange.isWgetPage {
			entry.requestKind = RequestMissing // Unless it is matched.
		}
		p.mayLackRequest = false
		previous := p.lastEntry
		p.hasRequests, p.lastEntry = p.hasRequests || exchange.isRequest, entry
		emptyGroup := exchangeGroup{followsResponseFirst: p.isResponseFirst}
		p.indexEntry(entry)
		p.joinGroup(entry, emptyGroup)
		p.closeExpiredGroups(entry)
		if previous != nil {
			p.checkOrder(previous, entry)
		}
	}
	p.byteCount += itemBytes + entry.exchange.countBytes()
}

// checkOrder clears isResponseFirst if a response has a request for its URI before it, and an
// unmatched request for another URI after it. previous and entry are consecutive exchanges.
func (p *Pairer[Item]) checkOrder(previous, entry *pairingEntry[Item]) {
	isSameURI := previous.exchange.targetURI == entry.exchange.targetURI
	if !entry.exchange.isRequest {
		if isSameURI {
			entry.precedingKind = previous.exchange.requestKind
		}
		return
	}
	hasIDs := len(previous.exchange.concurrentIDs)+len(entry.exchange.concurrentIDs) > 0
	if p.isResponseFirst && !isSameURI && !hasIDs && entry.earlierResponse == nil && previous.precedingKind.IsKnown() && !previous.requestKind.IsKnown() {
		p.isResponseFirst, previous.candidateKind = false, max(previous.candidateKind, previous.precedingKind)
	}
}

func (p *Pairer[Item]) indexEntry(entry *pairingEntry[Item]) {
	exchange := &entry.exchange
	// A match by target URI is a guess, so a later record can still name this one.
	keys := exchange.listIDKeys(exchange.isRequest)
	if !p.matchByID(entry) && !p.matchByURI(entry) {
		keys = append(keys, exchange.listURIKeys(exchange.isRequest)...)
	}
	if p.entryByKey == nil {
		p.entryByKey = map[pairingKey]*pairingEntry[Item]{}
	}
	for _, key := range keys {
		p.entryByKey[key] = entry
	}
}

// matchByID pairs entry with the earlier half that it names or that names it.
func (p *Pairer[Item]) matchByID(entry *pairingEntry[Item]) bool {
	for _, key := range entry.exchange.listIDKeys(!entry.exchange.isRequest) {
		other := p.entryByKey[key]
		switch {
		case other == nil || entry.isNamed && (!entry.exchange.isRequest || key.targetURI == ""):
		case !other.isNamed:
			p.pairEntries(other, entry, true)
			other.isNamed, entry.isNamed, p.isOrderFromIDs = true, true, true
		case other.exchange.isRequest && !entry.requestKind.IsKnown() && key.targetURI != "":
			// Either the request has two responses, or the next request has the same ID.
			entry.requestKind = other.exchange.requestKind
		}
	}
	return entry.isNamed
}

// matchByURI pairs entry with an earlier half of its target URI. It reports false if a
// later half can still do so.
func (p *Pairer[Item]) matchByURI(entry *pairingEntry[Item]) bool {
	exchange := &entry.exchange
	for _, key := range exchange.listURIKeys(!exchange.isRequest) {
		other := p.entryByKey[key]
		if other == nil {
			continue
		}
		isAdjacent := other.index+1 == entry.index
		// A request that is dated after a response belongs to a later fetch of the URI.
		if exchange.isRequest && (exchange.date > other.exchange.date || other.requestKind.IsKnown() && !isAdjacent) {
			continue
		}
		if !exchange.isRequest {
			isClose := exchange.isCloseInTime(&other.exchange)
			// The request may have had no response, so that the right one is still to come.
			if p.isResponseFirst || !isClose && (!isAdjacent || !p.isRequestFirst) {
				entry.candidateKind, entry.hasCloseCandidate = other.exchange.requestKind, isClose
				return false
			}
		}
		// A record that is named may yet follow. pywb names one that it has discarded.
		isFinal := len(exchange.concurrentIDs)+len(other.exchange.concurrentIDs) == 0
		if isFinal && p.isResponseFirst && p.isOrderFromIDs && other.hasCloseCandidate && other.precedingKind.IsKnown() {
			// The writer of the latest pair would have named the response, so its order does not
			// apply. The response stays held back, in case a later request does name it.
			p.isResponseFirst, other.requestKind = false, max(other.candidateKind, other.precedingKind)
			return false
		}
		p.pairEntries(other, entry, isFinal)
		if other.hasCloseCandidate {
			// Either request may be the right one, and this one may belong to the next response.
			other.requestKind = max(other.requestKind, other.candidateKind)
			return false
		}
		return isFinal || isAdjacent || exchange.isRequest
	}
	return false
}

// pairEntries gives the response the kind of the request. Unless isFinal, it stays held back.
func (p *Pairer[Item]) pairEntries(earlier, later *pairingEntry[Item], isFinal bool) {
	p.removeKeys(earlier, earlier.exchange.listURIKeys(earlier.exchange.isRequest))
	request, response := earlier, later
	if later.exchange.isRequest {
		request, response = later, earlier
		request.earlierResponse = response
		p.hasLateRequest = p.hasLateRequest || response.isProvisional && request.exchange.requestKind > RequestPage
	}
	p.isRequestFirst, p.isResponseFirst, p.isOrderFromIDs = earlier.exchange.isRequest, later.exchange.isRequest, false
	response.requestKind = request.exchange.requestKind
	if isFinal {
		response.isHeld, request.isMatched, request.isAdjacent = false, true, earlier.index+1 == later.index
	}
}

// PopItem removes the oldest item, unless the queue is empty or that item is held back.
func (p *Pairer[Item]) PopItem() (item Item, pairing Pairing, ok bool) {
	for {
		for p.isFull() && p.poppedCount > 0 {
			p.evictEntry()
		}
		if p.IsEmpty() {
			return item, pairing, false
		}
		entry := p.window[p.poppedCount]
		// An item that fills the window alone still waits for the next record.
		if entry.isWaiting() && !p.isFinished && (!p.isFull() || len(p.window) == 1) {
			return item, pairing, false
		}
		p.poppedCount++
		p.byteCount -= entry.itemBytes
		if !entry.isPassed {
			item, pairing = p.takeItem(entry)
			return item, pairing, true
		}
	}
}

// PopReadyItems removes the items that wait only for an earlier one. They count towards the
// window as if they had stayed, so that the time of the call changes no pairing.
func (p *Pairer[Item]) PopReadyItems() iter.Seq2[Item, Pairing] {
	return func(yield func(Item, Pairing) bool) {
		for _, entry := range p.window[p.poppedCount:] {
			if entry.isWaiting() || entry.isPassed {
				continue
			}
			entry.isPassed = true
			if !yield(p.takeItem(entry)) {
				return
			}
		}
	}
}

func (p *Pairer[Item]) takeItem(entry *pairingEntry[Item]) (item Item, pairing Pairing) {
	item, entry.item = entry.item, item
	pairing = p.applyGroup(entry, p.getRequestKind(entry))
	entry.isProvisional = entry.isHeld && !p.isFinished && pairing.Request == RequestUnrecorded
	pairing.IsProvisional = entry.isProvisional
	return item, pairing
}

func (e *pairingEntry[Item]) isWaiting() bool {
	return e.isHeld || e.dependsOnGroup && !e.isNamed && !e.group.isClosed
}

func (e *pairingEntry[Item]) isUnmatchedVoidingRequest() bool {
	return e.exchange.requestKind > RequestPage && !e.isMatched
}

func (p *Pairer[Item]) getRequestKind(entry *pairingEntry[Item]) RequestKind {
	switch {
	case entry.requestKind != RequestUnrecorded || entry.exchange.isRequest:
		return entry.requestKind
	case p.isInterrupted && entry.isHeld:
		return RequestOutOfReach
	case !p.hasRequests:
		return RequestUnrecorded
	case entry.candidateKind > RequestPage:
		return entry.candidateKind
	case entry.hasCloseCandidate && (len(entry.exchange.concurrentIDs) == 0 || entry.exchange.isWgetPage):
		return RequestUnrecorded // A request in another file still takes precedence.
	case len(entry.exchange.concurrentIDs) > 0:
		return RequestMissing
	case entry.candidateKind == RequestPage && p.isRequestFirst:
		return RequestUnrecorded // The fetch was slow, since no later request has come.
	case !p.isFinished || p.hasLostRequest:
		return RequestOutOfReach
	}
	return RequestUnrecorded
}

func (p *Pairer[Item]) evictEntry() {
	entry := p.window[0]
	exchange := &entry.exchange
	p.removeKeys(entry, exchange.listIDKeys(exchange.isRequest))
	p.removeKeys(entry, exchange.listURIKeys(exchange.isRequest))
	p.hasLostRequest = p.hasLostRequest || entry.isUnmatchedVoidingRequest()
	if entry.group != nil && entry.group.last == exchange {
		p.closeGroup(entry.group)
	}
	if p.voidingRequestByURI[exchange.targetURI] == exchange {
		delete(p.voidingRequestByURI, exchange.targetURI)
	}
	p.visitIfDistant(entry)
	p.byteCount -= exchange.countBytes()
	p.window[0] = nil
	p.window, p.poppedCount = p.window[1:], p.poppedCount-1
}

func (p *Pairer[Item]) visitIfDistant(entry *pairingEntry[Item]) {
	if p.VisitDistant != nil && entry.exchange.isRequest && !entry.isAdjacent {
		p.VisitDistant(&entry.exchange)
	}
}

// NoteGap says that records may be missing at this point, as after a crash of the crawler.
// isRequest says that the first of them is known to be a request.
func (p *Pairer[Item]) NoteGap(isRequest bool) {
	p.mayLackRequest = p.mayLackRequest || p.isRequestFirst || isRequest && !p.isResponseFirst
	last := p.lastEntry
	// Before the first pair, nothing else shows that the stream writes responses first.
	if last != nil && (last.expectsRequest || isRequest && !p.hasRequests) && !last.requestKind.IsKnown() {
		last.requestKind = RequestMissing
	}
}

// FinishStream releases all items, since no record follows. isInterrupted says that the stream
// has failed before its end, so that any request may be in the unread part.
func (p *Pairer[Item]) FinishStream(isInterrupted bool) {
	p.NoteGap(false)
	p.isFinished, p.isInterrupted = true, isInterrupted
	for _, entry := range p.window {
		p.visitIfDistant(entry)
	}
	p.VisitDistant = nil
}

// GetProvisionalRequestKind returns the final Pairing.Request of the provisional responses.
// Call it after FinishStream.
func (p *Pairer[Item]) GetProvisionalRequestKind() RequestKind {
	if p.isInterrupted || p.hasLostRequest || p.hasLateRequest || slices.ContainsFunc(p.window, (*pairingEntry[Item]).isUnmatchedVoidingRequest) {
		return RequestOutOfReach
	}
	return RequestUnrecorded
}

// IsEmpty reports whether every item has been popped.
func (p *Pairer[Item]) IsEmpty() bool { return p.poppedCount == len(p.window) }

// HasRequests reports whether the stream has had a request record.
func (p *Pairer[Item]) HasRequests() bool { return p.hasRequests }

func (p *Pairer[Item]) isFull() bool {
	return len(p.window) > PairingWindowRecords || p.byteCount > pairingWindowBytes
}

func (p *Pairer[Item]) removeKeys(entry *pairingEntry[Item], keys []pairingKey) {
	for _, key := range keys {
		if p.entryByKey[key] == entry {
			delete(p.entryByKey, key)
		}
	}
}
