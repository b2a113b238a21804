package pairing

import (
	"cmp"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/crawl/internal/tempfile"
	"github.com/cutwater/cutwater/crawl/warc"
)

// maxIndexMemoryBytes is the size at which the table of an Index moves to temporary files.
const maxIndexMemoryBytes = 16 << 20

// Index has the unlinked records of a whole input. Its results do not depend on the order in which
// they are added, and all must be added before FindRequest gets a response that no ID links. It is
// safe for concurrent use.
type Index struct {
	// table maps keys to summaries.
	table tempfile.Table
	// log has the added records. Matching them needs all IDs, so it waits for FindRequest.
	log tempfile.Spool
	// matchOnce calls matchRecords the first time, and returns its result.
	matchOnce func() error
	// hasUnreadRequests reports that some input may hide requests.
	hasUnreadRequests atomic.Bool

	// mutex guards the fields below, and makes each update of a summary atomic.
	mutex                     sync.Mutex
	encoder                   *gob.Encoder
	recordCount, requestCount int
}

// NewIndex returns an empty Index. It also moves to temporary files once sharedMemory, which may be
// nil, is exhausted. Close frees those files.
func NewIndex(sharedMemory *semaphore.Weighted) *Index {
	index := &Index{table: tempfile.Table{MaxMemoryBytes: maxIndexMemoryBytes, SharedMemory: sharedMemory}}
	index.encoder, index.matchOnce = gob.NewEncoder(&index.log), sync.OnceValue(index.matchRecords)
	return index
}

// Close makes later calls of FindRequest fail.
func (x *Index) Close() {
	x.table.Close()
	x.log.Close()
}

// summary describes the records that have one key. Under the key of a URL or of a URL and a date,
// those are the records that no ID links.
type summary struct {
	RequestCount, ResponseCount int64
	// RequestlessCount is the number of the responses whose files record no requests.
	RequestlessCount int64
	// UnmatchedCount is the number of a URL's requests whose date has more requests than responses.
	UnmatchedCount int64
	Kinds          warc.RequestKinds
	// ExpectsRequest is set if it is for any of the responses.
	ExpectsRequest bool
}

func (s *summary) addSummary(other summary) {
	s.RequestCount += other.RequestCount
	s.ResponseCount += other.ResponseCount
	s.RequestlessCount += other.RequestlessCount
	s.UnmatchedCount += other.UnmatchedCount
	s.Kinds |= other.Kinds
	s.ExpectsRequest = s.ExpectsRequest || other.ExpectsRequest
}

