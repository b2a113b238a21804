package verify

import (
	"context"
	"fmt"
	"slices"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/urlnorm"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
	"github.com/cutwater/cutwater/observer"
)

func (id rowID) findQuantity() (_ ranking.Quantity, isFound bool) {
	kind, isFound := ranking.FindKind(id.view)
	return ranking.Quantity{Kind: kind, Key: id.key, Subkey: id.subkey}, isFound
}

// getRankingProgress returns none during a fill. An initial load imports the queue without notifications,
// so the observer's watermark does not cover it.
func (x *Verifier) getRankingProgress(ctx context.Context) (client.Progress, error) {
	if state, err := x.ranking.GetState(ctx); err != nil || state.Phase != ranking.PhaseComplete {
		return client.Progress{}, err
	}
	return observer.GetProgress(ctx, x.cluster, x.ranking.Observer())
}

// checkRankingPhase reports views that the scans would skip because a recovery has lost their phase.
func (v *Verification) checkRankingPhase(ctx context.Context) error {
	isLost, err := ranking.HasLostPhase(ctx, v.snapshot)
	if isLost {
		v.State.Report.addDifference(Difference{View: ViewRankingRows, Row: schema.RankingPhaseKey.String(), Expected: "the state of the ranking views"})
	}
	return err
}

// restoreRankingPhase decides nothing for an index whose ranking views have no rows.
func (x *Verifier) restoreRankingPhase(ctx context.Context) error {
	snapshot, err := x.cluster.NewSnapshot(ctx)
	if err != nil {
		return err
	}
	if isLost, err := ranking.HasLostPhase(ctx, snapshot); err != nil || !isLost {
		return err
	}
	return x.ranking.Configure(ctx, true)
}

func (s *rangeScan) beginRankingAudit(phase ranking.Phase) {
	newAdder := func(side side) func(ranking.Quantity, int64) {
		return func(quantity ranking.Quantity, amount int64) {
			s.result.RankingRowCount++
			s.sink.addRow(side, rowID{quantity.Kind.GetViewName(), quantity.Key, quantity.Subkey}, newRowValue(amount))
		}
	}
	s.rankingPhase, s.audit = phase, ranking.Audit{Domains: s.domains, AddStored: newAdder(actualSide), AddExpected: newAdder(expectedSide)}
}

// addRankingEntry ignores the entries that do not concern the ranking views. A cluster need not be
// ranked until the fill is complete.
func (s *rangeScan) addRankingEntry(entry *client.Entry) {
	table := schema.AliasString(entry.Table)
	if !s.rankingPhase.IsEnabled() || (table < ranking.Tables[0] && (table != schema.ClusterSizeTable || s.rankingPhase != ranking.PhaseComplete)) {
		return
	}
	switch isValid, needsCheck := s.audit.AddEntry(entry); {
	case !isValid:
		s.reportMalformedEntry(ViewRankingRows, entry, nil)
	case needsCheck && s.reportsDefects:
		s.result.RankingKeys, s.defectBytes = append(s.result.RankingKeys, entry.GetKey()), s.defectBytes+len(entry.Row)
	}
}

// recomputeRankingRows adds what the indexed version of pageRow contributes to the ranking views.
// Like recomputePage, it shares no logic with the observers.
func (s *rangeScan) recomputeRankingRows() {
	if !s.indexed.Exists || !s.rankingPhase.IsEnabled() || (s.rankingPhase == ranking.PhaseFilling && !s.isPageCounted) {
		return
	}
	page, addExpected := &s.page, s.audit.AddExpected
	url, isValid := schema.DecodeURLKey(schema.AliasString(s.pageRow))
	if !isValid || page.ReadValidatedHeader(url, s.indexed.Value) != nil {
		return
	}
	addExpected(ranking.Quantity{Kind: ranking.KindPageState, Key: url}, int64(ranking.GetPageState(page)))
	origin, sourceDomain := schema.GetOrigin(url), s.domains.GetDomain(urlnorm.GetHost(url))
	for page.ReadLink() {
		target := schema.AliasString(page.Target)
		if schema.HasOrigin(target, origin) {
			continue
		}
		targetDomain := s.domains.GetDomain(urlnorm.GetHost(target))
		if targetDomain == sourceDomain {
			continue
		}
		addExpected(ranking.Quantity{Kind: ranking.KindExternalLinks, Key: target}, 1)
		addExpected(ranking.Quantity{Kind: ranking.KindSourceLinks, Key: target, Subkey: sourceDomain}, 1)
		addExpected(ranking.Quantity{Kind: ranking.KindPairLinks, Key: targetDomain, Subkey: sourceDomain}, 1)
		if ranking.IsFollowed(page.Rel) {
			addExpected(ranking.Quantity{Kind: ranking.KindFollowedLinks, Key: target}, 1)
			addExpected(ranking.Quantity{Kind: ranking.KindPairFollowedLinks, Key: targetDomain, Subkey: sourceDomain}, 1)
		}
		if len(page.Anchor) > 0 {
			addExpected(ranking.Quantity{Kind: ranking.KindAnchorLinks, Key: target, Subkey: schema.AliasString(page.Anchor)}, 1)
		}
	}
}

// checkRankingRows adds the defects of result.RankingKeys to result. Unlike malformed rows, they have an Expected.
func (r *passRun) checkRankingRows(ctx context.Context, result *rangeResult) error {
	if len(result.RankingKeys) == 0 {
		return nil
	}
	r.sourceCheckSlots <- struct{}{}
	defer func() { <-r.sourceCheckSlots }()
	keys, err := ranking.FindDefects(ctx, r.snapshot, r.domains, result.RankingKeys, r.State.RankingProcessed)
	for _, key := range keys {
		difference := Difference{View: ViewRankingRows, Row: fmt.Sprintf("%s %.200q", key.Table, key.Row), Expected: "agreement with the rows that it depends on", Actual: "outdated"}
		result.Defects = append(result.Defects, defect{difference, key})
	}
	return err
}

func (d defect) isRankingRow() bool { return d.View == ViewRankingRows }

// correctRankingDefects leaves the deletion of malformed rows to its caller.
func (r *repairIteration) correctRankingDefects(ctx context.Context, transaction client.ReadWriter, defects []defect) error {
	if !slices.ContainsFunc(defects, defect.isRankingRow) {
		return nil
	}
	r.hasRankingCorrections = true
	var keys []client.Key
	for _, found := range defects {
		if found.View == ViewRankingRows && found.Expected != "" {
			keys = append(keys, found.Key)
		}
	}
	snapshot, err := r.cluster.NewSnapshotAt(ctx, transaction.StartTimestamp())
	if err != nil {
		return err
	}
	return ranking.CorrectDefects(ctx, transaction, snapshot, r.domains, keys)
}
