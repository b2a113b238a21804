package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/jsonl"
	"github.com/cutwater/cutwater/internal/api"
)

// pageDigest identifies a set of page versions, in any order. Digests of disjoint sets add
// up, so a partition's shares of the stream and of the export need not have the same pages.
type pageDigest struct{ Count, Checksum uint64 }

// digestLine takes a page in the canonical encoding, which exports have too.
func digestLine(line []byte) pageDigest { return pageDigest{1, xxh3.Hash(line)} }

func (d *pageDigest) addDigest(other pageDigest) {
	d.Count += other.Count
	d.Checksum += other.Checksum
}

func (d *pageDigest) String() string {
	return fmt.Sprintf("%d pages with checksum %016x", d.Count, d.Checksum)
}

// checkStoredPages reports whether the exported pages are the result of the first
// changeCount changes, which must all be acknowledged and indexed. The partitions share
// both the generation and the export.
func (s *session) checkStoredPages(ctx context.Context, changes changeStream, changeCount int64) (Check, error) {
	var own, total struct{ Expected, Actual pageDigest }
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		var mutex sync.Mutex
		return s.Partition.forEachOwnIndex(groupContext, changeCount, func(index int64) {
			if !changes.IsSuperseded(index, changeCount) {
				digest := digestLine(jsonl.AppendExportedLine(make([]byte, 0, 8<<10), new(changes.GetChange(index))))
				mutex.Lock()
				defer mutex.Unlock()
				own.Expected.addDigest(digest)
			}
		})
	})
	group.Go(func() (err error) {
		own.Actual, err = s.digestStoredPages(groupContext)
		return err
	})
	if err := group.Wait(); err != nil {
		return Check{}, fmt.Errorf("export pages: %w", err)
	}
	parts, err := exchange(ctx, s, "page digests", own)
	for _, part := range parts {
		total.Expected.addDigest(part.Expected)
		total.Actual.addDigest(part.Actual)
	}
	check := Check{"stored pages", total.Actual == total.Expected, total.Actual.String()}
	if !check.Passed {
		check.Detail += ", expected " + total.Expected.String()
	}
	return check, err
}

// digestStoredPages covers this partition's segments of one export.
func (s *session) digestStoredPages(ctx context.Context) (total pageDigest, err error) {
	plan, err := s.planOwnExport(ctx)
	if err != nil {
		return total, err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range plan.Files {
		if file.Name != api.FilePages {
			continue
		}
		for _, segment := range file.Segments {
			group.Go(func() error {
				digest, _, err := retryRequest(ctx, func(ctx context.Context) (pageDigest, error) { return s.digestSegment(ctx, segment, plan.Token) })
				mutex.Lock()
				defer mutex.Unlock()
				total.addDigest(digest)
				return err
			})
		}
	}
	err = group.Wait()
	return total, err
}

// planOwnExport plans at the snapshot that the first partition selects, and thereby pins.
func (s *session) planOwnExport(ctx context.Context) (*api.ExportPlan, error) {
	var options api.ExportOptions
	options.Format = api.FormatJSONLines
	planExport := func(ctx context.Context) (*api.ExportPlan, error) { return s.gateway.PlanExport(ctx, options) }
	if s.Partition.isFirst() {
		plan, _, err := retryRequest(ctx, planExport)
		if err != nil || s.Partition.getCount() == 1 {
			return plan, err
		}
		options.Exact = plan.Token
	}
	snapshots, err := exchange(ctx, s, "export snapshot", options.Exact)
	if err != nil {
		return nil, err
	}
	options.Exact, options.Partition = snapshots[0], client.Partition{Index: s.Partition.Index, Count: s.Partition.Count}
	plan, _, err := retryRequest(ctx, planExport)
	return plan, err
}

func (s *session) digestSegment(ctx context.Context, segment api.Segment, snapshot client.Token) (digest pageDigest, err error) {
	stream, err := s.gateway.OpenSegment(ctx, api.FilePages, segment, snapshot, api.Filter{})
	if err != nil {
		return digest, err
	}
	defer stream.Close()
	for lines := bufio.NewReaderSize(stream, 1<<20); ; {
		line, err := lines.ReadBytes('\n')
		if len(line) > 0 {
			digest.addDigest(digestLine(line))
		}
		if errors.Is(err, io.EOF) {
			return digest, nil
		} else if err != nil {
			return digest, err
		}
	}
}
