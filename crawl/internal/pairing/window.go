package pairing

import (
	"iter"

	"github.com/cutwater/cutwater/crawl/warc"
)

// A Window links records that are at most WindowRecordCount apart, with at most windowBytes of
// items between them. Crawlers write a pair adjacently or, at worst, between the records of their
// other open connections.
const (
	WindowRecordCount = 16 << 10
	windowBytes       = 16 << 20
)

// Window is a queue of the outcomes of one stream's records, which holds the outcome of a response
// back until it is linked to its request. It does no I/O and has no clock. The zero value is empty.
type Window[Item any] struct {
	// VisitUnlinked, unless nil, gets each request and response that leaves the window unlinked,
	// and an exchange with warc.RoleUnreadInput for each file that may hide requests.
	VisitUnlinked func(*warc.Exchange)
	// VisitNonAdjacent, unless nil, gets each linked request that a Window with larger items
	// might not link.
	VisitNonAdjacent func(request *warc.Exchange)

	// The entries before poppedCount have left the queue.
	entries     []*entry[Item]
	poppedCount int
	byteCount   int
	slotByKey   map[slotKey]slot[Item]
	file        *fileState
	isFinished  bool
}

type entry[Item any] struct {
	// exchange is nil unless the record is an intact request or a response.
	exchange  *warc.Exchange
	file      *fileState
	item      Item
	itemBytes int
	// isTaken is set once the item has been returned.
	isHeld, isLinked, isTaken bool
	// hasNoSlot is set if no later record can be linked to it, so that takeItem frees exchange.
	// freedBytes is the size of that, which still counts towards the window.
	hasNoSlot  bool
	freedBytes int
}

// linkID is the record ID of a request or of a response. Two records share one if either names the other.
type linkID struct {
	recordID    string
	isOfRequest bool
}

func listLinkIDs(exchange *warc.Exchange) (ids []linkID) {
	isRequest := exchange.Role == warc.RoleRequest
	for _, recordID := range exchange.ConcurrentIDs {
		ids = append(ids, linkID{recordID, !isRequest})
	}
	if exchange.RecordID != "" {
		ids = append(ids, linkID{exchange.RecordID, isRequest})
	}
	return ids
}

type slotKey struct {
	linkID
	role warc.Role
}

// slot has the latest entry with a key. isDuplicate reports an earlier one that is unlinked too.
type slot[Item any] struct {
	entry       *entry[Item]
	isDuplicate bool
}

// PushItem appends the outcome of the next record, which holds itemBytes of memory. exchange may
// be nil. needsRequest says that the item of a response depends on its request. Drain PopItems
// before the next call.
func (w *Window[Item]) PushItem(item Item, itemBytes int, exchange *warc.Exchange, needsRequest bool) {
	if w.file == nil {
		w.file, w.slotByKey = new(fileState), map[slotKey]slot[Item]{}
	}
	current := &entry[Item]{item: item, itemBytes: itemBytes}
	if exchange != nil {
		if exchange.Role == warc.RoleWarcinfo {
			w.reportHiddenRequests()
		}
		w.file = w.file.addExchange(exchange)
	}
	if exchange != nil && (exchange.Role == warc.RoleRequest || exchange.Role == warc.RoleResponse) {
		current.exchange, current.file, current.isHeld = exchange, w.file, exchange.Role == warc.RoleResponse && needsRequest
		w.linkEntry(current)
		w.redateRevisit(current)
	}
	w.entries = append(w.entries, current)
	w.byteCount += itemBytes + countExchangeBytes(current.exchange)
}

func (w *Window[Item]) linkEntry(current *entry[Item]) {
	ids, otherRole := listLinkIDs(current.exchange), warc.RoleRequest
	if current.exchange.Role == warc.RoleRequest {
		otherRole = warc.RoleResponse
	}
	for _, id := range ids {
		if other := w.slotByKey[slotKey{id, otherRole}]; other.entry != nil && !other.isDuplicate {
			w.linkByID(other.entry, current, id)
		}
	}
	if current.hasNoSlot = current.isLinked; current.hasNoSlot {
		return
	}
	for _, id := range ids {
		key := slotKey{id, current.exchange.Role}
		earlier := w.slotByKey[key].entry
		w.slotByKey[key] = slot[Item]{current, earlier != nil && earlier != current && !earlier.isLinked}
	}
}

// redateRevisit gives a revisit the date of the request that follows it, if that has its URL and names
// another record. pywb replaces a response with a revisit that has a new ID and a later date.
func (w *Window[Item]) redateRevisit(request *entry[Item]) {
	exchange := request.exchange
	if exchange.Role != warc.RoleRequest || request.isLinked || len(exchange.ConcurrentIDs) == 0 {
		return
	}
	revisit, earlier := w.getUnlinkedExchange(1), w.getUnlinkedExchange(2)
	hasEarlierRequest := earlier.Role == warc.RoleRequest && earlier.Date == revisit.Date
	if revisit.IsRevisit && revisit.TargetURI == exchange.TargetURI && !hasEarlierRequest {
		revisit.Date = exchange.Date
	}
}

// getUnlinkedExchange returns that of the entry at distance from the end, or an empty one.
func (w *Window[Item]) getUnlinkedExchange(distance int) *warc.Exchange {
	if index := len(w.entries) - distance; index >= 0 && !w.entries[index].isLinked && w.entries[index].exchange != nil {
		return w.entries[index].exchange
	}
	return new(warc.Exchange)
}