// AddUnlinked is a Window.VisitUnlinked. FindRequest reports its failure.
func (x *Index) AddUnlinked(exchange *warc.Exchange) {
	if exchange.Role == warc.RoleRequest {
		x.AddRequestIDs(exchange)
		x.addSummary(summary{Kinds: exchange.Request}, formatRequestedKey(exchange))
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if exchange.Role == warc.RoleUnreadInput {
		x.hasUnreadRequests.Store(true)
		return
	}
	if exchange.Role == warc.RoleRequest {
		x.requestCount++
	}
	x.recordCount++
	_ = x.encoder.Encode(exchange) // The log keeps its first error.
}

// AddRequestIDs is a Window.VisitNonAdjacent. FindRequest reports its failure.
func (x *Index) AddRequestIDs(request *warc.Exchange) {
	x.addSummary(summary{Kinds: request.Request}, listIDKeys(request)...)
}

// FindLinkedRequest returns the kinds of the requests that an ID links to response, or zero.
func (x *Index) FindLinkedRequest(response *warc.Exchange) warc.RequestKinds {
	return x.loadSummary(listIDKeys(response)...).Kinds
}

// FindRequest returns the kinds of all requests that a response, which its Window has left unlinked,
// may answer. If assumesGET is set, it returns the kind that invalidates least among those of an
// exact reference.
func (x *Index) FindRequest(response *warc.Exchange, assumesGET bool) (warc.RequestKinds, error) {
	referencedKinds, otherKinds := x.FindLinkedRequest(response), warc.RequestKinds(0)
	var matchError error
	if referencedKinds == 0 {
		matchError = x.matchOnce()
		referencedKinds, otherKinds = x.findByURL(response)
	}
	err := cmp.Or(matchError, x.table.GetError())
	if assumesGET {
		return referencedKinds & -referencedKinds, err // The lowest bit.
	}
	return referencedKinds | otherKinds, err
}

// findByURL applies rules 2 and 3. otherKinds has the doubts about their result.
func (x *Index) findByURL(response *warc.Exchange) (referencedKinds, otherKinds warc.RequestKinds) {
	sameURL, sameDate := x.loadSummary(formatURLKey(response)), x.loadSummary(formatDateKey(response))
	if sameURL.RequestCount == 0 && response.FallbackRequest != 0 {
		return response.FallbackRequest, 0
	}
	hasUnreadRequests := x.hasUnreadRequests.Load()
	// The responses of a crawl without requests are no sign that another crawl has lost one.
	lacksRequest := sameURL.RequestCount < sameURL.ResponseCount-sameURL.RequestlessCount
	hasEnoughRequests := sameURL.RequestCount >= max(sameURL.ResponseCount, 1) ||
		response.IsAmongRequests && sameURL.RequestCount > 0 && !lacksRequest
	// If dates differ within a pair, one lost record can shift each response to the date of another request.
	if sameURL.UnmatchedCount > 0 || lacksRequest && (sameURL.ExpectsRequest || hasUnreadRequests) {
		otherKinds = sameURL.Kinds
	}
	referencedKinds = sameDate.Kinds
	if sameDate.RequestCount < max(sameDate.ResponseCount, 1) || response.NamesItsRequest {
		referencedKinds, otherKinds = warc.RequestPage, otherKinds|sameDate.Kinds
		// A record that the response names may be its absent request, unless a request names that record too.
		hasEnoughRequests = hasEnoughRequests && !slices.ContainsFunc(response.ConcurrentIDs, func(recordID string) bool {
			return x.loadSummary(formatIDKey(linkID{recordID: recordID}, response)).Kinds == 0
		})
	}
	if !hasEnoughRequests && response.ExpectsRequest {
		otherKinds |= warc.RequestMissing
	} else if !hasEnoughRequests && hasUnreadRequests {
		otherKinds |= warc.RequestUnread
	}
	return referencedKinds, otherKinds
}

// matchRecords computes the summaries of URLs and dates. Each pass needs the whole result of the one before.
func (x *Index) matchRecords() error {
	if x.requestCount == 0 {
		return nil // A crawl without requests then needs no temporary file.
	}
	countResponse := func(response *warc.Exchange) {
		if x.FindLinkedRequest(response) != 0 {
			x.addSummary(summary{ResponseCount: 1}, listIDKeys(response)...)
		} else if x.loadSummary(formatRequestedKey(response)).Kinds != 0 {
			added := summary{ResponseCount: 1, ExpectsRequest: response.ExpectsRequest}
			if !response.IsAmongRequests {
				added.RequestlessCount = 1
			}
			x.addSummary(added, formatURLKey(response), formatDateKey(response))
		}
	}
	isLinked := func(request *warc.Exchange) bool { return x.loadSummary(listIDKeys(request)...).ResponseCount > 0 }
	countRequest := func(request *warc.Exchange) {
		if isLinked(request) {
			return
		}
		x.addSummary(summary{RequestCount: 1, Kinds: request.Request}, formatURLKey(request), formatDateKey(request))
		if sameDate := x.loadSummary(formatDateKey(request)); sameDate.RequestCount > sameDate.ResponseCount {
			x.addSummary(summary{UnmatchedCount: 1}, formatURLKey(request))
		}
	}
	err := cmp.Or(x.visitLog(warc.RoleResponse, countResponse), x.visitLog(warc.RoleRequest, countRequest))
	if err != nil {
		return fmt.Errorf("match requests with responses: %w: %w", tempfile.ErrStorage, err)
	}
	return nil
}

func (x *Index) visitLog(role warc.Role, visit func(*warc.Exchange)) error {
	reader, err := x.log.OpenReader()
	if err != nil {
		return err
	}
	decoder := gob.NewDecoder(reader)
	for range x.recordCount {
		var exchange warc.Exchange
		if err := decoder.Decode(&exchange); err != nil {
			return err
		} else if exchange.Role == role {
			visit(&exchange)
		}
	}
	return nil
}

// addSummary adds to the summary of each of keys. The table keeps its first error.
func (x *Index) addSummary(added summary, keys ...string) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, key := range keys {
		total := x.loadSummary(key)
		total.addSummary(added)
		value, _ := binary.Append(nil, binary.LittleEndian, total) // The type has a fixed size.
		_ = x.table.SetValue(key, value)
	}
}

// loadSummary returns the sum of the summaries of keys. The table keeps its first error.
func (x *Index) loadSummary(keys ...string) (total summary) {
	for _, key := range keys {
		if value, found, _ := x.table.GetValue(key); found {
			var stored summary
			_, _ = binary.Decode(value, binary.LittleEndian, &stored) // addSummary wrote it.
			total.addSummary(stored)
		}
	}
	return total
}

func listIDKeys(exchange *warc.Exchange) (keys []string) {
	for _, id := range listLinkIDs(exchange) {
		keys = append(keys, formatIDKey(id, exchange))
	}
	return keys
}

// formatIDKey includes the URL, which distinguishes records with a duplicate ID.
func formatIDKey(id linkID, exchange *warc.Exchange) string {
	return "id " + strconv.FormatBool(id.isOfRequest) + " " + id.recordID + " " + exchange.TargetURI
}

// formatRequestedKey returns a key that is present if any added request has the URL of exchange.
func formatRequestedKey(exchange *warc.Exchange) string { return "requested " + exchange.TargetURI }

func formatURLKey(exchange *warc.Exchange) string { return "url " + exchange.TargetURI }

func formatDateKey(exchange *warc.Exchange) string {
	date, _ := warc.ParseDate(exchange.Date) // All invalid dates are equal.
	return "date " + date.String() + " " + exchange.TargetURI
}
