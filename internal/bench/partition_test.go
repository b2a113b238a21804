package bench

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const testPartitionCount = 3

// runPartitions returns the report of the first partition. edit may be nil.
func runPartitions(t *testing.T, options Options, runName string, edit func(*Options)) (*Report, error) {
	t.Helper()
	reports := make([]*Report, testPartitionCount)
	var group errgroup.Group
	for index := range reports {
		options := options
		if options.Partition = (Partition{Index: index, Count: testPartitionCount, RunName: runName}); edit != nil {
			edit(&options)
		}
		group.Go(func() (err error) {
			reports[index], err = Run(t.Context(), options)
			return err
		})
	}
	err := group.Wait()
	return reports[0], err
}

func TestPartitionsSendEachChangeOnce(t *testing.T) {
	t.Parallel()
	options := startIndex(t, nil)
	options.Scenario, options.Workload, options.Rate = "burst", "first-crawl", 400
	report, err := runPartitions(t, options, "first", nil)
	require.NoError(t, err)
	require.Len(t, report.Checks, 4)
	require.True(t, report.Passed, report.Checks)
	require.EqualValues(t, 400, report.Metrics["changes"])
	require.Zero(t, report.Metrics["overtaken_changes"]+report.Metrics[metricUnsentChanges])
	require.Positive(t, report.Metrics["freshness_samples"])

	_, err = runPartitions(t, options, "first", nil)
	require.ErrorContains(t, err, "has run before")

	// Saturating partitions stop at different indexes, and must fill the gaps.
	options.Scenario, options.Rate, options.Duration, options.StartIndex = "crawl", 0, time.Millisecond, int64(report.Metrics[metricEndIndex])
	options.QueryRate = 0 // A run this short may end before its first query.
	report, err = runPartitions(t, options, "second", nil)
	require.NoError(t, err)
	require.Len(t, report.Checks, 3)
	require.True(t, report.Passed, report.Checks)
}

func TestPartitionsShareTransactionScenarios(t *testing.T) {
	t.Parallel()
	for scenario, expectedCheckCount := range map[string]int{"hot-counter": 3, "small-transactions": 3, "oracle": 7} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			options := startIndex(t, nil)
			options.Scenario, options.Duration, options.ClientCount, options.PreloadPages = scenario, 300*time.Millisecond, 4, 100
			report, err := runPartitions(t, options, "run", nil)
			require.NoError(t, err)
			require.Len(t, report.Checks, expectedCheckCount)
			require.True(t, report.Passed, report.Checks)
		})
	}
}

func TestPartitionsWithDifferentSeedsAreRefused(t *testing.T) {
	t.Parallel()
	_, err := runPartitions(t, startIndex(t, nil), "run", func(options *Options) { options.Seed = uint64(options.Partition.Index) })
	require.ErrorIs(t, err, ErrInvalidOptions)
}

func TestWrongAnswerInAnotherPartitionFailsRun(t *testing.T) {
	t.Parallel()
	options := startIndex(t, func(writer http.ResponseWriter, request *http.Request) bool {
		if _, _, hasUser := request.BasicAuth(); !hasUser || request.URL.Path != "/v1/count" {
			return false
		}
		_, err := writer.Write([]byte(`{"count": 1000000}`))
		return err == nil
	})
	options.Scenario, options.Duration, options.PreloadPages, options.ClientCount = "queries", 300*time.Millisecond, 100, 2
	report, err := runPartitions(t, options, "run", func(options *Options) {
		// The user name marks the requests of the last partition.
		if options.Partition.Index == testPartitionCount-1 {
			options.Endpoint = "http://last@" + options.Endpoint[len("http://"):]
		}
	})
	require.NoError(t, err)
	require.Equal(t, []string{"answers"}, listFailedChecks(report))
}

func TestPartitionsShareEveryIndexOnce(t *testing.T) {
	t.Parallel()
	for end := range int64(2 * testPartitionCount) {
		visitCounts := make([]int, end)
		for index := range testPartitionCount {
			require.NoError(t, Partition{Index: index, Count: testPartitionCount}.forEachOwnIndex(t.Context(), end, func(index int64) { visitCounts[index]++ }))
		}
		require.Equal(t, slices.Repeat([]int{1}, int(end)), visitCounts)
	}
}