func (w *Window[Item]) linkByID(earlier, later *entry[Item], id linkID) {
	request, response := earlier, later
	if later.exchange.Role == warc.RoleRequest {
		request, response = later, earlier
	}
	requestURI, responseURI := request.exchange.TargetURI, response.exchange.TargetURI
	switch {
	case response.isLinked:
	case !request.isLinked && (requestURI == responseURI || requestURI == "" || responseURI == ""):
		w.linkPair(request, response)
	case !request.isLinked || id.isOfRequest || len(request.exchange.ConcurrentIDs) > 1:
		response.exchange.FallbackRequest |= request.exchange.Request
	}
}

func (w *Window[Item]) linkPair(request, response *entry[Item]) {
	request.isLinked, response.isLinked, response.isHeld = true, true, false
	response.exchange.Request = request.exchange.Request
	if request.file == response.file {
		response.file.addPair(request.exchange, response.exchange)
	}
	if last := w.getLastEntry(); w.VisitNonAdjacent != nil && last != request && last != response {
		w.VisitNonAdjacent(request.exchange)
	}
}

func (w *Window[Item]) getLastEntry() *entry[Item] {
	if len(w.entries) == 0 {
		return nil
	}
	return w.entries[len(w.entries)-1]
}

// PopItems removes the items before the first one that is held back. It sets the pairing
// fields in the exchange of each response. Request is zero if the response is unlinked.
func (w *Window[Item]) PopItems() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for {
			for w.isFull() && w.poppedCount > 0 {
				w.evictEntry()
			}
			if w.IsEmpty() {
				return
			}
			oldest := w.entries[w.poppedCount]
			isForcedOut := oldest.isHeld && !w.isFinished
			// An item that fills the window alone still waits for the next record.
			if isForcedOut && (!w.isFull() || len(w.entries) == 1) {
				return
			}
			w.poppedCount++
			w.byteCount -= oldest.itemBytes
			if isForcedOut {
				w.evictEntry() // Its request must stay unlinked too, so that an Index gets it.
			}
			if !oldest.isTaken && !yield(oldest.takeItem()) {
				return
			}
		}
	}
}

// PopReadyItems removes the items that wait only for an earlier one. They count towards the
// window as if they had stayed, so that the time of the call changes no pairing.
func (w *Window[Item]) PopReadyItems() iter.Seq[Item] {
	return func(yield func(Item) bool) {
		for _, queued := range w.entries[w.poppedCount:] {
			if !queued.isHeld && !queued.isTaken && !yield(queued.takeItem()) {
				return
			}
		}
	}
}

// describeFile adds what its file shows so far to the exchange of a response.
func (e *entry[Item]) describeFile() {
	if response := e.exchange; response != nil && response.Role == warc.RoleResponse {
		response.ExpectsRequest = e.file.expectsRequest(response)
		response.IsAmongRequests = response.ExpectsRequest || e.file.hasRequestsFor(response)
		response.NamesItsRequest = e.file.isFromWget && len(response.ConcurrentIDs) > 0
	}
}

func (e *entry[Item]) takeItem() (item Item) {
	e.describeFile()
	if e.hasNoSlot {
		e.exchange, e.freedBytes = nil, countExchangeBytes(e.exchange)
	}
	item, e.item, e.isTaken = e.item, item, true
	return item
}

func (w *Window[Item]) evictEntry() {
	oldest := w.entries[0]
	w.entries[0] = nil
	w.entries, w.poppedCount = w.entries[1:], w.poppedCount-1
	if w.byteCount -= oldest.freedBytes + countExchangeBytes(oldest.exchange); oldest.exchange == nil {
		return
	}
	for _, id := range listLinkIDs(oldest.exchange) {
		if key := (slotKey{id, oldest.exchange.Role}); w.slotByKey[key].entry == oldest {
			delete(w.slotByKey, key)
		}
	}
	w.visitIfUnlinked(oldest)
}

func (w *Window[Item]) visitIfUnlinked(current *entry[Item]) {
	if w.VisitUnlinked != nil && !w.isFinished && current.exchange != nil && !current.isLinked {
		current.describeFile()
		w.VisitUnlinked(current.exchange)
	}
}

// reportHiddenRequests is called at the end of each file.
func (w *Window[Item]) reportHiddenRequests() {
	if w.VisitUnlinked != nil && w.file != nil && w.file.mayHideRequests() {
		w.VisitUnlinked(&warc.Exchange{Role: warc.RoleUnreadInput})
	}
}

// FinishStream releases all items, since no record follows.
func (w *Window[Item]) FinishStream() {
	w.reportHiddenRequests()
	for _, current := range w.entries {
		w.visitIfUnlinked(current)
	}
	w.isFinished = true
}

// IsEmpty reports whether every item has been popped.
func (w *Window[Item]) IsEmpty() bool { return w.poppedCount == len(w.entries) }

func (w *Window[Item]) isFull() bool {
	return len(w.entries) > WindowRecordCount || w.byteCount > windowBytes
}

func countExchangeBytes(exchange *warc.Exchange) int {
	const slotBytes = 96
	if exchange == nil {
		return 0
	}
	byteCount := len(exchange.TargetURI) + len(exchange.Date) + len(exchange.RecordID) + len(exchange.WarcinfoID) + slotBytes
	for _, recordID := range exchange.ConcurrentIDs {
		byteCount += len(recordID) + slotBytes
	}
	return byteCount
}
