package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/gateway/export"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/scheduler"
)

func (s *streamService) handlePlanExport(ctx context.Context, incoming *request) (any, error) {
	filter, filterErr := s.getFilter(ctx, incoming)
	// The selection below reports an invalid parameter files.
	selectedFiles, _ := incoming.selectExportFiles(cmp.Or(api.ExportFormat(incoming.parameters.Get("format")), api.FormatJSONLines), filter, nil)
	incoming.snapshotRanges = listExportRanges(selectedFiles, filter)
	options, optionsErr := incoming.getReadOptions()
	partition, partitionErr := incoming.getPartition()
	format, formatErr := incoming.getChoice("format", []string{string(api.FormatJSONLines), string(api.FormatParquet)})
	splitsParquet, splitErr := incoming.getBool("split_parquet")
	if err := cmp.Or(optionsErr, filterErr, partitionErr, formatErr, splitErr); err != nil {
		return nil, err
	}
	if !partition.IsWhole() && options.Exact.IsZero() {
		return nil, newInvalidRequestError("parameter partition is %s, which requires the same parameter snapshot in all partitions", partition)
	}
	snapshot, release, err := s.openPinnedSnapshot(ctx, options, incoming.snapshotRanges...)
	if err != nil {
		return nil, err
	}
	source := export.Source{Cluster: s.cluster, Index: s.index, Snapshot: snapshot, Filter: filter}
	var fileNames []string
	ranking, err := s.getRankingStatus(ctx, snapshot.Timestamp())
	if err == nil {
		fileNames, err = incoming.selectExportFiles(cmp.Or(api.ExportFormat(format), api.FormatJSONLines), filter, checkRankingComplete(ranking, options))
	}
	if err != nil {
		release()
		return nil, err
	}
	files, err := export.PlanFiles(ctx, source, fileNames, partition, splitsParquet)
	if errors.Is(err, client.ErrOverloaded) {
		// The refusal may last until garbage collection proceeds, which the pins of retries would prevent.
		release()
		return nil, err
	}
	// The requests for segments take the pin over, on whichever gateway they arrive.
	s.releaseAfter(cursorPinTimeout, release)
	return api.ExportPlan{Files: files, Snapshot: s.describeSnapshot(snapshot.Token()), RankingStatus: ranking}, err
}

func (s *streamService) handleClaimSegment(ctx context.Context, incoming *request) (any, error) {
	fileName := incoming.parameters.Get("file")
	filter, filterErr := s.getFilter(ctx, incoming)
	options, optionsErr := incoming.getReadOptions()
	partition, partitionErr := incoming.getPartition()
	index, indexErr := incoming.getInteger("index", 0, 0, math.MaxInt32)
	if err := cmp.Or(filterErr, optionsErr, partitionErr, indexErr); err != nil {
		return nil, err
	} else if export.FindFile(fileName) == nil || partition.IsWhole() || options.Exact.IsZero() {
		return nil, newInvalidRequestError("expected an export file, a snapshot and one of several partitions, "+
			"found file %.100q and partition %s", fileName, partition)
	}
	// The claims are deleted once the snapshot is unreadable, and must not then begin again.
	incoming.snapshotRanges = listExportRanges([]string{fileName}, filter)
	snapshot, release, err := s.openPinnedSnapshot(ctx, options, incoming.snapshotRanges...)
	if err != nil {
		return nil, err
	}
	defer release()
	source := export.Source{Cluster: s.cluster, Index: s.index, Snapshot: snapshot, Filter: filter}
	segment, err := export.ClaimSegment(ctx, source, fileName, partition, int(index))
	if errors.Is(err, scheduler.ErrInvalidClaim) {
		return nil, newInvalidRequestError("parameter index: %v", err)
	} else if err == nil && !options.Exact.HasSameTimeline(s.cluster.GetTimeline().NewToken(snapshot.Timestamp())) {
		return nil, newError(api.CodeSnapshotTooOld, "the cluster has restarted since snapshot %s, and may have lost "+
			"the division between the partitions; run all of them with a new snapshot", options.Exact)
	}
	return api.SegmentClaim{Segment: segment}, err
}

// selectExportFiles returns the files of the parameter files, or else all that the index has.
// rankingErr is the refusal of the files of the ranking views, or nil.
func (r *request) selectExportFiles(format api.ExportFormat, filter linkindex.Filter, rankingErr error) ([]string, error) {
	fileNames, isSelected := format.ListFiles(), map[string]bool{}
	if !r.parameters.Has("files") {
		return slices.DeleteFunc(fileNames, func(fileName string) bool { return rankingErr != nil && api.IsRankingFile(fileName) }), nil
	}
	for name := range strings.SplitSeq(r.parameters.Get("files"), ",") {
		fileName := strings.TrimSuffix(strings.TrimSpace(name), "."+string(format)) + "." + string(format)
		if isSelected[fileName] = true; !slices.Contains(fileNames, fileName) {
			return nil, newInvalidRequestError("parameter files has %.100q, expected any of these, with or without its extension: %s", name, strings.Join(fileNames, ", "))
		}
		if _, err := export.FindFile(fileName).GetRange(filter); err != nil {
			return nil, err
		}
		if rankingErr != nil && api.IsRankingFile(fileName) {
			return nil, rankingErr
		}
	}
	return slices.DeleteFunc(fileNames, func(fileName string) bool { return !isSelected[fileName] }), nil
}

