package pairing

import (
	"slices"

	"github.com/cutwater/cutwater/crawl/warc"
)

// fileState describes the records from one warcinfo to the next.
//
// A record whose WARC-Warcinfo-ID names another warcinfo is foreign: it was extracted from
// another file and appended. Only foreign requests say anything about a foreign response.
type fileState struct {
	warcinfoID                      string
	isFromWget                      bool
	hasRequests, hasForeignRequests bool
	// isDamaged reports a range that is not read, and isInterleaved an exchange between two linked ones.
	isDamaged, isInterleaved bool
	// hasUnknownDamage reports such a range that may start with a request. hasAdjacentResponses
	// reports two responses without damage between them, and isAfterResponse that the last exchange was one.
	hasUnknownDamage, hasAdjacentResponses, isAfterResponse bool
	// startsWithDamage reports damage before the first request or response.
	startsWithDamage bool
	// hasUnreadRecords reports damage that may contain a request, after the last linked pair if there is
	// one. startsWithUnreadRecords reports such damage before the first.
	hasUnreadRecords, startsWithUnreadRecords, hasPair bool
	// hasUnreadInput reports an input or a ZIP entry of which nothing is known.
	hasUnreadInput bool
	hasResponses   bool
	// head has the first requests and responses. tail has the last ones, in reverse order.
	head, tail [3]*warc.Exchange
}

// addExchange returns the state of the file to which exchange belongs.
func (f *fileState) addExchange(exchange *warc.Exchange) *fileState {
	isResponse := exchange.Role == warc.RoleResponse
	f.hasAdjacentResponses = f.hasAdjacentResponses || isResponse && f.isAfterResponse
	f.hasResponses, f.isAfterResponse = f.hasResponses || isResponse, isResponse
	switch exchange.Role {
	case warc.RoleUnreadInput:
		f.hasUnreadInput = true
	case warc.RoleUnknownDamage:
		f.isDamaged, f.hasUnreadRecords = true, true
		f.hasUnknownDamage, f.startsWithDamage = true, f.startsWithDamage || f.head[0] == nil
	case warc.RoleWarcinfo:
		return &fileState{warcinfoID: exchange.RecordID, isFromWget: exchange.IsFromWget}
	case warc.RoleDamagedRequest:
		f.hasRequests, f.hasForeignRequests = true, true
		fallthrough
	case warc.RoleLongDamage:
		f.isDamaged, f.hasUnreadRecords = true, true
	case warc.RoleDamage:
		f.isDamaged = true
	case warc.RoleRequest:
		f.addRequest(exchange)
		fallthrough
	case warc.RoleResponse:
		if index := slices.Index(f.head[:], nil); index >= 0 {
			f.head[index] = exchange
		}
		f.tail = [3]*warc.Exchange{exchange, f.tail[0], f.tail[1]}
	}
	return f
}

// addPair takes two linked exchanges of the file, one of which was added last.
func (f *fileState) addPair(request, response *warc.Exchange) {
	f.addRequest(response)
	f.startsWithUnreadRecords = f.startsWithUnreadRecords || !f.hasPair && f.hasUnreadRecords
	f.hasPair, f.hasUnreadRecords = true, false
	f.isInterleaved = f.isInterleaved || f.tail[1] != request && f.tail[1] != response
}

// addRequest takes a request, or a response that is linked to one.
func (f *fileState) addRequest(exchange *warc.Exchange) {
	if f.isForeign(exchange) {
		f.hasForeignRequests = true
	} else {
		f.hasRequests = true
	}
}

func (f *fileState) isForeign(exchange *warc.Exchange) bool {
	return exchange.WarcinfoID != "" && exchange.WarcinfoID != f.warcinfoID
}

func (f *fileState) hasRequestsFor(response *warc.Exchange) bool {
	if f.isForeign(response) {
		return f.hasForeignRequests
	}
	// Wget records every request, and may start a new file before the last response.
	return f.hasRequests || f.isFromWget && f.head[1] == nil
}

// expectsRequest reports whether the writer may have recorded a request for the unlinked response.
func (f *fileState) expectsRequest(response *warc.Exchange) bool {
	return f.mayHaveLostAllRequests() || f.hasRequestsFor(response) &&
		(len(response.ConcurrentIDs) > 0 || f.isDamaged || f.isInterleaved || isSplitPair(f.head, response) || isSplitPair(f.tail, response))
}

// mayHideRequests reports whether unread bytes of the file may have the request of a response in any
// file. A writer that has recorded responses and no request records none, and one that has recorded
// pairs splits a pair only at an end of the file.
func (f *fileState) mayHideRequests() bool {
	return f.hasUnreadInput || f.startsWithUnreadRecords ||
		f.hasUnreadRecords && (f.hasRequests || f.hasForeignRequests || !f.hasResponses)
}

// mayHaveLostAllRequests reports whether damage can hide a request beside each response. If the file
// starts and ends with a response, neither order of a pair fits.
func (f *fileState) mayHaveLostAllRequests() bool {
	return f.hasUnknownDamage && !f.hasAdjacentResponses && (f.startsWithDamage || !f.isAfterResponse)
}

// isSplitPair reports whether response is at one end of a file, where the order of the adjacent pair
// puts its request past that end. edge has the exchanges from that end inward.
func isSplitPair(edge [3]*warc.Exchange, response *warc.Exchange) bool {
	return edge[0] == response && edge[2] != nil && edge[1].Role == warc.RoleRequest && edge[2].Role == warc.RoleResponse &&
		edge[1].TargetURI == edge[2].TargetURI && len(edge[2].ConcurrentIDs) == 0
}
