package revisit

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cutwater/cutwater/crawl/warc"
)

const (
	// rankDateLayout has a fixed width, so that ranks sort by date.
	rankDateLayout = "2006-01-02T15:04:05.000000000"
	// wholeRankPrefix starts the rank of an original with whole content, and sorts after "false".
	wholeRankPrefix = "true"
	// ambiguousRank replaces two such ranks that share a date key. It sorts after every rank.
	ambiguousRank = "~"
)

// formatRank returns the name of an original, which is greater for a better one. It depends on
// the record alone, so the order of the candidates does not matter.
func formatRank(description warc.Original, encoded []byte) string {
	date := description.Date.Format(rankDateLayout)
	return fmt.Sprintf("%t %s %x", description.HasWholeContent, date, sha256.Sum256(encoded))
}

// addCandidate stores record if some revisit refers to it, and then returns its rank.
func (r *Resolver) addCandidate(record *warc.Record) (rank string, err error) {
	if err := r.addDirectives(record); err != nil {
		return "", err
	}
	description := warc.DescribeOriginal(record)
	var keys []string
	for _, key := range description.Keys {
		if _, found, err := r.table.GetValue(referencePrefix + key); err != nil {
			return "", err
		} else if found {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 || record.IsCorrupt() {
		return "", nil
	}
	// A file then gives what the spool of a stream does.
	encoded := warc.ReduceOriginal(record).AppendTo(nil)
	rank = formatRank(description, encoded)
	return rank, r.storeOriginal(keys, rank, encoded)
}

// storeOriginal keeps only the best original of each key.
func (r *Resolver) storeOriginal(keys []string, rank string, encoded []byte) error {
	r.rankMutex.Lock()
	defer r.rankMutex.Unlock()
	isNeeded := false
	for _, key := range keys {
		value, _, _ := r.table.GetValue(referencePrefix + key) // The table keeps its first error.
		earlier := string(value)
		best := max(earlier, rank)
		if warc.IsDateKey(key) && earlier != rank && strings.HasPrefix(min(earlier, rank), wholeRankPrefix) {
			best = ambiguousRank
		}
		if best != earlier {
			isNeeded = isNeeded || best == rank
			_ = r.table.SetValue(referencePrefix+key, []byte(best))
		}
	}
	if !isNeeded {
		return r.table.GetError()
	}
	return r.table.SetValue(originalPrefix+rank, encoded)
}

// addDirectives keeps the latest fetch of a page and the latest one with other directives, if
// hasOutdatedHeader may need them. At least one of the two differs from any given original.
func (r *Resolver) addDirectives(record *warc.Record) error {
	if !r.needsDirectives.Load() {
		return nil
	}
	added := warc.DescribeDirectives(record)
	if !added.HasContent {
		return nil
	}
	r.rankMutex.Lock()
	defer r.rankMutex.Unlock()
	var latest []warc.Directives
	if isNeeded, err := r.loadValue(directivesPrefix+added.URL, &latest); !isNeeded || err != nil {
		return err
	}
	latest = append(latest, added)
	slices.SortFunc(latest, func(left, right warc.Directives) int {
		return cmp.Or(right.Date.Compare(left.Date), strings.Compare(left.Fields, right.Fields))
	})
	latest = slices.CompactFunc(latest, func(left, right warc.Directives) bool { return left.Fields == right.Fields })
	return r.storeValue(directivesPrefix+added.URL, latest[:min(len(latest), 2)])
}

// resolveRevisit returns the revisit itself if it has no original.
func (r *Resolver) resolveRevisit(stored storedRevisit) (*warc.Record, error) {
	revisit, err := warc.DecodeRecord(stored.Record)
	if err != nil {
		return nil, err
	}
	for _, key := range warc.ListRevisitKeys(revisit) {
		rank, _, err := r.table.GetValue(referencePrefix + key)
		if err != nil {
			return nil, err
		} else if len(rank) == 0 || string(rank) == ambiguousRank {
			continue
		}
		if resolved, err := r.mergeWithOriginal(revisit, stored.Request, string(rank)); resolved != nil || err != nil {
			return resolved, err
		}
	}
	return revisit, nil
}

// mergeWithOriginal returns nil if the original with rank does not determine the response of revisit.
func (r *Resolver) mergeWithOriginal(
	revisit *warc.Record, request warc.RequestKinds, rank string,
) (*warc.Record, error) {
	original, originalRequest, err := r.loadOriginal(rank)
	if err != nil {
		return nil, err
	}
	if isOutdated, err := r.hasOutdatedHeader(revisit, original); isOutdated || err != nil {
		return nil, err
	}
	// A response to the same kind of request is invalidated as the revisit's own.
	isInvalidated := originalRequest != request && isInvalidatedBy(originalRequest, original)
	resolved, ok := warc.ResolveRevisit(revisit, original, isInvalidated)
	if !ok {
		return nil, nil
	}
	return resolved, nil
}

// hasOutdatedHeader reports whether revisit needs the header of original, and a later fetch may have
// replaced that. A crawler that deduplicates names the record with the body, and not its latest fetch.
func (r *Resolver) hasOutdatedHeader(revisit, original *warc.Record) (bool, error) {
	own, named := warc.DescribeDirectives(revisit), warc.DescribeDirectives(original)
	if own.HasHeader {
		return false, nil
	}
	var latest []warc.Directives
	_, err := r.loadValue(directivesPrefix+own.URL, &latest)
	return r.HasUnreadInput || slices.ContainsFunc(latest, func(fetch warc.Directives) bool {
		return !fetch.Date.Before(named.Date) && fetch.Fields != named.Fields
	}), err
}

var converter = warc.NewConverter()

func isInvalidatedBy(request warc.RequestKinds, original *warc.Record) bool {
	if request == warc.RequestPage {
		return false
	}
	result, _ := converter.ConvertRecord(original, time.Now()) // Exchange is valid beside an error.
	if result.Exchange == nil {
		return false
	}
	skipReason, err := result.Exchange.ClassifyResponse(request)
	// A response with an ambiguous path has no change by which to classify it.
	return skipReason != "" || err != nil || result.SkipReason == warc.SkipAmbiguousURL
}

func (r *Resolver) loadOriginal(rank string) (original *warc.Record, request warc.RequestKinds, err error) {
	encoded, _, err := r.table.GetValue(originalPrefix + rank)
	if err == nil {
		original, err = warc.DecodeRecord(encoded)
	}
	if err != nil {
		return nil, 0, err
	}
	var exchange warc.Exchange
	if isResponse, err := r.loadValue(pairingPrefix+rank, &exchange); err != nil || !isResponse {
		return original, warc.RequestPage, err // A resource record has no request.
	} else if exchange.Request != 0 {
		return original, exchange.Request, nil
	}
	request, err = r.originalRequests.FindRequest(&exchange, r.overrides.AssumesGET)
	if r.HasUnreadInput && r.originalRequests.FindLinkedRequest(&exchange) == 0 {
		request |= warc.RequestUnread
	}
	return original, request, err
}
