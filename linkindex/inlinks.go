package linkindex

import (
	"context"
	"iter"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

type (
	// Inlink is one link, as seen from its target: Target, Source, Anchor and Rel.
	Inlink = schema.Inlink
	// InlinkCount is the Count of links to Target.
	InlinkCount = schema.InlinkCount
)

// CountInlinks returns the number of links to each of targets, normalized URLs.
func CountInlinks(ctx context.Context, reader client.Reader, targets []string) ([]int64, error) {
	keys := make([]client.Key, len(targets))
	for index, target := range targets {
		if err := schema.ValidateURL(target); err != nil {
			return nil, err
		}
		keys[index] = schema.BuildCountKey(target)
	}
	return schema.SumFirstValues(ctx, reader, keys)
}

// ListInlinks returns up to limit links to target, a normalized URL, in a fixed
// order: sources on other hosts, by reversed host name, and then those on the same host. If afterSource is not
// empty, the list starts after that source. A limit of zero means all.
func ListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) ([]Inlink, error) {
	rows, err := getInlinkRange(target, afterSource)
	if err != nil {
		return nil, err
	}
	rows.Limit = limit
	return schema.CollectRows(scanInlinks(ctx, reader, rows))
}

// getInlinkRange returns the links to target that follow the one from afterSource, or all if that is empty.
func getInlinkRange(target, afterSource string) (client.Range, error) {
	if err := schema.ValidateURL(target); err != nil {
		return client.Range{}, err
	}
	rows := client.NewPrefixRange(schema.InlinkTable, schema.BuildCountKey(target).Row)
	if rows.Start += "\x00"; afterSource == "" {
		return rows, nil
	}
	rows.Start = schema.BuildLinkKey(afterSource, target).Row + "\x00"
	return rows, schema.ValidateURL(afterSource)
}

// CountAndListInlinks combines CountInlinks and ListInlinks for one target. The first
// page of a list takes one request.
func CountAndListInlinks(ctx context.Context, reader client.Reader, target, afterSource string, limit int) (int64, []Inlink, error) {
	if afterSource != "" {
		counts, err := CountInlinks(ctx, reader, []string{target})
		if err != nil {
			return 0, nil, err
		}
		links, err := ListInlinks(ctx, reader, target, afterSource, limit)
		return counts[0], links, err
	}
	if err := schema.ValidateURL(target); err != nil {
		return 0, nil, err
	}
	rows := client.NewPrefixRange(schema.InlinkTable, schema.BuildCountKey(target).Row)
	rows.Column, rows.Limit = schema.ValueColumn, limit
	counter, cells, err := reader.SumAndScan(ctx, schema.ValueColumn, rows)
	links := make([]Inlink, len(cells))
	var decoder schema.InlinkDecoder
	for index := 0; index < len(cells) && err == nil; index++ {
		links[index], err = decoder.DecodeLink(cells[index].Key, client.Write{Value: cells[index].Value})
	}
	return counter.GetValue(0), links, err
}

// ScanInlinks yields every link. A *MalformedRowError does not end the sequence.
func ScanInlinks(ctx context.Context, reader client.Reader) iter.Seq2[Inlink, error] {
	return scanInlinks(ctx, reader, client.Range{Table: schema.InlinkTable})
}

// ScanInlinkCounts yields every count that is not zero. A *MalformedRowError does
// not end the sequence.
func ScanInlinkCounts(ctx context.Context, reader client.Reader) iter.Seq2[InlinkCount, error] {
	return scanInlinkCounts(ctx, reader, client.Range{Table: schema.InlinkTable})
}

func scanInlinks(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[Inlink, error] {
	var decoder schema.InlinkDecoder
	return schema.DecodeRows(reader.Scan(ctx, rows), func(cell client.Cell) (Inlink, error) {
		return decoder.DecodeLink(cell.Key, client.Write{Value: cell.Value})
	})
}

func scanInlinkCounts(ctx context.Context, reader client.Reader, rows client.Range) iter.Seq2[InlinkCount, error] {
	return schema.DecodeRows(reader.ScanCounters(ctx, rows), new(schema.InlinkDecoder).DecodeCount)
}
