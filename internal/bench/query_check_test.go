package bench

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl/synthetic"
	"github.com/cutwater/cutwater/internal/api"
)

func TestBoundsAllowForRequestsOutOfOrder(t *testing.T) {
	t.Parallel()
	const lateSnapshot = client.Timestamp(1 << 60)
	requests := []requestRecord{{120, 130, 5, 7}, {100, 110, 0, 5}, {110, 120, 7, 9}, {130, 140, 9, 11}}
	findBounds := newBoundsFinder(100, requests, []watermark{{8, lateSnapshot.Time().Add(-time.Second)}, {11, lateSnapshot.Time()}})
	for snapshot, expected := range map[client.Timestamp]prefixBounds{5: {100, 110}, 6: {100, 130}, lateSnapshot: {110, 140}} {
		require.Equal(t, expected, findBounds(snapshot), "snapshot %d", snapshot)
	}
}

// Changes 0 to 9 add a link from each of ten pages, and changes 10 to 19 remove them.
func TestBackgroundAnswersAreComparedWithinTheirBounds(t *testing.T) {
	t.Parallel()
	generator, err := synthetic.NewWorkload("viral-toggle", 1, 10)
	require.NoError(t, err)
	for name, current := range map[string]struct {
		count     int64
		pages     []int64
		isCorrect bool
	}{
		"removal pending": {3, []int64{7, 8, 9}, true},
		"removal indexed": {2, []int64{8, 9}, true},
		"count too low":   {1, nil, false},
		"count too high":  {4, nil, false},
		"removed source":  {2, []int64{6, 9}, false},
		"repeated source": {2, []int64{9, 9}, false},
		"short list":      {3, []int64{8, 9}, false},
	} {
		answers := []queryAnswer{{Target: synthetic.ViralURL, Count: current.count, IsList: current.pages != nil, Bounds: prefixBounds{17, 18}}}
		for _, page := range current.pages {
			answers[0].SourceHashes = append(answers[0].SourceHashes, xxh3.HashString(generator.GetChange(page).URL))
		}
		parts := make([][]answerTally, testPartitionCount)
		for index := range parts {
			s := &session{generator: generator, Options: Options{Partition: Partition{Index: index, Count: len(parts)}}}
			parts[index], err = s.tallyAnswers(t.Context(), answers)
			require.NoError(t, err)
		}
		require.Equal(t, current.isCorrect, compareAnswers(answers, parts).wrongCount.Load() == 0, name)
	}
}

func TestTalliesEqualCountsOverAllVersions(t *testing.T) {
	t.Parallel()
	const changeCount = 600
	generator, err := synthetic.NewWorkload("viral-toggle", 1, 37)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 2))
	var answers []queryAnswer
	for bounds := (prefixBounds{40, 40}); bounds.Sent < changeCount-40; {
		bounds.Indexed += random.Int64N(20)
		bounds.Sent = max(bounds.Sent, bounds.Indexed+random.Int64N(20))
		answers = slices.Insert(answers, random.IntN(len(answers)+1), queryAnswer{Target: synthetic.ViralURL, Bounds: bounds})
	}
	tallies, err := (&session{generator: generator}).tallyAnswers(t.Context(), answers)
	require.NoError(t, err)
	expected := make([]answerTally, len(answers))
	for index := range int64(changeCount) {
		if index/37%2 == 1 {
			continue
		}
		for answerIndex, answer := range answers {
			if answer.Bounds.mustShow(pageVersion{index, index + 37}) {
				expected[answerIndex].MinCount++
			}
			if answer.Bounds.mayShow(pageVersion{index, index + 37}) {
				expected[answerIndex].MaxCount++
			}
		}
	}
	require.Equal(t, expected, tallies)
}

func TestWrongBackgroundAnswerFailsRun(t *testing.T) {
	t.Parallel()
	report := runShortScenario(t, "crawl", func(writer http.ResponseWriter, request *http.Request) bool {
		return request.URL.Path == "/v1/inlinks" && assert.NoError(t, json.NewEncoder(writer).Encode(api.InlinkList{Count: 1}))
	})
	require.Equal(t, []string{"background queries"}, listFailedChecks(report))
}
