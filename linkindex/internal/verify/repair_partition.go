package verify

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/zeebo/xxh3"
)

const (
	// maxPartitionFiles bounds the temporary files of one scan, and so their size.
	maxPartitionFiles = 256
	// PartitionBatchRows is the number of rows that are encoded together.
	PartitionBatchRows = 256
)

// visitDifferingRows passes every differing row that filter selects to visit. It holds
// only one of partitionCount partitions of the selected rows in memory at a time.
func (v *Verification) visitDifferingRows(ctx context.Context, filter *hashFilter, partitionCount int64, visit func([]differingRow) error) error {
	for first := int64(0); first < partitionCount; first += maxPartitionFiles {
		partitions := make([]partition, min(partitionCount-first, maxPartitionFiles))
		p := &partitioner{filter: filter, partitionCount: uint64(partitionCount), firstIndex: uint64(first), partitions: partitions}
		if err := p.visitPartitions(ctx, v, visit); err != nil {
			return err
		}
	}
	return nil
}

// partitioner divides rows by hash, and keeps the partitions from firstIndex on. It
// retains the strings of a row.
type partitioner struct {
	filter                     *hashFilter
	partitionCount, firstIndex uint64
	partitions                 []partition
}

func (p *partitioner) addRow(side side, id rowID, value rowValue) {
	rowHash, _, isSelected := p.filter.selectRow(id)
	if !isSelected {
		return
	}
	// The cells of one page stay together, so that correcting them reads it once.
	if _, isRanking := id.findQuantity(); id.subkey != "" && !isRanking {
		rowHash = xxh3.HashStringSeed(id.subkey, p.filter.Seed)
	}
	if index := rowHash%p.partitionCount - p.firstIndex; index < uint64(len(p.partitions)) {
		p.partitions[index].addRow(newSideRow(side, id, value))
	}
}

func (p *partitioner) visitPartitions(ctx context.Context, verification *Verification, visit func([]differingRow) error) error {
	defer func() {
		for index := range p.partitions {
			_ = p.partitions[index].file.Close()
		}
	}()
	err := verification.runPass(ctx, scanPass{Filter: *p.filter}, func(result *rangeResult) error {
		replayRows(result.Rows, p)
		return nil
	})
	if err != nil {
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

// partition is a list of rows, of which all but the last batch are in a temporary file.
type partition struct {
	batch   []sideRow
	file    *os.File
	encoder *gob.Encoder
	err     error
}

func (p *partition) addRow(row sideRow) {
	if p.batch = append(p.batch, row); len(p.batch) < PartitionBatchRows {
		return
	}
	if p.err == nil && p.file == nil {
		// Without a name, the file cannot outlive the process.
		if p.file, p.err = os.CreateTemp("", "cutwater-repair-"); p.err == nil {
			p.encoder, p.err = gob.NewEncoder(p.file), os.Remove(p.file.Name())
		}
	}
	if p.err == nil {
		p.err = p.encoder.Encode(p.batch)
	}
	p.batch = p.batch[:0]
}

func (p *partition) replayRows(sink rowSink) error {
	if replayRows(p.batch, sink); p.file == nil || p.err != nil {
		return p.err
	}
	decoder := gob.NewDecoder(io.NewSectionReader(p.file, 0, math.MaxInt64))
	for {
		var batch []sideRow
		if err := decoder.Decode(&batch); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		replayRows(batch, sink)
	}
}
