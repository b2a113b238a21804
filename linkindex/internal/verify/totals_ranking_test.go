package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/linkindex/internal/ranking"
	"github.com/cutwater/cutwater/linkindex/internal/schema"
)

func TestRankingTotalsAreCheckedOnlyUnderTheCurrentSchema(t *testing.T) {
	for version, isChecked := range map[string]bool{schema.PreviousSchemaVersion: false, schema.UpgradingSchemaVersion: false, schema.SchemaVersion: true} {
		counter := &RangeCounter{}
		counter.totals[totalExternalLinks] = 1
		counter.AddCell([]byte(schema.MetadataTable), []byte(schema.RankingPhaseKey.Row), []byte(schema.ValueColumn), []byte(ranking.PhaseComplete), false)
		counter.AddCell([]byte(schema.MetadataTable), []byte(schema.SchemaVersionKey.Row), []byte(schema.ValueColumn), []byte(version), false)
		require.Equal(t, isChecked, len(counter.totals.listRankingProblems()) > 0, version)
	}
}