func (s *streamService) handleExport(ctx context.Context, incoming *request) (any, error) {
	fileName := incoming.PathValue("file")
	file := export.FindFile(fileName)
	if file == nil {
		return nil, newError(api.CodeNotFound, "no export file is named %.100q; the files are: %s, and each of them with the extension .parquet",
			fileName, strings.Join(api.ListExportFiles(), ", "))
	}
	filter, filterErr := s.getFilter(ctx, incoming)
	incoming.snapshotRanges = listExportRanges([]string{fileName}, filter)
	options, optionsErr := incoming.getReadOptions()
	endsWithRowCount, rowCountErr := incoming.getBool("row_count")
	rows, rangeErr := file.GetRange(filter)
	if err := cmp.Or(optionsErr, rowCountErr, filterErr, rangeErr); err != nil {
		return nil, err
	}
	if bounds, isValid := incoming.parameters.Get("range"), false; incoming.parameters.Has("range") {
		if rows, isValid = export.SelectSegment(rows, bounds); !isValid {
			return nil, newInvalidRequestError("parameter range is %.100q, expected that of a segment from /v1/export", bounds)
		}
	}
	if endsWithRowCount && api.GetExportFormat(fileName) != api.FormatJSONLines {
		return nil, newInvalidRequestError("parameter row_count applies only to JSON Lines; the footer of %s has its number of rows", fileName)
	}
	snapshot, release, err := s.openPinnedSnapshot(ctx, options, incoming.snapshotRanges...)
	if err != nil {
		return nil, err
	}
	startTime, releaseDelay := time.Now(), time.Duration(0)
	defer func() {
		// The next segment may be requested only after an interruption.
		if incoming.parameters.Has("range") {
			s.cursorPins.extendExportPin(snapshot.Timestamp())
			releaseDelay = max(releaseDelay, pinOverlap)
		}
		s.releaseAfter(releaseDelay, release)
	}()
	if err := export.CheckRange(ctx, snapshot, rows); err != nil {
		return nil, fmt.Errorf("export %s: %w", fileName, err)
	}
	ranking, err := s.getRankingStatus(ctx, snapshot.Timestamp())
	if err == nil && api.IsRankingFile(fileName) {
		err = checkRankingComplete(ranking, options)
	}
	if err != nil {
		return nil, err
	}

	header, description := incoming.writer.Header(), s.describeSnapshot(snapshot.Token())
	output := incoming.newStreamWriter(api.GetExportFormat(fileName))
	header.Set("Content-Type", output.format.GetMediaType())
	header.Set(api.HeaderSnapshot, description.Token.String())
	header.Set(api.HeaderIndexID, description.IndexID.String())
	header.Set(api.HeaderSnapshotAge, strconv.FormatInt(description.AgeMilliseconds, 10))
	if header.Set(api.HeaderRankingViews, ranking.State); ranking.Watermark != 0 {
		header.Set(api.HeaderRankingWatermark, ranking.Watermark.String())
	}
	header.Set("Trailer", api.TrailerRowCount)
	var rowCount int64
	// The client opens its other files once the headers tell it the snapshot.
	if _, err = output.Write(nil); err == nil {
		rowCount, err = file.WriteRange(linkindex.WithPageReserver(ctx, s.newExportPageReserver()), export.Source{Cluster: s.cluster, Index: s.index, Snapshot: snapshot, Filter: filter}, rows, output)
	}
	if err == nil && endsWithRowCount {
		_, err = fmt.Fprintf(output, `{"row_count":%d}`+"\n", rowCount)
	}
	if err != nil && !output.hasWritten {
		header.Del("Trailer")
		return nil, err
	}
	if err != nil {
		s.logger.Warn("export failed", "file", fileName, "snapshot", description.Token, "error", err)
		output.abortStream(classifyError(ctx, fmt.Errorf("export %s: %w", fileName, err)))
	}
	// A change feed can then start from the snapshot, even if the export outlasted the retention.
	releaseDelay = time.Since(startTime)
	s.cursorPins.extendPin(snapshot.Timestamp(), releaseDelay)
	header.Set(api.TrailerRowCount, strconv.FormatInt(rowCount, 10))
	return nil, nil
}
