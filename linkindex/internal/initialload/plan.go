package initialload

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"strconv"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// The plan cuts the pages into numbered ranges, which the partitions take in turn. Batch numbers
// derive from it, so it must never change: it is chosen among candidates, by the seal.

const (
	planRecord = "plan"
	// A range is the unit of parallelism, and what an interruption repeats. minRangeBytes of pages
	// make about one batch.
	minRangeBytes     = 4 << 20
	maxRangesPerShard = 64
)

// Cursor is the rest of one range of the plan.
type Cursor struct {
	RangeIndex uint32
	RangeCount uint32
	// BatchCount is the number of batches of the range before Start.
	BatchCount uint32
	Start      []byte
	// End is empty in the last range.
	End []byte
	// Checkpoint covers the plan and the earlier batches.
	Checkpoint client.Token
}

// getBatchNumber is positive, and unique to the batch at the cursor.
func (c *Cursor) getBatchNumber() uint64 {
	return 1 + uint64(c.BatchCount)*uint64(c.RangeCount) + uint64(c.RangeIndex)
}

func (l *Load) getRangePrefix() string { return formatStep("range", l.partition.Index) }

func (l *Load) sealInput(ctx context.Context) error {
	startRows, err := l.admin.CutCandidates(ctx, l.options.BackupID, schema.PageTable, minRangeBytes, maxRangesPerShard)
	if err != nil {
		return err
	}
	var plan bytes.Buffer
	if err := gob.NewEncoder(&plan).Encode(startRows); err != nil {
		return err
	}
	// A shard that refuses the plan was sealed after an earlier one.
	if err := l.admin.ProposeRestoreRecord(ctx, l.options, planRecord, plan.Bytes()); err != nil && !errors.Is(err, admin.ErrRestoreRefused) {
		return err
	}
	if err := l.admin.SealCandidates(ctx, l.options.BackupID); err != nil {
		return err
	}
	return l.recordStep(ctx, sealStep, "")
}

func (l *Load) listRemainingRanges(ctx context.Context) (Status, error) {
	plan, err := l.admin.GetChosenRestoreRecord(ctx, l.options, planRecord)
	if err != nil {
		return Status{}, err
	}
	var startRows []string
	if err := gob.NewDecoder(bytes.NewReader(plan)).Decode(&startRows); err != nil {
		return Status{}, fmt.Errorf("decode the plan of the %s: %w", l.options.BackupID, err)
	}
	completed, err := l.admin.FindRestoreRecords(ctx, l.options, l.getRangePrefix())
	status, rangeCount, bounds := Status{Stage: StageViews}, len(startRows), append(startRows, "")
	for index := l.partition.Index; index < rangeCount; index += l.partition.GetCount() {
		status.RangeCount++
		if _, isComplete := completed[strconv.Itoa(index)]; !isComplete {
			status.Cursors = append(status.Cursors, Cursor{RangeIndex: uint32(index), RangeCount: uint32(rangeCount), Start: []byte(bounds[index]), End: []byte(bounds[index+1])})
		}
	}
	return status, err
}

func (l *Load) recordRange(ctx context.Context, rangeIndex uint32) error {
	return l.admin.AddRestoreRecord(ctx, l.options, l.getRangePrefix()+fmt.Sprint(rangeIndex), "")
}
