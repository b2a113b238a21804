package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/linkindex"
)

const (
	// One in churnWorkerDivisor of the workers is killed in each churnInterval, which
	// also has churnSplitCount splits of the page table.
	churnInterval      = 10 * time.Second
	churnWorkerDivisor = 20
	churnSplitCount    = 5
)

func runChurn(ctx context.Context, s *session) error {
	run, storage, closeStorage, err := s.startFaultRun(ctx)
	if err != nil {
		return err
	}
	defer closeStorage()
	pageTable := new(linkindex.Index).Observer().Table
	run.runAlongside = func(ctx context.Context) error {
		for step := 0; time.Duration(step)*churnInterval/churnSplitCount < s.Duration; step++ {
			if err := sleepUntil(ctx, run.load.startTime.Add(time.Duration(step)*churnInterval/churnSplitCount)); err != nil {
				return err
			}
			if step%churnSplitCount == 0 {
				if err := s.killSomeWorkers(ctx); err != nil {
					return err
				}
			}
			version, err := linkindex.NewVersion(new(s.generator.GetChange(rand.N(run.load.endIndex))))
			if err == nil {
				err = storage.Split(ctx, pageTable, version.GetRow())
			}
			if err != nil {
				return fmt.Errorf("split the page table: %w", err)
			}
		}
		return nil
	}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	metrics := s.report.Metrics
	s.report.setHeadline(fmt.Sprintf("at most %s%% redundant runs through %d worker restarts and %.0f splits",
		formatNumber(metrics[metricRedundantRuns]), len(s.killedNames), metrics["event_splits"]))
	return nil
}

// killSomeWorkers kills one in churnWorkerDivisor of the workers, rounded up, chosen
// at random whether they are active or not.
func (s *session) killSomeWorkers(ctx context.Context) error {
	// A worker's last counts would otherwise be lost with it.
	s.readStatus(ctx)
	names := s.listWorkerNames()
	for _, index := range rand.Perm(len(names))[:(len(names)+churnWorkerDivisor-1)/churnWorkerDivisor] {
		if err := s.cluster.KillProcess(names[index]); err != nil {
			return err
		}
		s.killedNames = append(s.killedNames, names[index])
	}
	return nil
}
