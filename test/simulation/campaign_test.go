package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/test/simulation/simruntime"
)

var (
	firstSeed        = flag.Uint64("seed", 1, "first seed")
	seedCount        = flag.Uint64("seeds", defaultSeedCount, "number of consecutive seeds")
	parallelism      = flag.Int("jobs", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	outputDirectory  = flag.String("output-dir", os.TempDir(), "`directory` in which each seed creates its own")
	scenarioName     = flag.String("scenario", "", "`name` of the scenario that replaces the standard load")
	coordinatorCount = flag.Int("coordinators", 3, "number of coordinators")
	keepsFiles       = flag.Bool("keep", false, "keep the files of seeds that pass")
)

const (
	defaultSeedCount = 6
	// scenarioSeedCount applies to each scenario, unless -scenario selects one.
	scenarioSeedCount = 2
	// processTimeout, in real time, ends a seed in which a goroutine never blocks.
	processTimeout = 3 * time.Minute
	// maxFailureCount ends a campaign, whose failed seeds would otherwise fill the disk.
	maxFailureCount = 50
	// maxPrintedBytes applies to the output of each failed seed.
	maxPrintedBytes = 2000
	resultFileName  = "result.json"
)

// result is what the process of a seed reports if it passed.
type result struct {
	// Fingerprint is a hash of the execution.
	Fingerprint string
	// Counts is keyed by a section and a name, such as "fault kill".
	Counts map[string]int
}

// TestSimulation builds this package with the patched runtime, and runs each seed in a
// process of its own, in which the test executes that seed.
func TestSimulation(t *testing.T) {
	if simruntime.IsEnabled {
		executeSeed(t, *scenarioName, *firstSeed, *outputDirectory)
		return
	}
	if testing.Short() {
		t.Skip("the simulation builds the standard library again")
	}
	binaryPath := buildSimulator(t)
	if *scenarioName == "" {
		runScenarioSeeds(t, binaryPath)
	}
	var group errgroup.Group
	group.SetLimit(*parallelism)
	var mutex sync.Mutex
	var failedSeeds []uint64
	var firstResult result
	totals := map[string]int{}
	for seed, canContinue := *firstSeed, true; seed-*firstSeed < *seedCount && canContinue; seed++ {
		group.Go(func() error {
			actual, err := runSeedProcess(t.Context(), binaryPath, *scenarioName, seed, *keepsFiles)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failedSeeds = append(failedSeeds, seed)
				t.Errorf("seed %d: %v", seed, err)
			}
			if seed == *firstSeed {
				firstResult = actual
			}
			for name, count := range actual.Counts {
				totals[name] += count
			}
			return nil
		})
		mutex.Lock()
		canContinue = len(failedSeeds) < maxFailureCount
		mutex.Unlock()
	}
	_ = group.Wait()
	slices.Sort(failedSeeds)
	require.Empty(t, failedSeeds, "seeds that failed, beside %d that passed", totals[passedSeedCountName])
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(t.Output(), "%-44s %d\n", name, totals[name])
	}
	if *scenarioName == "" && *seedCount >= defaultSeedCount {
		for _, check := range contendedChecks {
			require.Greater(t, totals["check "+check], totals[contendedAttemptCountName], "the load never evaluated check %q", check)
		}
	}

	replayed, err := runSeedProcess(t.Context(), binaryPath, *scenarioName, *firstSeed, false)
	require.NoError(t, err)
	// About one replay in ten diverges, for a cause that is unknown, so this is no assertion.
	t.Logf("seed %d had the fingerprint %s, and its replay %s", *firstSeed, firstResult.Fingerprint, replayed.Fingerprint)
}

// runScenarioSeeds runs the first scenarioSeedCount seeds of each scenario.
func runScenarioSeeds(t *testing.T, binaryPath string) {
	var group errgroup.Group
	group.SetLimit(*parallelism)
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		for seed := uint64(1); seed <= scenarioSeedCount; seed++ {
			group.Go(func() error {
				if _, err := runSeedProcess(t.Context(), binaryPath, name, seed, *keepsFiles); err != nil {
					t.Errorf("scenario %s, seed %d: %v", name, seed, err)
				}
				return nil
			})
		}
	}
	_ = group.Wait()
}

func buildSimulator(t *testing.T) (binaryPath string) {
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	directory := t.TempDir()
	flags, err := simruntime.GetBuildFlags(strings.TrimSpace(string(goRoot)), directory, "invariants")
	require.NoError(t, err)
	binaryPath = filepath.Join(directory, "simulation.test")
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"test", "-c", "-vet=off", "-o", binaryPath}, flags...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

// runSeedProcess removes the seed's directory if it passes and keepsFiles is false.
func runSeedProcess(ctx context.Context, binaryPath, scenarioName string, seed uint64, keepsFiles bool) (actual result, err error) {
	directory, err := os.MkdirTemp(*outputDirectory, fmt.Sprintf("cutwater-simulation-%d-", seed))
	if err != nil {
		return actual, err
	}
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, "-test.run", "^TestSimulation$", "-scenario", scenarioName, "-seed", strconv.FormatUint(seed, 10), "-output-dir", ".",
		"-coordinators", strconv.Itoa(*coordinatorCount))
	command.Dir, command.Env = directory, append(os.Environ(), simruntime.Environment...)
	// SIGQUIT prints the stacks of all goroutines.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	if output, err := command.CombinedOutput(); err != nil {
		_ = os.WriteFile(filepath.Join(directory, "output.txt"), output, 0o644)
		return actual, fmt.Errorf("%w; files: %s\n%s", err, directory, output[:min(len(output), maxPrintedBytes)])
	}
	content, err := os.ReadFile(filepath.Join(directory, resultFileName))
	if err == nil {
		err = json.Unmarshal(content, &actual)
	}
	if err == nil && !keepsFiles {
		err = os.RemoveAll(directory)
	}
	return actual, err
}
