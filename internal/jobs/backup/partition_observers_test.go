package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

// Each partition lists the observers at its own end.
func TestJoinSummariesKeepsObserverThatIsRegisteredAgainBetweenPartitions(t *testing.T) {
	t.Parallel()
	removed := api.Observer{Name: "removed", Table: "t"}
	unchanged := api.Observer{Name: "unchanged", Table: "t", BackfillTimestamp: 1}
	restarted := api.Observer{Name: "unchanged", Table: "t", BackfillTimestamp: 1, IsBackfilling: true}
	first := api.Observer{Name: "replaced", Table: "t", BackfillTimestamp: 1}
	second := api.Observer{Name: "replaced", Table: "t", BackfillTimestamp: 2, BackfillColumn: "Yw==", IsBackfilling: true}
	// The totals are empty, and so inconsistent.
	observers, err := JoinSummaries([]Summary{{Observers: []api.Observer{removed, first, unchanged}}, {Observers: []api.Observer{second, restarted}}})
	require.ErrorIs(t, err, ErrInconsistent)
	require.Equal(t, []api.Observer{second, unchanged}, observers)
}
