package export

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/plan"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/scheduler"
)

const (
	// maxSegmentBytes of stored rows take some seconds to export, which is what a failure loses.
	maxSegmentBytes = 1 << 30
	// Each partition has segmentsPerPartition, so that all end together and can estimate their progress, unless
	// those would have less than minSegmentBytes, which is worth a claim and keeps all scans of a response busy.
	segmentsPerPartition, minSegmentBytes = 16, 32 << 20
	// maxSegmentCount lets the boundaries of a table fit in one cell.
	maxSegmentCount = 32_768
	// piecesPerShard cuts the largest shards into pieces of less than maxSegmentBytes.
	piecesPerShard = 256
	// tableCount is the number of tables of the files. Links and their counts share one.
	tableCount = 6
)

var planKind = plan.Kind{Name: "export", PlansPerJob: tableCount}

// PlanFiles returns those of fileNames to which the filter of source applies, with the home share of their
// segments. The shares of all partitions have each row exactly once. Parquet files cannot be concatenated,
// so each has one segment unless splitsParquet is set.
func PlanFiles(
	ctx context.Context, source Source, fileNames []string, partition client.Partition, splitsParquet bool,
) ([]api.PlannedFile, error) {
	if err := source.Filter.Validate(); err != nil {
		return nil, err
	}
	var files []api.PlannedFile
	for _, fileName := range fileNames {
		rows, err := FindFile(fileName).GetRange(source.Filter)
		if errors.Is(err, linkindex.ErrInvalidFilter) {
			continue
		}
		spans, err := cutTable(ctx, source, rows, partition.GetCount())
		if err != nil {
			return nil, err
		}
		start, end := scheduler.GetHomeTasks(partition, len(spans))
		spans = spans[start:end]
		if rows.Start = string(spans[0].Start); files == nil {
			if err := CheckRange(ctx, source.Snapshot, rows); err != nil {
				return nil, fmt.Errorf("read table %s: %w", rows.Table, err)
			}
		}
		if api.GetExportFormat(fileName) == api.FormatParquet && !splitsParquet {
			for _, span := range spans[1:] {
				spans[0].End, spans[0].ByteCount = span.End, spans[0].ByteCount+span.ByteCount
			}
			spans = spans[:1]
		}
		file := api.PlannedFile{Name: fileName}
		for _, span := range spans {
			file.Segments = append(file.Segments, convertSpan(span))
		}
		files = append(files, file)
	}
	return files, nil
}

// ClaimSegment is api.Client.ClaimSegment.
func ClaimSegment(
	ctx context.Context, source Source, fileName string, partition client.Partition, index int,
) (*api.Segment, error) {
	rows, err := FindFile(fileName).GetRange(source.Filter)
	if err != nil {
		return nil, err
	}
	spans, err := cutTable(ctx, source, rows, partition.Count)
	if err != nil {
		return nil, err
	}
	// Partitions that differ in their format still have each row once.
	name := api.FormatJSONLines.GetFileName(fileName) + "/" + formatPlanName(source, rows, partition.Count)
	claim := scheduler.Claim{Row: plan.GetClaimRow(name), TaskCount: len(spans), Partition: partition, Index: index}
	spanIndex, exists, err := linkindex.NewScheduler(source.Cluster).ClaimTask(ctx, claim)
	if err != nil || !exists {
		return nil, err
	}
	return new(convertSpan(spans[spanIndex])), nil
}

func convertSpan(span plan.Span) api.Segment {
	bounds := base64.RawURLEncoding.EncodeToString(span.Start) + "." + base64.RawURLEncoding.EncodeToString(span.End)
	return api.Segment{Range: bounds, ByteCount: span.ByteCount}
}

func formatPlanName(source Source, rows client.Range, partitionCount int) string {
	filter := source.Filter
	return fmt.Sprintf("%s/%d/%s/%s %s",
		source.Snapshot.Timestamp(), partitionCount, rows.Table, filter.Domain, filter.URLPrefix)
}

// cutTable returns the segments of rows. Those of several partitions are stored, so that all get the same.
// There is at least one for each partition, since a segment without rows still yields a valid file.
func cutTable(ctx context.Context, source Source, rows client.Range, partitionCount int) ([]plan.Span, error) {
	cutRows := func() ([]plan.Span, error) {
		pieces, err := source.Cluster.CutRange(ctx, rows, piecesPerShard)
		if err != nil {
			return nil, fmt.Errorf("cut table %s into ranges: %w", rows.Table, err)
		}
		totalBytes := plan.JoinPieces(pieces, 1)[0].ByteCount
		count := min(segmentsPerPartition*partitionCount, int(totalBytes/minSegmentBytes))
		count = max(count, partitionCount, int(totalBytes/maxSegmentBytes)+1)
		return plan.JoinPieces(pieces, min(count, maxSegmentCount)), nil
	}
	if partitionCount == 1 {
		return cutRows()
	}
	spans, err := plan.LoadOrStore(ctx, source.Cluster, planKind, formatPlanName(source, rows, partitionCount), cutRows)
	for len(spans) < partitionCount {
		spans = append(spans, plan.Span{Start: []byte{0}, End: []byte{0}})
	}
	return spans, err
}

// SelectSegment returns the part of rows that is in bounds, the Range of an api.Segment.
func SelectSegment(rows client.Range, bounds string) (_ client.Range, isValid bool) {
	startText, endText, hasSeparator := strings.Cut(bounds, ".")
	start, startErr := base64.RawURLEncoding.DecodeString(startText)
	end, endErr := base64.RawURLEncoding.DecodeString(endText)
	rows.Start, rows.End = max(rows.Start, string(start)), cmp.Or(min(rows.End, string(end)), rows.End, string(end))
	return rows, hasSeparator && startErr == nil && endErr == nil
}
