package synthetic

import (
	"cmp"
	"slices"
	"sync"
)

// visit is one fetch of a page. Pages are numbered in the order of their first
// fetch, which is version 0.
type visit struct {
	page, version int64
	isDeletion    bool
}

// schedule is a one-to-one mapping between change indexes and visits, in which
// the versions of each page are in order.
type schedule interface {
	getVisit(index int64) visit
	// getIndex inverts getVisit. It returns at least MaxChangeCount for a
	// version that the stream does not contain.
	getIndex(page, version int64) int64
	// countPages estimates the number of pages that the first index changes create.
	countPages(index int64) int64
	// getPreloadLength implements Generator.GetPreloadLength.
	getPreloadLength(livePageCount int64) int64
}

// pageClass is a set of pages with one re-crawl policy. In each round, version v
// is fetched for the next rates[v] pages of the class. Rates strictly decrease,
// so each version sweeps the class behind the one before it: a page created at
// time t gets version v at time t*rates[0]/rates[v]. The mix of changes and the
// relative age of re-crawled pages are thus the same at every length of the crawl.
type pageClass struct {
	rates []int64
	// isDeleted makes the last version a deletion.
	isDeleted bool
}

// crawlClasses give 700 new pages, 1,200 re-crawls and 100 deletions per round.
// The rates of a class fall about geometrically, as the visits of a crawler that
// picks uniformly among all its pages would.
var crawlClasses = []pageClass{
	{rates: []int64{100, 36, 19, 11, 5, 1}},
	{rates: []int64{100, 61, 20, 7, 2, 1}},
	{rates: []int64{90, 36, 22, 17, 14, 11, 8, 4, 2, 1}},
	{rates: []int64{80, 51, 30, 18, 11, 6, 4, 2, 1}},
	{rates: []int64{70, 57, 39, 26, 18, 12, 8, 6, 4, 3, 2, 1}},
	{rates: []int64{50, 46, 36, 28, 22, 17, 13, 10, 8, 6, 5, 4, 3, 2, 1}},
	{rates: []int64{30, 27, 24, 21, 18, 15, 13, 12, 10, 9, 8, 7, 6, 5, 4, 3, 2, 1}},
	{rates: []int64{40, 38, 35}, isDeleted: true},
	{rates: []int64{50, 43, 31}, isDeleted: true},
	{rates: []int64{45, 34, 23, 22}, isDeleted: true},
	{rates: []int64{45, 40, 27, 19, 13, 12}, isDeleted: true},
}

var getCrawlSchedule = sync.OnceValue(func() *roundSchedule { return newRoundSchedule(crawlClasses) })

// roundSchedule repeats one round of slots forever.
type roundSchedule struct {
	classes []pageClass
	slots   []slot
	// creations lists the slots of version 0, in order.
	creations []slot
	// slotIndexes[class][version][position] is an index into slots, and
	// creationIndexes[class][position] one into creations.
	slotIndexes     [][][]int64
	creationIndexes [][]int64
}

// slot is the fetch of a version for one of the pages that it covers in a round.
type slot struct {
	class, version, position int64
}

func newRoundSchedule(classes []pageClass) *roundSchedule {
	s := &roundSchedule{
		classes:         classes,
		slotIndexes:     make([][][]int64, len(classes)),
		creationIndexes: make([][]int64, len(classes)),
	}
	for class := range classes {
		s.slotIndexes[class] = make([][]int64, len(classes[class].rates))
		for version, rate := range classes[class].rates {
			for position := range rate {
				s.slots = append(s.slots, slot{class: int64(class), version: int64(version), position: position})
			}
		}
	}
	// A slot is due at (position+0.5)/rate of the round, which keeps the versions
	// of a page in order even within one round.
	slices.SortStableFunc(s.slots, func(a, b slot) int {
		return cmp.Compare((2*a.position+1)*s.getRate(b), (2*b.position+1)*s.getRate(a))
	})
	for index, current := range s.slots {
		indexes := &s.slotIndexes[current.class][current.version]
		*indexes = append(*indexes, int64(index))
		if current.version == 0 {
			s.creationIndexes[current.class] = append(s.creationIndexes[current.class], int64(len(s.creations)))
			s.creations = append(s.creations, current)
		}
	}
	return s
}

func (s *roundSchedule) getRate(current slot) int64 {
	return s.classes[current.class].rates[current.version]
}

func (s *roundSchedule) getVisit(index int64) visit {
	round, current := index/int64(len(s.slots)), s.slots[index%int64(len(s.slots))]
	class := &s.classes[current.class]
	member := round*s.getRate(current) + current.position
	return visit{
		page:       member/class.rates[0]*int64(len(s.creations)) + s.creationIndexes[current.class][member%class.rates[0]],
		version:    current.version,
		isDeletion: class.isDeleted && current.version == int64(len(class.rates))-1,
	}
}

func (s *roundSchedule) getIndex(page, version int64) int64 {
	round, creation := page/int64(len(s.creations)), s.creations[page%int64(len(s.creations))]
	rates := s.classes[creation.class].rates
	if version >= int64(len(rates)) {
		return MaxChangeCount
	}
	member := round*rates[0] + creation.position
	return member/rates[version]*int64(len(s.slots)) + s.slotIndexes[creation.class][version][member%rates[version]]
}

func (s *roundSchedule) countPages(index int64) int64 {
	return index * int64(len(s.creations)) / int64(len(s.slots))
}

func (s *roundSchedule) getPreloadLength(livePageCount int64) int64 {
	growthPerRound := int64(len(s.creations))
	for _, class := range s.classes {
		if class.isDeleted {
			growthPerRound -= class.rates[len(class.rates)-1]
		}
	}
	return (livePageCount + growthPerRound - 1) / growthPerRound * int64(len(s.slots))
}
