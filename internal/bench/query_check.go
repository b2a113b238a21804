package bench

import (
	"context"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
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

// targetLinks holds the page versions that link to one target during the load.
type targetLinks struct {
	mutex sync.Mutex
	// constantCount counts the versions that outlast the load, and changing has the others.
	constantCount int64
	changing      []pageVersion
	// bySource has both kinds, for the sources that an answer lists.
	bySource map[uint64][]pageVersion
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
	own, err := r.tallyAnswers(ctx, answers, prefixBounds{r.load.firstIndex, r.endIndex})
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

// tallyAnswers needs the bounds of every answer to lie within loadBounds.
func (s *session) tallyAnswers(ctx context.Context, answers []queryAnswer, loadBounds prefixBounds) ([]answerTally, error) {
	linksByTarget := map[string]*targetLinks{}
	for _, answer := range answers {
		if linksByTarget[answer.Target] == nil {
			linksByTarget[answer.Target] = &targetLinks{bySource: map[uint64][]pageVersion{}}
		}
		for _, sourceHash := range answer.SourceHashes {
			linksByTarget[answer.Target].bySource[sourceHash] = nil
		}
	}
	err := s.Partition.forEachOwnIndex(ctx, loadBounds.Sent, func(index int64) {
		version := pageVersion{index, s.generator.GetNextIndex(index)}
		if !loadBounds.mayShow(version) {
			return
		}
		change := s.generator.GetChange(index)
		for _, link := range change.Links {
			if links := linksByTarget[link.URL]; links != nil {
				links.addVersion(xxh3.HashString(change.URL), version, loadBounds.mustShow(version))
			}
		}
	})
	if err != nil {
		return nil, err
	}
	tallies := make([]answerTally, len(answers))
	return tallies, forEachIndex(ctx, 0, int64(len(answers)), func(index int64) {
		tallies[index] = linksByTarget[answers[index].Target].tallyAnswer(answers[index])
	})
}

func (l *targetLinks) addVersion(sourceHash uint64, version pageVersion, isConstant bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isConstant {
		l.constantCount++
	} else {
		l.changing = append(l.changing, version)
	}
	if versions, isListed := l.bySource[sourceHash]; isListed {
		l.bySource[sourceHash] = append(versions, version)
	}
}

func (l *targetLinks) tallyAnswer(answer queryAnswer) answerTally {
	tally := answerTally{MinCount: l.constantCount, MaxCount: l.constantCount}
	for _, version := range l.changing {
		if answer.Bounds.mustShow(version) {
			tally.MinCount++
		}
		if answer.Bounds.mayShow(version) {
			tally.MaxCount++
		}
	}
	for _, sourceHash := range answer.SourceHashes {
		tally.IsSourceValid = append(tally.IsSourceValid, slices.ContainsFunc(l.bySource[sourceHash], answer.Bounds.mayShow))
	}
	return tally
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
