package cli

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/observer"
)

func (g testGateway) writeBackupTo(t *testing.T, directory string, flags ...string) backupResult {
	t.Helper()
	return decodeResult[backupResult](t, g.requireSuccess(t, append([]string{"backup", "--json", "--output-dir", directory}, flags...)...))
}

// writeRandomCells sets, deletes and copies cells, and moves counters to and from zero.
func (s testSystem) writeRandomCells(t *testing.T, random *rand.Rand) {
	for range 3 {
		s.writeCells(t, func(transaction client.ReadWriter) {
			for _, rowIndex := range random.Perm(60)[:20] {
				key := client.Key{Table: "other", Row: fmt.Sprintf("%02d", rowIndex), Column: "value"}
				switch cell, err := transaction.Get(t.Context(), key); random.IntN(6) {
				case 0, 1:
					transaction.Set(key, fmt.Append(nil, random.Int()))
				case 2:
					transaction.Delete(key)
				case 3:
					transaction.Delete(client.Key{Table: key.Table, Row: key.Row, Column: "copy"})
				default:
					if require.NoError(t, err); cell.Exists {
						transaction.Copy(cell, "copy")
					}
				}
				transaction.Add(key, int64(random.IntN(3)-1))
			}
			// This row has several chunks.
			for range 3 {
				transaction.Set(client.Key{Table: "other", Row: "30", Column: fmt.Sprint("large", random.IntN(12))}, bytes.Repeat([]byte{byte(random.Int())}, 500<<10))
			}
		})
	}
}

func TestChainRestoresItsLastSnapshot(t *testing.T) {
	t.Parallel()
	source, root, random := startSystem(t, clustertest.Options{}), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	counting := newCountingObserver("strong", false)
	require.NoError(t, observer.Register(t.Context(), source.client, counting))
	getDirectory := func(index int) string { return filepath.Join(root, "chain", fmt.Sprint(index)) }
	flags := []string{"--retain-changes", "1h"}
	var first, last backupResult
	for index := range 4 {
		source.writeRandomCells(t, random)
		source.writeCells(t, func(transaction client.ReadWriter) {
			transaction.Set(client.Key{Table: "events", Row: fmt.Sprint(index), Column: "e"}, nil)
		})
		require.NoError(t, source.client.Split(t.Context(), "other", fmt.Sprint(index+1, "5")))
		source.requireSuccess(t, "ingest", writeInputFile(t, "page.jsonl", formatPageLine(fmt.Sprintf("https://example.com/%d", index), backupTarget)))
		last, flags = source.writeBackupTo(t, getDirectory(index), flags...), []string{"--base", getDirectory(index)}
		if index == 0 {
			first = last
		}
	}
	pin, err := admin.New(source.client).GetFeed(t.Context(), last.PinName)
	require.NoError(t, err)
	require.Equal(t, first.Snapshot.Token, pin.Checkpoint)
	// The retention counts from an instant between the last snapshot and now.
	snapshotLag := last.Snapshot.Timestamp().Time().Sub(pin.Checkpoint.Timestamp().Time()).Milliseconds()
	require.GreaterOrEqual(t, pin.MaxLagMilliseconds, snapshotLag+time.Hour.Milliseconds())
	require.LessOrEqual(t, pin.MaxLagMilliseconds, max(snapshotLag, pin.LagMilliseconds)+time.Hour.Milliseconds())
	expected := readTable(t, source.takeSnapshot(t), "other")

	// The references are relative.
	movedRoot := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(root, movedRoot))
	root = movedRoot
	merged := filepath.Join(root, "merged")
	runCommand(t, "backup", "merge", "--input-dir", getDirectory(3), "--output-dir", merged).requireExitCode(t, exitSuccess)
	for _, directory := range []string{getDirectory(3), merged} {
		target := startSystem(t, clustertest.Options{StoreCount: 4})
		var receiptCount atomic.Int64
		proxy := target.interceptRequests(t, "/v1/restore/receipt", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if receiptCount.Add(1) > 3 {
				writeErrorResponse(response, api.Error{Code: api.CodeInvalidRequest})
			} else {
				forward.ServeHTTP(response, request)
			}
		})
		proxy.runCommand(t, "restore", "--input-dir", directory).requireExitCode(t, exitFailure)
		target.requireSuccess(t, "restore", "--input-dir", directory)
		require.Equal(t, expected, readTable(t, target.takeSnapshot(t), "other"))
		target.runObservers(t, counting)
		require.Len(t, readTable(t, target.takeSnapshot(t), "runs"), 4)
		target.startWorker(t)
		target.requireSuccess(t, "wait")
		require.EqualValues(t, 4, target.getCount(t, backupTarget))
		target.requireSuccess(t, "verify")
	}
}

func TestPartitionsOfAnIncrementKeepTheRowsOfTheirBases(t *testing.T) {
	t.Parallel()
	source, root, random := startSystem(t, clustertest.Options{}), t.TempDir(), rand.New(rand.NewPCG(3, 4))
	getDirectory := func(generation, index int) string { return filepath.Join(root, fmt.Sprint(generation, "-", index)) }
	const partitionCount = 3
	for generation := range 2 {
		source.writeRandomCells(t, random)
		minimum := source.takeSnapshot(t).Token().String()
		for index := range partitionCount {
			flags := []string{"--min-snapshot", minimum, "--partition", fmt.Sprintf("%d/%d", index+1, partitionCount), "--retain-changes", "1h"}
			if generation > 0 {
				flags = append(flags, "--base", getDirectory(0, index))
			}
			source.writeBackupTo(t, getDirectory(generation, index), flags...)
			// A new plan would have other boundaries.
			require.NoError(t, source.client.Split(t.Context(), "other", fmt.Sprint(index+1)))
		}
	}
	require.Contains(t, source.runCommand(t, "backup", "--output-dir", t.TempDir(), "--base", getDirectory(1, 0)).requireExitCode(t, exitFailure).stderr, "it is partition 1/3")
	target := startSystem(t, clustertest.Options{})
	for index := range partitionCount {
		target.requireSuccess(t, "restore", "--input-dir", getDirectory(1, index))
	}
	require.Equal(t, readTable(t, source.takeSnapshot(t), "other"), readTable(t, target.takeSnapshot(t), "other"))
}

