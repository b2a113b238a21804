package verify

import (
	"fmt"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/linkindex/internal/ranking"
)

// addRankingEntry ignores the entries of other tables.
func (r *RangeCounter) addRankingEntry(entry client.Entry) {
	if !ranking.HasTable(entry.Table) {
		return
	}
	audit := ranking.Audit{
		AddStored:   func(quantity ranking.Quantity, amount int64) { r.totals.addRankingAmount(quantity.Kind, -amount) },
		AddExpected: func(quantity ranking.Quantity, amount int64) { r.totals.addRankingAmount(quantity.Kind, amount) },
	}
	audit.AddEntry(&entry)
}

func (t *Totals) addRankingAmount(kind ranking.Kind, amount int64) {
	t[totalMissingRankingAmounts+int(kind)] += amount
}

// listRankingProblems checks only complete views, and omits the kinds that no other table sums.
func (t Totals) listRankingProblems() (problems []string) {
	for kind := range ranking.KindCount {
		missing := t[totalMissingRankingAmounts+int(kind)]
		switch kind {
		case ranking.KindFollowedLinks, ranking.KindPairFollowedLinks, ranking.KindAnchorLinks:
			continue
		case ranking.KindExternalLinks, ranking.KindSourceLinks, ranking.KindPairLinks:
			missing += t[totalExternalLinks]
		}
		if missing != 0 && t[totalCompleteRankingPhases] > 0 {
			problems = append(problems, fmt.Sprintf("the sum of %s is off by %d", kind.GetViewName(), -missing))
		}
	}
	return problems
}
