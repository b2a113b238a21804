package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// pruneToNewest returns the action for each directory, by base name.
func pruneToNewest(t *testing.T, root string, flags ...string) map[string]string {
	t.Helper()
	actions, arguments := map[string]string{}, append([]string{"backup", "prune", "--json", "--input-dir", root, "--keep", "1"}, flags...)
	for _, decision := range decodeResult[pruneResult](t, runCommand(t, arguments...).requireExitCode(t, exitSuccess)).Backups {
		actions[filepath.Base(decision.Location)] = decision.Action
	}
	return actions
}

// editFile changes the first file that matches pattern.
func editFile(t *testing.T, pattern string, edit func([]byte) []byte) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	edited := edit(bytes.Clone(content))
	require.NotEqual(t, content, edited)
	require.NoError(t, os.WriteFile(paths[0], edited, 0o666))
}

func removeLastByte(content []byte) []byte { return content[:len(content)-1] }

func flipLastBit(content []byte) []byte {
	content[len(content)-1] ^= 1
	return content
}

func requireReadableChain(t *testing.T, directory string) {
	t.Helper()
	runCommand(t, "backup", "merge", "--input-dir", directory, "--output-dir", t.TempDir()).requireExitCode(t, exitSuccess)
}

func TestPruneCountsOnlyBackupsThatRestoreAccepts(t *testing.T) {
	t.Parallel()
	source, root := startIndex(t), t.TempDir()
	source.indexLines(t, sampleLines...)
	for _, name := range []string{"old", "intact", "truncated", "altered"} {
		source.writeBackupTo(t, filepath.Join(root, name))
	}
	editFile(t, filepath.Join(root, "truncated", "rows*"), removeLastByte)
	editFile(t, filepath.Join(root, "altered", "rows*"), flipLastBit)
	directory, _ := source.writeBackup(t)
	newest, err := backup.Open(t.Context(), location.Local(directory))
	require.NoError(t, err)
	require.NoError(t, os.Rename(copyBackup(t, newest, newest.Files[len(newest.Files)-1], func([]byte) []byte { return nil }), filepath.Join(root, "inconsistent")))

	const unusable = backup.ActionKeepUnusable
	require.Equal(t, map[string]string{"old": backup.ActionRemove, "intact": backup.ActionKeep, "truncated": unusable, "altered": unusable, "inconsistent": unusable}, pruneToNewest(t, root))
	result := source.runCommand(t, "backup", "--output-dir", t.TempDir(), "--base", filepath.Join(root, "truncated"))
	require.Contains(t, result.requireExitCode(t, exitFailure).stderr, "damaged")
}

func TestPruneKeepsBaseOfRunningIncrement(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	base, increment := filepath.Join(root, "base"), filepath.Join(root, "increment")
	source.writeBackupTo(t, base, "--retain-changes", "1h")
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	earlierPlan, err := backup.PlanPruning(t.Context(), location.Local(root), 1, false)
	require.NoError(t, err)
	require.Equal(t, backup.ActionRemove, earlierPlan[1].Action)
	pruneOnce := sync.OnceFunc(func() {
		assert.Equal(t, backup.ActionKeepBase, pruneToNewest(t, root)["base"])
		assert.NoError(t, backup.ApplyPruning(t.Context(), earlierPlan))
	})
	source.interceptRequests(t, "/v1/backup/chunk", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		pruneOnce()
		forward.ServeHTTP(response, request)
	}).writeBackupTo(t, increment, "--base", base)
	requireReadableChain(t, increment)

	// A removal that has begun excludes an increment, until a prune cancels it.
	require.NoError(t, os.WriteFile(filepath.Join(base, "REMOVING"), nil, 0o666))
	arguments := []string{"backup", "--output-dir", t.TempDir(), "--base", base}
	require.Contains(t, source.runCommand(t, arguments...).requireExitCode(t, exitFailure).stderr, "has begun to remove it")
	pruneToNewest(t, root)
	source.requireSuccess(t, arguments...)
}

func TestIncrementFailsIfItsBaseIsDeletedMeanwhile(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	base, _ := source.writeBackup(t)
	proxy := source.interceptRequests(t, "/v1/backup/plan", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		assert.NoError(t, os.RemoveAll(base))
		forward.ServeHTTP(response, request)
	})
	require.Contains(t, proxy.runCommand(t, "backup", "--output-dir", t.TempDir(), "--base", base).requireExitCode(t, exitFailure).stderr, "no longer usable")
}

