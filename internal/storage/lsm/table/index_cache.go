package table

import (
	"container/list"
	"sync"
	"sync/atomic"
)

// indexCache bounds the section indexes in memory, with second-chance eviction.
// A hit takes no lock.
type indexCache struct {
	capacityBytes int64

	mutex     sync.Mutex
	byteCount atomic.Int64
	sections  list.List
}

func (c *indexCache) getSpareBytes() int64 { return max(c.capacityBytes-c.byteCount.Load(), 0) }

func (*indexCache) findIndex(s *Section) *sectionIndex {
	index := s.index.Load()
	if index != nil && !s.isRecent.Load() {
		s.isRecent.Store(true)
	}
	return index
}

func (c *indexCache) addIndex(s *Section, index *sectionIndex) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.cacheElement != nil {
		return
	}
	s.index.Store(index)
	s.cacheElement = c.sections.PushBack(s)
	// Readers mark sections again concurrently, so the second chances are limited.
	chanceCount := c.sections.Len()
	for c.byteCount.Add(index.byteCount); c.byteCount.Load() > c.capacityBytes; chanceCount-- {
		if oldest := c.sections.Front().Value.(*Section); oldest.isRecent.Swap(false) && chanceCount > 0 {
			c.sections.MoveToBack(oldest.cacheElement)
		} else {
			c.removeIndex(oldest)
		}
	}
}

// removeIndex must be called with the mutex held.
func (c *indexCache) removeIndex(s *Section) {
	if s.cacheElement != nil {
		c.sections.Remove(s.cacheElement)
		s.cacheElement = nil
		c.byteCount.Add(-s.index.Swap(nil).byteCount)
	}
}

func (c *indexCache) removeFile(f *File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range f.sections {
		c.removeIndex(&f.sections[index])
	}
}

// LocalIndexes keeps the last section index of each file for one background job, whose reads then
// neither add to the directory's cache nor delay an eviction. A nil *LocalIndexes selects that
// cache. It is not safe for concurrent use.
type LocalIndexes struct {
	entriesByFile map[*File]localIndex
}

type localIndex struct {
	section *Section
	index   *sectionIndex
}

// NewLocalIndexes returns an empty set of indexes.
func NewLocalIndexes() *LocalIndexes { return &LocalIndexes{map[*File]localIndex{}} }

func (l *LocalIndexes) getIndex(f *File, s *Section) (*sectionIndex, error) {
	if index := s.index.Load(); index != nil {
		return index, nil
	}
	if last := l.entriesByFile[f]; last.section == s {
		return last.index, nil
	}
	index, err := f.readSectionIndex(s)
	if err == nil {
		l.entriesByFile[f] = localIndex{s, index}
	}
	return index, err
}
