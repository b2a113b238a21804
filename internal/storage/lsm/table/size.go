package table

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

// MeasureBlockBytes returns the size of the data blocks that have the keys of r. A block that has
// other keys too counts in proportion. It decodes those blocks.
func (r Runs) MeasureBlockBytes(local *LocalIndexes) (byteCount float64, err error) {
	for _, run := range r {
		c := NewCursor(run, 0, local, &err)
		for hasEntry := c.Seek(&kv.SeekTarget{Key: run.Lower}); hasEntry; hasEntry = c.Advance() {
			start, end := c.index.getBlockExtent(c.blockNumber)
			byteCount += float64(end-start) * float64(len(c.Suffix)+len(c.Value)+measureEntries(c.rest)) / float64(measureEntries(c.decoded.entries))
			c.rest = nil
		}
		c.Close()
	}
	return byteCount, err
}

func measureEntries(entries []decodedEntry) (byteCount int) {
	for _, entry := range entries {
		byteCount += entry.suffix.getLength() + entry.value.getLength()
	}
	return byteCount
}

// SizeEstimator predicts the size of the data blocks that a collection writes for adjacent entries.
type SizeEstimator struct {
	options   *Options
	block     blockEncoder
	buffer    []byte
	byteCount int
}

// NewSizeEstimator returns an estimator for the files of a directory with options.
func NewSizeEstimator(options *Options) *SizeEstimator { return &SizeEstimator{options: options} }

// Add takes an entry whose key is above all since the last Finish.
func (e *SizeEstimator) Add(key, value []byte) {
	groupLength := e.options.Schema.GetGroupLength(key)
	isNewGroup := !bytes.Equal(key[:groupLength], e.block.group)
	if e.block.isFull(e.options.getCollectedBlockBytes(), isNewGroup, value) {
		e.endBlock()
	}
	e.block.addEntry(key, value, groupLength, e.options.Schema.VersionLength, isNewGroup)
}

func (e *SizeEstimator) endBlock() {
	e.buffer = e.block.appendBlock(e.buffer[:0])
	e.byteCount += len(e.buffer)
}

// Finish returns the size for the entries since its last call.
func (e *SizeEstimator) Finish() (byteCount int) {
	if !e.block.isEmpty() {
		e.endBlock()
	}
	byteCount, e.byteCount = e.byteCount, 0
	return byteCount
}

// getCollectedBlockBytes is larger than BlockBytes, since collected runs are most of the data.
func (o *Options) getCollectedBlockBytes() int { return 2 * o.BlockBytes }
