// Package plan divides work on whole tables between requests and between processes.
package plan

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/linkindex"
)

// Span is the rows [Start, End). An empty End is no bound.
type Span struct {
	Start, End []byte
	ByteCount  int64
}

// maxBoundaryBytes lets a span fit in the request line that a proxy accepts.
const maxBoundaryBytes = 256

// JoinPieces joins consecutive pieces into at most maxCount spans of about equal size,
// which cover the same rows. None is empty.
func JoinPieces(pieces []client.SizedRange, maxCount int) (spans []Span) {
	// One more byte for each piece spreads those that are only in memory.
	var totalWeight, weightBelow int64
	for _, piece := range pieces {
		totalWeight += piece.ByteCount + 1
	}
	for _, piece := range pieces {
		boundary := piece.Start[:min(len(piece.Start), maxBoundaryBytes)]
		spanIndex := min(int(float64(weightBelow+piece.ByteCount/2)/float64(totalWeight)*float64(maxCount)), maxCount-1)
		if len(spans) == 0 {
			spans = append(spans, Span{Start: []byte(piece.Start)})
		} else if last := &spans[len(spans)-1]; len(spans) <= spanIndex && boundary > string(last.Start) {
			last.End = []byte(boundary)
			spans = append(spans, Span{Start: last.End})
		}
		last := &spans[len(spans)-1]
		last.End, last.ByteCount, weightBelow = []byte(piece.End), last.ByteCount+piece.ByteCount, weightBelow+piece.ByteCount+1
	}
	return spans
}

const (
	rowPrefix = "plan/"
	// maxJobCount bounds what holders of a read token can make the cluster store.
	maxJobCount = 256
)

// Kind is a kind of partitioned job. Each has its own limit, so exports cannot prevent a backup.
type Kind struct {
	Name string
	// PlansPerJob is the most plans that one job stores.
	PlansPerJob int
}

func (k Kind) buildKey(name string) client.Key {
	return client.Key{Table: linkindex.MetadataTable, Row: rowPrefix + k.Name + "/" + name, Column: "v"}
}

// GetClaimRow returns a row for a scheduler.Claim. Its cells are kept for as long as those of a plan.
func GetClaimRow(name string) string { return rowPrefix + "claims/" + name }

// LoadOrStore returns the plan that the cluster has under name, after storing the result
// of buildPlan if it has none. Sizes and shards change, so processes that cut a table on
// their own would not agree. A plan is kept for as long as any earlier snapshot is readable.
func LoadOrStore[Plan any](ctx context.Context, cluster *client.Client, kind Kind, name string, buildPlan func() (Plan, error)) (stored Plan, err error) {
	var encoded []byte
	_, err = cluster.UpdateWithOptions(ctx, client.WriteOptions{UsesDiskReserve: true}, func(transaction client.ReadWriter) error {
		cell, err := transaction.Get(ctx, kind.buildKey(name))
		if encoded = cell.Value; err != nil || cell.Exists {
			return err
		}
		proposed, err := buildPlan()
		if err != nil {
			return err
		}
		if err := deleteExpiredPlans(ctx, cluster, transaction, kind); err != nil {
			return err
		}
		encoded, err = json.Marshal(proposed)
		transaction.Set(kind.buildKey(name), encoded)
		return err
	})
	if errors.Is(err, client.ErrOverloaded) {
		return stored, fmt.Errorf("store the boundaries of the partitions (one %s without partitions writes nothing): %w", kind.Name, err)
	}
	if err == nil {
		err = json.Unmarshal(encoded, &stored)
	}
	return stored, err
}

func deleteExpiredPlans(ctx context.Context, cluster *client.Client, transaction client.ReadWriter, kind Kind) error {
	status, err := admin.New(cluster).GetStatus(ctx)
	if err != nil {
		return err
	}
	planCount := 0
	for cell, err := range transaction.Scan(ctx, client.NewPrefixRange(linkindex.MetadataTable, rowPrefix)) {
		if err != nil {
			return err
		}
		if cell.Timestamp <= status.SafePoint {
			transaction.Delete(cell.Key)
		} else if strings.HasPrefix(cell.Row, kind.buildKey("").Row) {
			planCount++
		}
	}
	if planCount >= maxJobCount*kind.PlansPerJob {
		return fmt.Errorf("%w: at least %d partitioned %ss have begun since the safe point of garbage collection", client.ErrOverloaded, maxJobCount, kind.Name)
	}
	return nil
}
