package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/test/environment"
)

// campaign is a range of seeds.
type campaign struct {
	firstSeed              uint64
	seedCount, parallelism int
	runOptions
}

func main() {
	runChildIfRequested()
	environment.ClearClientVariables()
	var c campaign
	flag.Uint64Var(&c.firstSeed, "seed", 1, "first seed")
	flag.IntVar(&c.seedCount, "count", 1, "number of consecutive seeds")
	flag.IntVar(&c.parallelism, "parallel", 1, "number of seeds that run at once")
	flag.DurationVar(&c.duration, "duration", time.Minute, "time during which each run injects faults")
	flag.Func("sustained", "inject the sustained faults whose names match this `regexp`, and not those that the seed selects", func(pattern string) (err error) {
		c.sustainedPattern, err = regexp.Compile(pattern)
		return err
	})
	flag.DurationVar(&c.maxFreshness, "max-freshness", 0, "fail if a page takes longer than this to be indexed during a sustained fault")
	flag.StringVar(&c.outputDirectory, "output-dir", os.TempDir(), "`directory` in which each run creates its own")
	flag.BoolVar(&c.keepsFiles, "keep", false, "keep the files of runs that pass")
	checkedDirectory := flag.String("check", "", "check the history in the `directory` of an earlier run, and start nothing")
	flag.Parse()
	if flag.NArg() > 0 || c.seedCount < 1 || c.parallelism < 1 || c.duration <= 0 {
		fmt.Fprintln(os.Stderr, "faults takes no arguments, and -count, -parallel and -duration must be positive")
		os.Exit(2)
	}
	sum := totals{}
	var err error
	if *checkedDirectory != "" {
		err = checkRunDirectory(*checkedDirectory, sum)
	} else {
		err = c.runSeeds(sum)
	}
	if sum.print(os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runSeeds prints the result of each seed as it ends, and adds the counts of those
// that pass to sum.
func (c campaign) runSeeds(sum totals) error {
	if err := os.MkdirAll(c.outputDirectory, 0o755); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	var mutex sync.Mutex
	var failedSeeds []uint64
	passedCount := 0
	var group errgroup.Group
	group.SetLimit(c.parallelism)
	for index := 0; index < c.seedCount && ctx.Err() == nil; index++ {
		group.Go(func() error {
			seed, startTime := c.firstSeed+uint64(index), time.Now()
			outcome := runSeed(ctx, seed, c.runOptions)
			mutex.Lock()
			defer mutex.Unlock()
			summary := fmt.Sprintf("%d faults, %.0f s", outcome.faultCount, time.Since(startTime).Seconds())
			if outcome.err != nil {
				failedSeeds = append(failedSeeds, seed)
				fmt.Printf("seed %d FAILED (%s): %v\n", seed, summary, outcome.err)
				return nil
			}
			passedCount++
			sum.add(outcome.totals)
			fmt.Printf("seed %d passed (%s, %d commits)\n", seed, summary, outcome.totals["store events"]["commits"])
			return nil
		})
	}
	_ = group.Wait()
	fmt.Printf("\n%d of %d seeds passed\n", passedCount, c.seedCount)
	if len(failedSeeds) > 0 {
		return fmt.Errorf("failed seeds: %v", failedSeeds)
	}
	return context.Cause(ctx)
}
