package bench

import (
	"cmp"
	"slices"
	"sort"
	"sync"
)

// targetTally computes the tallies of the answers about one target. Once the answers are
// sorted by their bounds, a page version counts for a contiguous range of them.
type targetTally struct {
	mutex   sync.Mutex
	answers []talliedAnswer
	// listings has the positions at which answers list a source, by the source's hash.
	listings map[uint64][]listing
}

// talliedAnswer holds in the counts of tally the differences from the previous answer, until sumCounts.
type talliedAnswer struct {
	bounds prefixBounds
	tally  *answerTally
}

type listing struct {
	bounds  prefixBounds
	isValid *bool
}

func (t *targetTally) addAnswer(answer queryAnswer, tally *answerTally) {
	t.answers = append(t.answers, talliedAnswer{answer.Bounds, tally})
	if len(answer.SourceHashes) > 0 {
		tally.IsSourceValid = make([]bool, len(answer.SourceHashes))
	}
	for index, sourceHash := range answer.SourceHashes {
		t.listings[sourceHash] = append(t.listings[sourceHash], listing{answer.Bounds, &tally.IsSourceValid[index]})
	}
}

// sortAnswers makes both bounds ascend. It lowers Indexed where a later watermark was older.
func (t *targetTally) sortAnswers() {
	slices.SortFunc(t.answers, func(first, second talliedAnswer) int {
		return cmp.Or(cmp.Compare(first.bounds.Sent, second.bounds.Sent), cmp.Compare(first.bounds.Indexed, second.bounds.Indexed))
	})
	for index := len(t.answers) - 2; index >= 0; index-- {
		t.answers[index].bounds.Indexed = min(t.answers[index].bounds.Indexed, t.answers[index+1].bounds.Indexed)
	}
}

// addVersion takes a page version that links to the target. It is safe for concurrent use.
func (t *targetTally) addVersion(sourceHash uint64, version pageVersion) {
	// findFirstBeyond returns the first answers for which change number index is sent, and indexed.
	findFirstBeyond := func(index int64) (sent, indexed int) {
		return sort.Search(len(t.answers), func(answer int) bool { return index < t.answers[answer].bounds.Sent }),
			sort.Search(len(t.answers), func(answer int) bool { return index < t.answers[answer].bounds.Indexed })
	}
	mayStart, mustStart := findFirstBeyond(version.index)
	mustEnd, mayEnd := findFirstBeyond(version.nextIndex)
	if mayStart >= mayEnd {
		return
	}
	listings := t.listings[sourceHash]
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addToRange(mayStart, mayEnd, func(tally *answerTally) *int64 { return &tally.MaxCount })
	t.addToRange(mustStart, mustEnd, func(tally *answerTally) *int64 { return &tally.MinCount })
	for _, listed := range listings {
		*listed.isValid = *listed.isValid || listed.bounds.mayShow(version)
	}
}

func (t *targetTally) addToRange(start, end int, getCount func(*answerTally) *int64) {
	if start >= end {
		return
	}
	if *getCount(t.answers[start].tally)++; end < len(t.answers) {
		*getCount(t.answers[end].tally)--
	}
}

func (t *targetTally) sumCounts() {
	for index := 1; index < len(t.answers); index++ {
		tally, previous := t.answers[index].tally, t.answers[index-1].tally
		tally.MinCount, tally.MaxCount = tally.MinCount+previous.MinCount, tally.MaxCount+previous.MaxCount
	}
}
