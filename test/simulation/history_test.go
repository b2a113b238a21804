package simulation

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/test/faults/history"
	"github.com/cutwater/cutwater/test/faults/operator"
	"github.com/cutwater/cutwater/test/faults/workload"
)

const (
	passedSeedCountName       = "passed seeds"
	contendedAttemptCountName = "contended attempts"
)

// requiredChecks must each be evaluated in a run, or it has shown nothing.
var requiredChecks = []string{
	history.CheckSnapshotRead, history.CheckCounterSum, history.CheckBankTotal, history.CheckTimestampOrder, history.CheckWatermark, workload.CheckIngest,
	workload.CheckQueryAfterWait, workload.CheckVerify, workload.CheckFinalViews, workload.CheckQueueTotals, operator.CheckReplicas,
	history.CheckWriteConflict, history.CheckReadLock, history.CheckExactlyOnce,
}

// contendedChecks are evaluated at most once for each contended attempt. In any defaultSeedCount
// seeds, the load must add evaluations of its own.
var contendedChecks = []string{history.CheckWriteConflict, history.CheckReadLock, history.CheckExactlyOnce}

// checkHistory checks the promises, and writes the result of a run that keeps them.
// Each of checks must have been evaluated. lastRandomValue depends on every wakeup of a goroutine in the run.
func (s *simulation) checkHistory(t *testing.T, checks []string, lastRandomValue uint64) {
	events, err := history.Load(filepath.Join(s.directory, historyDirectoryName))
	require.NoError(t, err)
	report := history.Check(events, workload.GetSchema())
	if err := report.GetError(checks); err != nil {
		t.Fatal(err)
	}
	for name, count := range report.CheckCounts {
		s.counts["check "+name] = count
	}
	for name, count := range report.OutcomeCounts {
		s.counts["transaction "+name] = count
	}
	s.counts[passedSeedCountName] = 1

	hash := fnv.New64a()
	for _, event := range events {
		if event.Outcome != nil {
			fmt.Fprint(hash, event.Location, *event.Outcome)
		}
	}
	content, err := json.Marshal(result{Fingerprint: fmt.Sprintf("%x-%x", hash.Sum64(), lastRandomValue), Counts: s.counts})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, resultFileName), content, 0o644))
}
