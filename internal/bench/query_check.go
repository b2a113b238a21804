package bench

import (
	"context"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// maxRecordedAnswers bounds the answers that all partitions keep. With 100 sources in
// every second one, they fit into one message between partitions.
const maxRecordedAnswers = 20_000

// queryAnswer is a response to a background query.
type queryAnswer struct {
	Target   string
	Snapshot client.Timestamp
	Count    int64
	IsList   bool
	// SourceHashes has the hash of each listed source.
	SourceHashes []uint64
	// Bounds is filled in after the load.
	Bounds prefixBounds
}

// answerTally is what the stream allows for an answer. Those of the partitions add up.
type answerTally struct {
	MinCount, MaxCount int64
	// IsSourceValid has an element for each listed source.
	IsSourceValid []bool
}

// checkQueryAnswers compares the recorded answers with the generator. It sends no query.
// Each partition tallies its share of the stream for the answers of all.
func (r *crawlRun) checkQueryAnswers(ctx context.Context) error {
	if r.SkipsChecks {
		return nil
	}
	answers, err := r.shareAnswers(ctx)
	if err != nil || len(answers) == 0 {
		return err
	}
	own, err := r.tallyAnswers(ctx, answers)
	if err != nil {
		return err
	}
	parts, err := exchange(ctx, r.session, "query tallies", own)
	if err == nil {
		compareAnswers(answers, parts).addToReport(r.report, "background queries")
	}
	return err
}

// shareAnswers returns the answers of all partitions with their bounds, in the same order in each.
func (r *crawlRun) shareAnswers(ctx context.Context) ([]queryAnswer, error) {
	type history struct {
		Answers    []queryAnswer
		Requests   []requestRecord
		Watermarks []watermark
	}
	parts, err := exchange(ctx, r.session, "query answers", history{r.queries.answers, r.load.requests, r.watermarks})
	if err != nil {
		return nil, err
	}
	all := parts[0]
	for _, part := range parts[1:] {
		all.Answers, all.Requests = append(all.Answers, part.Answers...), append(all.Requests, part.Requests...)
	}
	findBounds := newBoundsFinder(r.load.firstIndex, all.Requests, all.Watermarks)
	for index, answer := range all.Answers {
		all.Answers[index].Bounds = findBounds(answer.Snapshot)
	}
	return all.Answers, nil
}

// tallyAnswers generates this partition's share of the stream once, in memory that
// depends only on the answers.
func (s *session) tallyAnswers(ctx context.Context, answers []queryAnswer) ([]answerTally, error) {
	tallies, targets := make([]answerTally, len(answers)), map[string]*targetTally{}
	widest := prefixBounds{Indexed: math.MaxInt64}
	for index, answer := range answers {
		if targets[answer.Target] == nil {
			targets[answer.Target] = &targetTally{listings: map[uint64][]listing{}}
		}
		targets[answer.Target].addAnswer(answer, &tallies[index])
		widest = prefixBounds{min(widest.Indexed, answer.Bounds.Indexed), max(widest.Sent, answer.Bounds.Sent)}
	}
	for _, target := range targets {
		target.sortAnswers()
	}
	err := s.Partition.forEachOwnIndex(ctx, widest.Sent, func(index int64) {
		version := pageVersion{index, s.generator.GetNextIndex(index)}
		if !widest.mayShow(version) {
			return
		}
		change := s.generator.GetChange(index)
		sourceHash := xxh3.HashString(change.URL)
		for _, link := range change.Links {
			if target := targets[link.URL]; target != nil {
				target.addVersion(sourceHash, version)
			}
		}
	})
	for _, target := range targets {
		target.sumCounts()
	}
	return tallies, err
}

// compareAnswers takes the tallies of answers from each partition.
func compareAnswers(answers []queryAnswer, parts [][]answerTally) *answerCheck {
	var check answerCheck
	for index, answer := range answers {
		var minCount, maxCount, expectedLength int64
		validSources := map[uint64]bool{}
		for _, part := range parts {
			minCount, maxCount = minCount+part[index].MinCount, maxCount+part[index].MaxCount
			for sourceIndex, isValid := range part[index].IsSourceValid {
				if isValid {
					validSources[answer.SourceHashes[sourceIndex]] = true
				}
			}
		}
		if answer.IsList {
			expectedLength = min(answer.Count, api.DefaultListLimit)
		}
		isListCorrect := len(answer.SourceHashes) == int(expectedLength) && len(validSources) == int(expectedLength)
		check.recordAnswer(minCount <= answer.Count && answer.Count <= maxCount && isListCorrect,
			"%s at snapshot %s has count %d and %d inlinks, %d of them valid; expected a count from %d to %d and %d inlinks",
			answer.Target, answer.Snapshot, answer.Count, len(answer.SourceHashes), len(validSources), minCount, maxCount, expectedLength)
	}
	return &check
}
