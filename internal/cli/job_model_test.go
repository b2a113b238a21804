package cli

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
)

var (
	firstJobSeed = flag.Uint64("job-seed", 1, "first seed of TestJobsAgreeWithModel")
	jobSeedCount = flag.Uint64("job-seeds", 3, "number of seeds of TestJobsAgreeWithModel")
)

const (
	modelPageCount = 200
	jobCount       = 10
	// Each command has up to maxFaultCount attempts with a fault, and then one without.
	maxFaultCount = 3
)

// pageModel maps the URL of each live page to its targets.
type pageModel map[string][]string

func (m pageModel) listLinks() (links []string) {
	for source, targets := range m {
		for _, target := range targets {
			links = append(links, source+" "+target)
		}
	}
	return slices.Sorted(slices.Values(links))
}

// jobModel has what the index and each backup must contain.
type jobModel struct {
	faultyRunner
	random        *rand.Rand
	rootDirectory string

	pages      pageModel
	crawlCount int
	// pagesByBackup is keyed by the directory. It has only backups that a command has confirmed.
	pagesByBackup map[string]pageModel
	backupCount   int
	// baseDirectory is that of the newest backup of the current cluster, if it has one.
	baseDirectory string
}

// TestJobsAgreeWithModel interrupts, repeats and overlaps initial loads, backups, restores, reverts, blocks
// and exports. Whenever a job exits with 0, the index must equal the model. A backup is checked by the restores and
// reverts that use it.
func TestJobsAgreeWithModel(t *testing.T) {
	t.Parallel()
	for seed := *firstJobSeed; seed < *firstJobSeed+*jobSeedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &jobModel{random: rand.New(rand.NewPCG(seed, 0)), rootDirectory: t.TempDir(), pages: pageModel{}, pagesByBackup: map[string]pageModel{}}
			m.t = t
			m.runInitialLoad()
			m.runBackup()
			jobs := []func(){m.runBackup, m.runBackup, m.runMerge, m.runPrune, m.runRevert, m.runRevert, m.runRestore, m.runRestore}
			for range jobCount {
				m.getGateway().requireSuccess(t, "ingest", m.writeCrawl())
				m.deliverDelayedRequests(m.random)
				jobs[m.random.IntN(len(jobs))]()
			}
			m.runRestore()
			m.runBlock()
			m.runExport(1)
			m.runExport(2 + m.random.IntN(3))
		})
	}
}

// writeCrawl returns a directory of changes that are newer than all earlier ones, and applies them to the model.
func (m *jobModel) writeCrawl() (directory string) {
	m.crawlCount++
	fetchTime := time.Date(2020, time.January, m.crawlCount, 0, 0, 0, 0, time.UTC)
	var files [6]strings.Builder
	for _, pageIndex := range m.random.Perm(modelPageCount)[:modelPageCount/3] {
		source := fmt.Sprintf("https://site%d.example/%d", pageIndex%7, pageIndex)
		change := map[string]any{"url": source, "fetched_at": fetchTime}
		if delete(m.pages, source); m.random.IntN(5) == 0 {
			change["deleted"] = true
		} else {
			m.pages[source] = []string{fmt.Sprintf("https://crawl%d.example/", m.crawlCount), fmt.Sprintf("https://target.example/%d", m.random.IntN(20))}
			change["links"] = m.pages[source]
		}
		require.NoError(m.t, json.NewEncoder(&files[pageIndex%len(files)]).Encode(change))
	}
	directory = m.t.TempDir()
	for index := range files {
		require.NoError(m.t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".jsonl")), []byte(files[index].String()), 0o600))
	}
	return directory
}

func (m *jobModel) requireIndexEqualsModel() {
	m.deliverDelayedRequests(m.random)
	m.requireLinksEqualModel(m.getGateway().exportVerifiedViews(m.t)[api.FileInlinks])
}

func (m *jobModel) requireLinksEqualModel(exportedLines string) {
	var links []string
	for line := range strings.Lines(exportedLines) {
		var link struct{ Source, Target string }
		require.NoError(m.t, json.Unmarshal([]byte(line), &link))
		links = append(links, link.Source+" "+link.Target)
	}
	require.Equal(m.t, m.pages.listLinks(), slices.Sorted(slices.Values(links)))
}

// reportsCompletion also accepts the refusal to repeat a job, which states that an earlier attempt has completed it.
func reportsCompletion(result commandResult) bool {
	return result.exitCode == exitSuccess || strings.Contains(result.stderr, "has already completed") || strings.Contains(result.stderr, "holds a complete backup")
}

// runUntilSuccess repeats a command until it reports that its job is complete.
func (m *jobModel) runUntilSuccess(random *rand.Rand, faults []jobFault, arguments []string) {
	paths := faultPathsByCommand[arguments[0]]
	for range maxFaultCount {
		position := faultPosition{paths[random.IntN(len(paths))], 1 + random.Int64N(1+random.Int64N(5))}
		if reportsCompletion(m.runAttempt(faults[random.IntN(len(faults))], position, arguments)) {
			return
		}
		m.deliverDelayedRequests(random)
	}
	result := m.runAttempt(faultNone, faultPosition{}, arguments)
	assert.True(m.t, reportsCompletion(result), result.stderr)
}

var commandFaults = []jobFault{faultKillBeforeRequest, faultKillAfterRequest, faultLoseResponse, faultDuplicateRequest, faultDelayRequest, faultDelayRequest, faultOverlap}

