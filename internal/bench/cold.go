package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/launcher"
	"github.com/cutwater/cutwater/internal/storage/emulateddisk"
)

const defaultColdReadDelay = 2 * time.Millisecond

// runCold delays every random read of the stores from a fifth of the load until its end, as
// if they had no page cache.
func runCold(ctx context.Context, s *session) error {
	run, _, closeStorage, err := s.startFaultRun(ctx)
	if err != nil {
		return err
	}
	defer closeStorage()
	setProfileAt := func(ctx context.Context, elapsed time.Duration, profile emulateddisk.Profile) error {
		err := sleepUntil(ctx, run.load.startTime.Add(elapsed))
		for _, name := range s.listNodeNames(func(process launcher.Process) bool { return process.Role == launcher.RoleStore }) {
			err = errors.Join(err, s.emulation.setDiskProfile(name, profile))
		}
		return err
	}
	coldProfile := s.Disk
	coldProfile.ReadDelay = cmp.Or(coldProfile.ReadDelay, defaultColdReadDelay)
	s.report.Phases = []Phase{{Name: "start"}}
	run.runAlongside = func(ctx context.Context) error {
		if err := setProfileAt(ctx, s.Duration/5, coldProfile); err != nil {
			return err
		}
		run.startPhase("cold")
		return setProfileAt(ctx, s.Duration+maxSustainedP99, s.Disk)
	}
	if err := run.measureAndCheck(ctx); err != nil {
		return err
	}
	s.report.summarizeTimeline()
	s.report.setHeadline(fmt.Sprintf("%s; %.1f file reads per change, random ones at %s", s.report.addPhaseMetrics(2), s.report.Metrics["file_reads_per_change"], coldProfile.ReadDelay))
	return nil
}