func TestPruneKeepsBasesOfIncrementsInOtherDirectories(t *testing.T) {
	t.Parallel()
	source, root, otherRoot := startGateway(t), t.TempDir(), t.TempDir()
	base, increment := filepath.Join(root, "base"), filepath.Join(otherRoot, "increment")
	source.writeBackupTo(t, base, "--retain-changes", "1h")
	source.writeBackupTo(t, increment, "--base", base)
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	expected := map[string]string{"base": backup.ActionKeepBase, "newer": backup.ActionKeep}
	require.Equal(t, expected, pruneToNewest(t, root))
	// The other disk is not mounted.
	require.NoError(t, os.Rename(otherRoot, otherRoot+".absent"))
	require.Equal(t, expected, pruneToNewest(t, root))
	require.NoError(t, os.Rename(otherRoot+".absent", otherRoot))
	requireReadableChain(t, increment)

	source.writeBackupTo(t, filepath.Join(otherRoot, "newest"))
	require.Equal(t, map[string]string{"base": backup.ActionKeepExternal, "increment": backup.ActionRemove, "newest": backup.ActionKeep}, pruneToNewest(t, otherRoot))
	require.Equal(t, backup.ActionRemove, pruneToNewest(t, root)["base"])
	require.NoDirExists(t, base)
}

func TestPruneKeepsBaseOfIncrementBehindSymbolicLink(t *testing.T) {
	t.Parallel()
	source, root, otherDisk := startGateway(t), t.TempDir(), t.TempDir()
	base := filepath.Join(root, "base")
	require.NoError(t, errors.Join(os.Symlink(otherDisk, filepath.Join(root, "link")), os.Symlink(root, filepath.Join(otherDisk, "cycle")), os.Symlink("old", filepath.Join(root, "alias"))))
	source.writeBackupTo(t, filepath.Join(root, "old"))
	source.writeBackupTo(t, base, "--retain-changes", "1h")
	source.writeBackupTo(t, filepath.Join(root, "link", "increment"), "--base", base)
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	// Release v0.4.0 wrote no record.
	records, err := filepath.Glob(filepath.Join(base, "NEEDED-BY-*"))
	require.NoError(t, err)
	for _, path := range records {
		require.NoError(t, os.Remove(path))
	}
	require.Equal(t, map[string]string{"old": backup.ActionRemove, "base": backup.ActionKeepBase, "increment": backup.ActionKeepExternal, "newer": backup.ActionKeep}, pruneToNewest(t, root))
}

func TestPruneKeepsWhatItCannotIdentify(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	for _, name := range []string{"first", "second"} {
		directory, _ := source.writeBackup(t)
		reader, err := backup.Open(t.Context(), location.Local(directory))
		require.NoError(t, err)
		reader.IndexID = 0
		require.NoError(t, os.Rename(copyBackup(t, reader, backup.File{}, nil), filepath.Join(root, name)))
	}
	foreign := filepath.Join(root, "foreign")
	require.NoError(t, os.Mkdir(foreign, 0o777))
	for _, name := range []string{"REMOVING", "draft.tmp", "own.chunks", "manifest.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(foreign, name), []byte("{}"), 0o666))
	}
	require.Equal(t, map[string]string{"first": backup.ActionKeep, "second": backup.ActionKeep}, pruneToNewest(t, root))
	require.Len(t, readDirectory(t, foreign), 4)
}

func TestPruneKeepsBaseOfMovedIncrement(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	for _, successorBase := range []string{"", "base", "newer"} {
		root, archive := t.TempDir(), filepath.Join(t.TempDir(), "increment")
		base, increment := filepath.Join(root, "base"), filepath.Join(root, "increment")
		source.writeBackupTo(t, base, "--retain-changes", "1h")
		source.writeBackupTo(t, increment, "--base", base)
		source.writeBackupTo(t, filepath.Join(root, "newer"), "--retain-changes", "1h")
		require.NoError(t, os.Rename(increment, archive))
		if successorBase != "" {
			source.writeBackupTo(t, increment, "--base", filepath.Join(root, successorBase))
		}
		source.writeBackupTo(t, filepath.Join(root, "newest"))
		require.Equal(t, backup.ActionKeepBase, pruneToNewest(t, root)["base"], "base of the successor: %q", successorBase)
		require.NoDirExists(t, increment)

		// A prune that removes the increment under another name releases the base.
		require.NoError(t, os.Rename(archive, filepath.Join(root, "renamed")))
		require.Equal(t, map[string]string{"base": backup.ActionRemove, "renamed": backup.ActionRemove, "newest": backup.ActionKeep}, pruneToNewest(t, root))
	}
}

func TestPruneRemovesBaseOfDeletedUnfinishedIncrement(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	base, increment := filepath.Join(root, "base"), filepath.Join(root, "increment")
	source.writeBackupTo(t, base, "--retain-changes", "1h")
	source.failRequests(t, "/v1/backup/plan", 0).runCommand(t, "backup", "--output-dir", increment, "--base", base).requireExitCode(t, exitFailure)
	require.NoError(t, os.RemoveAll(increment))
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	require.Equal(t, backup.ActionRemove, pruneToNewest(t, root)["base"])
}

// fullDirectory refuses each file of at least minRefusedBytes.
type fullDirectory struct {
	location.Directory
	minRefusedBytes int
}

func (d fullDirectory) WriteFile(ctx context.Context, name string, content io.Reader) error {
	data, err := io.ReadAll(content)
	if err != nil || len(data) >= d.minRefusedBytes {
		return cmp.Or[error](err, syscall.ENOSPC)
	}
	return location.WriteBytes(ctx, d.Directory, name, data)
}

