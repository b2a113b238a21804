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
)

const (
	// segmentBytes of stored rows take some seconds to export, which is what a failure loses.
	segmentBytes = 1 << 30
	// piecesPerShard cuts the largest shards into pieces of less than segmentBytes.
	piecesPerShard = 256
	// tableCount is the number of tables of the files. Links and their counts share one.
	tableCount = 6
)

// PlanFiles returns those of fileNames to which the filter of source applies, with the segments
// of one partition. The segments of all partitions have each row exactly once.
func PlanFiles(ctx context.Context, source Source, fileNames []string, partition client.Partition) ([]api.PlannedFile, error) {
	if err := source.Filter.Validate(); err != nil {
		return nil, err
	}
	var files []api.PlannedFile
	for _, fileName := range fileNames {
		rows, err := FindFile(fileName).GetRange(source.Filter)
		if errors.Is(err, linkindex.ErrInvalidFilter) {
			continue
		}
		spans, err := cutPartition(ctx, source, rows, api.GetExportFormat(fileName), partition)
		if err == nil && files == nil {
			rows.Start = string(spans[0].Start)
			err = CheckRange(ctx, source.Snapshot, rows)
		}
		if err != nil {
			return nil, fmt.Errorf("cut table %s into ranges: %w", rows.Table, err)
		}
		file := api.PlannedFile{Name: fileName}
		for _, span := range spans {
			bounds := base64.RawURLEncoding.EncodeToString(span.Start) + "." + base64.RawURLEncoding.EncodeToString(span.End)
			file.Segments = append(file.Segments, api.Segment{Range: bounds, ByteCount: span.ByteCount})
		}
		files = append(files, file)
	}
	return files, nil
}

func cutPartition(ctx context.Context, source Source, rows client.Range, format api.ExportFormat, partition client.Partition) ([]plan.Span, error) {
	if !partition.IsWhole() {
		name := fmt.Sprintf("%s/%d/%s/%s %s", source.Snapshot.Timestamp(), partition.Count, rows.Table, source.Filter.Domain, source.Filter.URLPrefix)
		shares, err := plan.LoadOrStore(ctx, source.Cluster, plan.Kind{Name: "export", PlansPerJob: tableCount}, name, func() ([]plan.Span, error) {
			pieces, err := source.Cluster.CutRange(ctx, rows, piecesPerShard)
			return plan.JoinPieces(pieces, partition.Count), err
		})
		if err != nil || partition.Index >= len(shares) {
			// A span without rows still yields a valid file.
			return []plan.Span{{Start: []byte{0}, End: []byte{0}}}, err
		}
		rows.Start, rows.End = string(shares[partition.Index].Start), string(shares[partition.Index].End)
	}
	pieces, err := source.Cluster.CutRange(ctx, rows, piecesPerShard)
	spans := plan.JoinPieces(pieces, 1)
	// Parquet files cannot be concatenated.
	if err == nil && format == api.FormatJSONLines {
		spans = plan.JoinPieces(pieces, int(spans[0].ByteCount/segmentBytes)+1)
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
