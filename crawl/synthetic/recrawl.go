package synthetic

const (
	// groupSize is the number of pages in a group. Each sweep over a group deletes one,
	// adds the one that the sweep before deleted, and re-crawls the others.
	groupSize     = 5
	liveGroupSize = groupSize - 1
	// One group in hotGroupInterval is hot. The hot groups get every second sweep.
	hotGroupInterval = 10
)

// recrawlSchedule crawls the live pages of all groups, and then sweeps one group after
// another, so that the number of live pages is constant. The last member of each group is
// absent at first, and is numbered after the base.
type recrawlSchedule struct {
	// groupCount is a multiple of hotGroupInterval.
	groupCount int64
}

func newRecrawlSchedule(baseCount int64) recrawlSchedule {
	const pagesPerHotGroup = liveGroupSize * hotGroupInterval
	return recrawlSchedule{(baseCount + pagesPerHotGroup - 1) / pagesPerHotGroup * hotGroupInterval}
}

func (s recrawlSchedule) getBaseCount() int64 { return s.groupCount * liveGroupSize }

func (s recrawlSchedule) getVisit(index int64) visit {
	offset := index - s.getBaseCount()
	if offset < 0 {
		return visit{page: index}
	}
	member, turn, hotCount := offset%groupSize, offset/groupSize/2, s.groupCount/hotGroupInterval
	sweep, group := turn/hotCount, turn%hotCount*hotGroupInterval
	if isCold := offset/groupSize%2 == 1; isCold {
		coldCount := s.groupCount - hotCount
		rank := turn % coldCount
		sweep, group = turn/coldCount, rank+rank/(hotGroupInterval-1)+1
	}
	current := visit{page: group*liveGroupSize + member, version: sweep + 1, isDeletion: sweep%groupSize == member}
	if member == liveGroupSize {
		current.page, current.version = s.getBaseCount()+group, sweep
	}
	return current
}

func (s recrawlSchedule) getIndex(page, version int64) int64 {
	group, member, sweep := page/liveGroupSize, page%liveGroupSize, version-1
	if page >= s.getBaseCount() {
		group, member, sweep = page-s.getBaseCount(), liveGroupSize, version
	} else if version == 0 {
		return page
	}
	hotCount := s.groupCount / hotGroupInterval
	position := 2 * (sweep*hotCount + group/hotGroupInterval)
	if group%hotGroupInterval != 0 {
		position = 2*(sweep*(s.groupCount-hotCount)+group-group/hotGroupInterval-1) + 1
	}
	return s.getBaseCount() + position*groupSize + member
}

func (s recrawlSchedule) countPages(index int64) int64 {
	return min(index, s.groupCount*groupSize)
}

func (s recrawlSchedule) getPreloadLength(int64) int64 {
	return s.getBaseCount()
}