// runPartitions runs a job whole, with wholeFaults too, or in concurrent partitions.
func (m *jobModel) runPartitions(wholeFaults []jobFault, arguments ...string) {
	partitionCount := 1 + m.random.IntN(3)
	var commands sync.WaitGroup
	for index := range partitionCount {
		random, faults, ownArguments := rand.New(rand.NewPCG(m.random.Uint64(), 0)), slices.Concat(commandFaults, wholeFaults), arguments
		if partitionCount > 1 {
			faults, ownArguments = commandFaults, slices.Concat(arguments, []string{"--partition", fmt.Sprintf("%d/%d", index+1, partitionCount)})
		}
		commands.Go(func() { m.runUntilSuccess(random, faults, ownArguments) })
	}
	commands.Wait()
	require.False(m.t, m.t.Failed())
	m.requireIndexEqualsModel()
}

func (m *jobModel) fillNewCluster(arguments ...string) {
	m.replaceCluster()
	m.delayedRequests, m.baseDirectory = nil, ""
	m.runPartitions([]jobFault{faultReplaceCluster, faultReplaceCluster}, arguments...)
}

func (m *jobModel) runInitialLoad() { m.fillNewCluster("ingest", "--initial-load", m.writeCrawl()) }

func (m *jobModel) runRestore() {
	directory := m.selectBackup()
	m.pages = maps.Clone(m.pagesByBackup[directory])
	m.fillNewCluster("restore", "--input-dir", directory)
}

func (m *jobModel) runRevert() {
	directory := m.selectBackup()
	m.pages = maps.Clone(m.pagesByBackup[directory])
	m.runPartitions(nil, "revert", "--from-backup", directory, "--restart", "--accept-other-index")
}

// runBlock blocks and unblocks a target. No request is delayed, since that would be a new command.
func (m *jobModel) runBlock() {
	faults := []jobFault{faultKillBeforeRequest, faultKillAfterRequest, faultLoseResponse, faultOverlap}
	unblocked, blocked := m.pages, pageModel{}
	for source, targets := range unblocked {
		blocked[source] = targets[:1]
	}
	for _, command := range []string{"block", "unblock"} {
		arguments := []string{command, "--domain", "target.example"}
		position := faultPosition{faultPathsByCommand[command][0], 1}
		if m.runAttempt(faults[m.random.IntN(len(faults))], position, arguments).exitCode != exitSuccess {
			m.runAttempt(faultNone, faultPosition{}, arguments).requireExitCode(m.t, exitSuccess)
		}
		m.pages, blocked = blocked, unblocked
		m.requireIndexEqualsModel()
	}
}

// runExport checks the files of all partitions together.
func (m *jobModel) runExport(partitionCount int) {
	snapshot := m.getGateway().waitForSnapshot(m.t)
	var directories []string
	var commands sync.WaitGroup
	for index := range partitionCount {
		directories = append(directories, m.t.TempDir())
		random := rand.New(rand.NewPCG(m.random.Uint64(), 0))
		arguments := []string{
			"export", "--resume", "--output-dir", directories[index],
			"--snapshot", snapshot, "--partition", fmt.Sprintf("%d/%d", index+1, partitionCount),
		}
		commands.Go(func() { m.runUntilSuccess(random, commandFaults, arguments) })
	}
	commands.Wait()
	require.False(m.t, m.t.Failed())
	m.requireLinksEqualModel(strings.Join(readSortedLines(m.t, directories...)[api.FileInlinks], ""))
}

func (m *jobModel) selectBackup() (directory string) {
	directories := slices.Sorted(maps.Keys(m.pagesByBackup))
	return directories[m.random.IntN(len(directories))]
}

func (m *jobModel) newBackupDirectory() string {
	m.backupCount++
	return filepath.Join(m.rootDirectory, fmt.Sprintf("%03d", m.backupCount))
}

func (m *jobModel) runBackup() {
	directory := m.newBackupDirectory()
	arguments := []string{"backup", "--output-dir", directory, "--retain-changes", "1h", "--resume"}
	if m.baseDirectory != "" && m.random.IntN(4) > 0 {
		arguments = append(arguments, "--base", m.baseDirectory)
	}
	m.runUntilSuccess(m.random, commandFaults, arguments)
	require.False(m.t, m.t.Failed())
	m.pagesByBackup[directory], m.baseDirectory = maps.Clone(m.pages), directory
}

func (m *jobModel) runMerge() {
	source, directory := m.selectBackup(), m.newBackupDirectory()
	runCommand(m.t, "backup", "merge", "--input-dir", source, "--output-dir", directory).requireExitCode(m.t, exitSuccess)
	if m.pagesByBackup[directory] = m.pagesByBackup[source]; m.baseDirectory == source {
		m.baseDirectory = directory
	}
}

// runPrune forgets the removed backups. The newest of the current cluster must remain, or its merged copy.
func (m *jobModel) runPrune() {
	newestPages := m.pagesByBackup[m.baseDirectory]
	runCommand(m.t, "backup", "prune", "--input-dir", m.rootDirectory, "--keep", fmt.Sprint(1+m.random.IntN(2))).requireExitCode(m.t, exitSuccess)
	maps.DeleteFunc(m.pagesByBackup, func(directory string, _ pageModel) bool {
		_, err := os.Stat(directory)
		return err != nil
	})
	if m.baseDirectory != "" {
		require.Contains(m.t, slices.Collect(maps.Values(m.pagesByBackup)), newestPages)
	}
	if m.pagesByBackup[m.baseDirectory] == nil {
		m.baseDirectory = ""
	}
}
