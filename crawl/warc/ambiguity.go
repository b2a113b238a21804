package warc

import "time"

// exchangeGroup is a sequence of requests and responses for one URI that name no record, and of
// which each may belong to the same fetch as the one before it.
//
// Only a group that alternates and has an even length has a single pairing. In any other, a half
// is missing or fetches overlap, so a response may answer more than one of the requests.
type exchangeGroup struct {
	last           *Exchange
	exchangeCount  int
	maxRequestKind RequestKind
	// latestVoidingRequest is the latest request with a kind above RequestPage, or nil.
	latestVoidingRequest *Exchange
	// unansweredCount is the number of requests that a later response may still answer.
	unansweredCount int
	// hasRepeatedDirection reports that two requests or two responses follow each other.
	hasRepeatedDirection bool
	// followsResponseFirst reports that the latest pair before the group had its response first.
	followsResponseFirst bool
	// isClosed is set once no exchange can join the group.
	isClosed bool
}

func (g *exchangeGroup) hasSinglePairing() bool {
	return !g.hasRepeatedDirection && g.exchangeCount%2 == 0
}

// getWorstRequestKind returns the greatest kind among the requests that response may answer.
func (g *exchangeGroup) getWorstRequestKind(response *Exchange) RequestKind {
	if g.hasRepeatedDirection {
		return g.maxRequestKind
	}
	return response.neighborKind
}

func (g *exchangeGroup) isContinuedBy(exchange *Exchange) bool {
	// A request that is dated after a response belongs to a later fetch of the URI.
	isLaterFetch := exchange.isRequest && !g.last.isRequest && exchange.date > g.last.date
	return !isLaterFetch && exchange.isCloseInTime(g.last)
}

// inheritUnansweredRequests lets the responses of the empty group g answer requests of earlier.
// first is the exchange that has ended earlier, and will start g.
func (g *exchangeGroup) inheritUnansweredRequests(earlier *exchangeGroup, first *Exchange) {
	if earlier.unansweredCount == 0 || !first.isCloseInTime(earlier.last) {
		return
	}
	g.unansweredCount, g.hasRepeatedDirection = earlier.unansweredCount, true
	if request := earlier.latestVoidingRequest; request != nil && first.isCloseInTime(request) {
		g.latestVoidingRequest, g.maxRequestKind = request, earlier.maxRequestKind
	}
}

// trackRequests updates what later responses may answer, for an entry that has joined its group.
func (p *Pairer[Item]) trackRequests(entry *pairingEntry[Item]) {
	exchange, group := &entry.exchange, entry.group
	voidingRequest := p.voidingRequestByURI[exchange.targetURI]
	if !exchange.isRequest {
		group.unansweredCount = max(0, group.unansweredCount-1)
		// A request that an earlier response has taken may have been this one's.
		if voidingRequest != nil && !entry.requestKind.IsKnown() && !entry.candidateKind.IsKnown() && !exchange.neighborKind.IsKnown() {
			entry.takenKind = voidingRequest.requestKind
		}
		return
	}
	group.unansweredCount++
	if exchange.requestKind == RequestPage {
		return
	}
	group.latestVoidingRequest = exchange
	if voidingRequest == nil || exchange.requestKind >= voidingRequest.requestKind {
		p.voidingRequestByURI[exchange.targetURI] = exchange
	}
}

// joinGroup adds entry to the group of its URI, or to emptyGroup. entry has been matched if it
// can be.
func (p *Pairer[Item]) joinGroup(entry *pairingEntry[Item], emptyGroup exchangeGroup) {
	exchange := &entry.exchange
	group := p.groupByURI[exchange.targetURI]
	isMatchedByURI := !entry.isNamed && len(exchange.concurrentIDs) == 0 && exchange.targetURI != ""
	if group != nil && (!isMatchedByURI || !group.isContinuedBy(exchange)) {
		p.closeGroup(group)
		emptyGroup.inheritUnansweredRequests(group, exchange)
		group = nil
	}
	if !isMatchedByURI {
		return
	}
	if group == nil {
		if p.groupByURI == nil {
			p.groupByURI, p.voidingRequestByURI = map[string]*exchangeGroup{}, map[string]*Exchange{}
		}
		group = new(emptyGroup)
		p.groupByURI[exchange.targetURI] = group
	} else if group.last.isRequest == exchange.isRequest {
		group.hasRepeatedDirection = true
	} else {
		group.last.neighborKind, exchange.neighborKind = max(group.last.neighborKind, exchange.requestKind), group.last.requestKind
	}
	entry.group, group.last, group.maxRequestKind = group, exchange, max(group.maxRequestKind, exchange.requestKind)
	group.exchangeCount++
	p.trackRequests(entry)
	p.markDependentResponse(entry)
}

// markDependentResponse makes the response that entry is, or was just matched with, wait for the
// end of its group. Until then, a request that voids it can follow even a plain pair.
func (p *Pairer[Item]) markDependentResponse(entry *pairingEntry[Item]) {
	group, response := entry.group, entry
	if entry.exchange.isRequest {
		if response = entry.earlierResponse; response == nil || response.group != group {
			return
		}
		// A response at the start of a stream may belong to the last request of the previous file.
		response.isLeading = p.HasOtherInputs && group.exchangeCount == 2 && !group.followsResponseFirst
	}
	response.dependsOnGroup = response.dependsOnMethod && response.requestKind != RequestNonGET
}

// closeExpiredGroups closes each group with a single pairing since whose last record the dates of
// the stream have advanced by more than maxExchangeDuration. entry is the latest exchange.
func (p *Pairer[Item]) closeExpiredGroups(entry *pairingEntry[Item]) {
	if date, err := time.Parse(exchangeDateLayout, entry.exchange.date); err == nil && date.After(p.latestDate) {
		p.latestDate = date
	}
	entry.streamDate = p.latestDate
	firstIndex := p.window[0].index
	for p.expiredCount = max(p.expiredCount, firstIndex); ; p.expiredCount++ {
		oldest := p.window[p.expiredCount-firstIndex]
		if p.latestDate.Sub(oldest.streamDate) <= maxExchangeDuration {
			return
		}
		if group := oldest.group; group != nil && group.last == &oldest.exchange && group.hasSinglePairing() {
			p.closeGroup(group)
		}
	}
}

func (p *Pairer[Item]) closeGroup(group *exchangeGroup) {
	if !group.isClosed {
		group.isClosed = true
		delete(p.groupByURI, group.last.targetURI)
	}
}

// applyGroup returns the Pairing of entry, whose request has kind unless the pairing of its
// group is ambiguous. Then the request that voids most counts.
func (p *Pairer[Item]) applyGroup(entry *pairingEntry[Item], kind RequestKind) Pairing {
	if !entry.dependsOnGroup || entry.isNamed {
		return Pairing{Request: kind}
	}
	group, worstKind := entry.group, RequestUnrecorded
	if !kind.IsKnown() {
		worstKind = entry.takenKind
	}
	if !group.hasSinglePairing() || !group.isClosed && p.isInterrupted {
		worstKind = max(worstKind, group.getWorstRequestKind(&entry.exchange))
		if entry.isLeading && kind == RequestPage {
			kind = RequestUnrecorded // A request in another file takes precedence.
		}
	}
	switch {
	case worstKind <= RequestPage:
		return Pairing{Request: kind}
	case kind == RequestMissing, kind == RequestOutOfReach, kind == RequestUnrecorded && entry.isLeading:
		return Pairing{Request: kind, VoidingCandidate: worstKind}
	}
	return Pairing{Request: max(kind, worstKind)}
}