func TestIncrementAttachesToBaseOnFullDisk(t *testing.T) {
	t.Parallel()
	source, root := startGateway(t), t.TempDir()
	base := location.Local(filepath.Join(root, "base"))
	reference := backup.BaseReference{ID: source.writeBackupTo(t, string(base)).ID}
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	writer, err := backup.NewWriter(t.Context(), location.Local(t.TempDir()))
	require.NoError(t, err)
	require.ErrorIs(t, writer.AttachBase(t.Context(), fullDirectory{base, 0}, reference), backup.ErrBaseUnprotected)
	require.NoError(t, writer.AttachBase(t.Context(), fullDirectory{base, 1}, reference))
	require.Equal(t, backup.ActionKeepBase, pruneToNewest(t, root)["base"])
}

func TestPruneKeepsMergedCopyOnceItReplacesBase(t *testing.T) {
	t.Parallel()
	source, root, otherRoot := startGateway(t), t.TempDir(), t.TempDir()
	base, merged, increment := filepath.Join(root, "base"), filepath.Join(root, "merged"), filepath.Join(otherRoot, "increment")
	source.writeBackupTo(t, filepath.Join(root, "full"), "--retain-changes", "1h")
	source.writeBackupTo(t, base, "--base", filepath.Join(root, "full"))
	source.writeBackupTo(t, increment, "--base", base)
	source.writeBackupTo(t, filepath.Join(root, "newer"))
	source.writeBackupTo(t, filepath.Join(otherRoot, "newest"))
	for _, directory := range []string{merged, filepath.Join(root, "unused")} {
		runCommand(t, "backup", "merge", "--input-dir", base, "--output-dir", directory).requireExitCode(t, exitSuccess)
	}
	require.NoError(t, errors.Join(os.RemoveAll(base), os.Rename(merged, base)))
	require.Equal(t, map[string]string{"full": backup.ActionKeepBase, "base": backup.ActionKeepUnrecorded, "unused": backup.ActionKeepBase, "newer": backup.ActionKeep}, pruneToNewest(t, root))
	requireReadableChain(t, increment)
	pruneToNewest(t, otherRoot)
	require.NoDirExists(t, increment)
	requireRemovalOnlyWithFlag(t, root)
}

// requireRemovalOnlyWithFlag checks the merged copies of a deleted source, whose records could have named further increments.
func requireRemovalOnlyWithFlag(t *testing.T, root string) {
	t.Helper()
	require.Equal(t, backup.ActionKeepUnrecorded, pruneToNewest(t, root)["base"])
	actions := pruneToNewest(t, root, "--no-unrecorded-increments")
	require.Subset(t, actions, map[string]string{"base": backup.ActionRemove, "unused": backup.ActionRemove, "newer": backup.ActionKeep})
	require.NoDirExists(t, filepath.Join(root, "base"))
	require.NoDirExists(t, filepath.Join(root, "unused"))
}

func TestPruneKeepsMergedBaseOfMovedIncrement(t *testing.T) {
	t.Parallel()
	source := startGateway(t)
	for _, movesFirst := range []bool{false, true} {
		root, otherRoot := t.TempDir(), t.TempDir()
		base, merged := filepath.Join(root, "base"), filepath.Join(root, "merged")
		current, previous := filepath.Join(otherRoot, "current"), filepath.Join(otherRoot, "previous")
		source.writeBackupTo(t, base, "--retain-changes", "1h")
		source.writeBackupTo(t, current, "--base", base)
		source.writeBackupTo(t, filepath.Join(root, "newer"))
		if movesFirst {
			require.NoError(t, os.Rename(current, previous))
		}
		for _, directory := range []string{merged, filepath.Join(root, "unused")} {
			runCommand(t, "backup", "merge", "--input-dir", base, "--output-dir", directory).requireExitCode(t, exitSuccess)
		}
		require.NoError(t, errors.Join(os.RemoveAll(base), os.Rename(merged, base)))
		if !movesFirst {
			require.NoError(t, os.Rename(current, previous))
		}
		require.Equal(t, map[string]string{"base": backup.ActionKeepUnrecorded, "unused": backup.ActionKeepBase, "newer": backup.ActionKeep}, pruneToNewest(t, root))
		requireReadableChain(t, previous)

		require.NoError(t, os.Rename(previous, current))
		source.writeBackupTo(t, filepath.Join(otherRoot, "newest"))
		pruneToNewest(t, otherRoot)
		require.NoDirExists(t, current)
		requireRemovalOnlyWithFlag(t, root)
	}
}

func TestBackupReusesDirectoryThatEarlierReleaseHasPruned(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	record := filepath.Join(directory, "NEEDED-BY-0123456789abcdef")
	require.NoError(t, os.WriteFile(record, nil, 0o666))
	startGateway(t).writeBackupTo(t, directory)
	require.NoFileExists(t, record)
}
