package linkindex

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

// ReferrerCount is the number of other domains that link to a Domain.
type ReferrerCount = ranking.ReferrerCount

const rankingChanges = FeatureChanges | DomainLinkChanges | ReferrerCountChanges

// checkRankingPhase fails with ErrInvalidFilter if the query has a ranking view, and snapshot lacks them.
func (s *changeScan) checkRankingPhase(ctx context.Context, snapshot *client.Snapshot) error {
	if !s.query.hasView(rankingChanges) {
		return nil
	}
	// A final state is cached, and so needs no shard of MetadataTable.
	state, err := s.index.ranking.GetState(ctx)
	if err == nil && (!state.Phase.IsFinal() || snapshot.Timestamp() < state.Since) {
		state, err = ranking.ReadState(ctx, snapshot)
	}
	if err == nil && state.Phase != RankingComplete {
		return fmt.Errorf("%w: the ranking views were off or still being filled at the start or the end of the batch; start from an export that has them", ErrInvalidFilter)
	}
	return err
}

// rankingView describes the rows of one table of the second stage.
type rankingView[Row any] struct {
	table string
	// decodeCell gives an absent cell the values zero.
	decodeCell func(client.Cell) (Row, error)
	isEqual    func(first, second Row) bool
	visitRow   func(*changeScan, ChangeHandlers, Row) error
}

func isEqual[Row comparable](first, second Row) bool { return first == second }

var (
	featureView = rankingView[Features]{ranking.TargetTable, ranking.DecodeFeatures, hasEqualFeatures, func(s *changeScan, handlers ChangeHandlers, row Features) error {
		if !s.filter.isInDomain(s.index, row.Target) {
			return nil
		}
		return handlers.OnFeatures(row)
	}}
	domainLinkView = rankingView[DomainLink]{ranking.PairTable, ranking.DecodeDomainLink, isEqual[DomainLink], func(_ *changeScan, handlers ChangeHandlers, row DomainLink) error {
		return handlers.OnDomainLink(row)
	}}
	referrerCountView = rankingView[ReferrerCount]{ranking.ReferrerCountTable, ranking.DecodeReferrerCount, isEqual[ReferrerCount], func(_ *changeScan, handlers ChangeHandlers, row ReferrerCount) error {
		return handlers.OnReferrerCount(row)
	}}
)

func hasEqualFeatures(first, second Features) bool {
	return first.ExternalInlinks == second.ExternalInlinks && first.FollowedExternalInlinks == second.FollowedExternalInlinks &&
		first.ReferringDomains == second.ReferringDomains && slices.Equal(first.Anchors, second.Anchors)
}

func (v rankingView[Row]) splitChanges(ctx context.Context, s *changeScan) iter.Seq2[ChangePart, error] {
	return v.splitRows(ctx, s, s.getRange(v.table), func([]byte) bool { return true })
}

// splitRows compares each written row with its earlier value, since a cell also has fields that
// are in no view, such as the state of a page.
func (v rankingView[Row]) splitRows(ctx context.Context, s *changeScan, rows client.Range, isSelected func(row []byte) bool) iter.Seq2[ChangePart, error] {
	rows.Column = schema.ValueColumn
	return s.splitRange(ctx, rows, func(ctx context.Context, page client.ChangePage, handlers ChangeHandlers) error {
		var keys []client.Key
		var lastWrites []client.Write
		for row, change := range page.All() {
			if change.Delta == nil && isSelected(row) {
				keys, lastWrites = append(keys, change.GetKey(row)), append(lastWrites, change.Last)
			}
		}
		earlierCells, err := s.earlier.BatchGet(ctx, keys)
		for index := 0; index < len(keys) && err == nil; index++ {
			err = v.visitChange(s, handlers, earlierCells[index], lastWrites[index])
		}
		return err
	})
}

func (v rankingView[Row]) visitChange(s *changeScan, handlers ChangeHandlers, earlierCell client.Cell, last client.Write) error {
	row, err := v.decodeCell(client.Cell{Key: earlierCell.Key, Value: last.Value, Exists: !last.IsDelete})
	if err != nil && last.IsDelete {
		// A repair has deleted a malformed row.
		return nil
	} else if err != nil {
		return err
	}
	if earlier, err := v.decodeCell(earlierCell); err == nil && v.isEqual(earlier, row) {
		return nil
	}
	return v.visitRow(s, handlers, row)
}