func TestIncrementNeedsItsPinItsHistoryAndAllItsBases(t *testing.T) {
	t.Parallel()
	source, other, root := startSystem(t, clustertest.Options{Retention: 2 * time.Second}), startGateway(t), t.TempDir()
	full, increment, moved := filepath.Join(root, "full"), filepath.Join(root, "increment"), filepath.Join(root, "moved")
	fullID := source.writeBackupTo(t, full, "--retain-changes", "1h").ID
	result := source.writeBackupTo(t, increment, "--base", full)
	require.Equal(t, fullID, result.BaseID)
	requireRefusal := func(gateway testGateway, expected string) {
		t.Helper()
		require.Contains(t, gateway.runCommand(t, "backup", "--output-dir", filepath.Join(root, "next"), "--base", increment).requireExitCode(t, exitFailure).stderr, expected)
		require.NoDirExists(t, filepath.Join(root, "next"))
	}
	requireRefusal(other, "another history")
	_, err := admin.New(source.client).CreateFeed(t.Context(), result.PinName, time.Nanosecond)
	for ; err == nil; time.Sleep(20 * time.Millisecond) {
		_, err = admin.New(source.client).GetFeed(t.Context(), result.PinName)
	}
	require.ErrorIs(t, err, admin.ErrFeedExpired)
	requireRefusal(source.testGateway, "has expired, with the cause max_lag")
	source.writeBackupTo(t, t.TempDir(), "--retain-changes", "1h")
	_, err = admin.New(source.client).GetFeed(t.Context(), result.PinName)
	require.ErrorIs(t, err, admin.ErrFeedNotFound)

	require.NoError(t, os.Rename(full, moved))
	requireRefusal(source.testGateway, "needs the backup "+fullID)
	proxy := other.failRequests(t, "/v1/restore", 0)
	require.Contains(t, proxy.runCommand(t, "restore", "--input-dir", increment).requireExitCode(t, exitFailure).stderr, "needs the backup "+fullID+" in "+full)
	source.writeBackupTo(t, full)
	require.Contains(t, proxy.runCommand(t, "restore", "--input-dir", increment).requireExitCode(t, exitFailure).stderr, "instead")
	other.requireSuccess(t, "restore", "--input-dir", increment, "--base", moved)
}

func TestPruneKeepsWhatTheNewestBackupsNeed(t *testing.T) {
	t.Parallel()
	source, other, root := startGateway(t), startGateway(t), t.TempDir()
	getPath := func(names ...string) string { return filepath.Join(root, filepath.Join(names...)) }
	other.writeBackupTo(t, getPath("other"))
	source.writeBackupTo(t, getPath("a0"), "--retain-changes", "1h")
	source.writeBackupTo(t, getPath("a1"), "--base", getPath("a0"))
	source.writeBackupTo(t, getPath("b0"), "--retain-changes", "1h")
	source.writeBackupTo(t, getPath("nested", "b1"), "--base", getPath("b0"))
	requireActions := func(expected map[string]string, flags ...string) {
		t.Helper()
		result, actual := runCommand(t, append([]string{"backup", "prune", "--json", "--input-dir", root, "--keep", "1"}, flags...)...), map[string]string{}
		for _, decision := range decodeResult[pruneResult](t, result.requireExitCode(t, exitSuccess)).Backups {
			actual[filepath.Base(decision.Location)] = decision.Action
		}
		require.Equal(t, expected, actual)
	}
	const keep, base, unusable, remove = backup.ActionKeep, backup.ActionKeepBase, backup.ActionKeepUnusable, backup.ActionRemove

	files, err := filepath.Glob(getPath("b0", "rows*"))
	require.NoError(t, errors.Join(err, os.Rename(files[0], getPath("saved"))))
	requireActions(map[string]string{"other": keep, "a0": base, "a1": keep, "b0": unusable, "b1": keep})
	require.NoError(t, os.Rename(getPath("saved"), files[0]))

	expected := map[string]string{"other": keep, "a0": remove, "a1": remove, "b0": base, "b1": keep}
	requireActions(expected, "--dry-run")
	// A removal was interrupted.
	require.NoError(t, os.Rename(getPath("a1", "SHA256SUMS"), getPath("a1", "REMOVING")))
	require.NoError(t, os.WriteFile(getPath("a0", "notes.txt"), nil, 0o666))
	requireActions(expected)
	require.NoDirExists(t, getPath("a1"))
	require.FileExists(t, getPath("a0", "notes.txt"))

	runCommand(t, "backup", "merge", "--input-dir", getPath("nested", "b1"), "--output-dir", getPath("merged")).requireExitCode(t, exitSuccess)
	source.writeBackupTo(t, getPath("b2"), "--base", getPath("merged"))
	requireActions(map[string]string{"other": keep, "b0": remove, "b1": remove, "merged": base, "b2": keep})
	other.requireSuccess(t, "restore", "--input-dir", getPath("b2"))
}
