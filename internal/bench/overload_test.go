package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRateSearchBracketsTheLimit(t *testing.T) {
	for _, limit := range []int{150, 999, 1000, 1400, 7000} {
		var search rateSearch
		for rate := 1000; rate > 0; {
			rate = search.recordStep(rate, rate <= limit)
		}
		require.LessOrEqual(t, search.highestPassed, limit)
		require.Greater(t, ratePrecision*float64(search.highestPassed), float64(limit))
	}
}

func TestRateSearchEndsIfEveryStepHasOneResult(t *testing.T) {
	for _, hasPassed := range []bool{false, true} {
		var search rateSearch
		for rate := 1000; rate > 0; {
			rate = search.recordStep(rate, hasPassed)
		}
		require.Equal(t, maxSearchStepCount, search.stepCount)
		require.Equal(t, hasPassed, search.highestPassed > 0)
	}
}
