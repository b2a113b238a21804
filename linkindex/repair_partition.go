package linkindex

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"os"
	"strings"
	"sync"
)

const (
	// maxPartitionFiles bounds the temporary files of one scan, and so their size.
	maxPartitionFiles = 256
	// partitionBlockRows is the number of rows that are encoded together.
	partitionBlockRows = 256
)

// visitDifferingRows passes every differing row that filter selects to visit. It holds
// only one of partitionCount partitions of the selected rows in memory at a time.
func visitDifferingRows(ctx context.Context, scanner *viewScanner, filter *bucketFilter, partitionCount int64, visit func([]differingRow) error) error {
	for first := int64(0); first < partitionCount; first += maxPartitionFiles {
		partitions := make([]partition, min(partitionCount-first, maxPartitionFiles))
		p := &partitioner{filter: filter, partitionCount: uint64(partitionCount), firstIndex: uint64(first), partitions: partitions}
		if err := p.visitPartitions(ctx, scanner, visit); err != nil {
			return err
		}
	}
	return nil
}

// partitioner divides rows by hash, and keeps the partitions from firstIndex on.
type partitioner struct {
	filter                     *bucketFilter
	partitionCount, firstIndex uint64
	partitions                 []partition
}

func (p *partitioner) addRow(side side, id rowID, value rowValue) {
	rowHash, isSelected := p.filter.selectRow(id)
	if !isSelected {
		return
	}
	// The cells of one page stay together, so that correcting them reads it once.
	if id.subkey != "" {
		rowHash = maphash.String(p.filter.digest.seed, id.subkey)
	}
	if index := rowHash%p.partitionCount - p.firstIndex; index < uint64(len(p.partitions)) {
		p.partitions[index].addRow(partitionRow{side, id.view, id.key, id.subkey, value.anchor, value.numbers})
	}
}

func (p *partitioner) visitPartitions(ctx context.Context, scanner *viewScanner, visit func([]differingRow) error) error {
	defer func() {
		for index := range p.partitions {
			_ = p.partitions[index].file.Close()
		}
	}()
	if _, err := scanner.scanViews(ctx, p, false); err != nil {
		return err
	}
	for index := range p.partitions {
		collector := newRowCollector(p.filter)
		if err := p.partitions[index].replayRows(collector); err != nil {
			return fmt.Errorf("hold rows in a temporary file: %w", err)
		}
		if err := visit(collector.listDifferingRows()); err != nil {
			return err
		}
	}
	return nil
}

// partitionRow has the arguments of rowSink.addRow, exported for package gob.
type partitionRow struct {
	Side                      side
	View, Key, Subkey, Anchor string
	Numbers                   [domainFieldCount]int64
}

// partition is a list of rows, of which all but the last block are in a temporary file.
type partition struct {
	mutex   sync.Mutex
	block   []partitionRow
	file    *os.File
	encoder *gob.Encoder
	err     error
}

func (p *partition) addRow(row partitionRow) {
	// The strings share memory with a whole page, which must not be retained.
	row.Key, row.Subkey, row.Anchor = strings.Clone(row.Key), strings.Clone(row.Subkey), strings.Clone(row.Anchor)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.block = append(p.block, row); len(p.block) < partitionBlockRows {
		return
	}
	if p.err == nil && p.file == nil {
		// Without a name, the file cannot outlive the process.
		if p.file, p.err = os.CreateTemp("", "cutwater-repair-"); p.err == nil {
			p.encoder, p.err = gob.NewEncoder(p.file), os.Remove(p.file.Name())
		}
	}
	if p.err == nil {
		p.err = p.encoder.Encode(p.block)
	}
	p.block = p.block[:0]
}

func (p *partition) replayRows(sink rowSink) error {
	replayBlock := func(block []partitionRow) {
		for _, row := range block {
			sink.addRow(row.Side, rowID{row.View, row.Key, row.Subkey}, rowValue{row.Numbers, row.Anchor})
		}
	}
	if replayBlock(p.block); p.file == nil || p.err != nil {
		return p.err
	}
	decoder := gob.NewDecoder(io.NewSectionReader(p.file, 0, math.MaxInt64))
	for {
		var block []partitionRow
		if err := decoder.Decode(&block); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		replayBlock(block)
	}
}
