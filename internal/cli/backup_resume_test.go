package cli

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/clustertest"
	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/backup"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

func TestResumedBackupIsWholeAfterDamageToItsFiles(t *testing.T) {
	t.Parallel()
	// Without a worker, the pages stay notified.
	source := startGateway(t)
	source.requireSuccess(t, "ingest", writeInputFile(t, "pages.jsonl", strings.Join(sampleLines, "\n")))
	replaceMatches := func(pattern, replacement string) func([]byte) []byte {
		return func(content []byte) []byte {
			return regexp.MustCompile(pattern).ReplaceAll(content, []byte(replacement))
		}
	}
	for name, damage := range map[string]struct {
		pattern    string
		edit       func([]byte) []byte
		startsOver bool
	}{
		"truncated notifications": {"notifications*", removeLastByte, true},
		"altered notifications":   {"notifications*", flipLastBit, true},
		"altered rows":            {"rows*", flipLastBit, false},
		"lost file records":       {"INCOMPLETE", func(content []byte) []byte { return content[:bytes.IndexByte(content, '\n')+1] }, true},
		"altered plan":            {"INCOMPLETE", replaceMatches(`"segments":\[\{"range":"[^"]*"`, `"segments":[{"range":"`+api.BackupEnd+`"`), true},
		"release v0.4.0":          {"INCOMPLETE", replaceMatches(`,"crc32":"\w+"`, ""), true},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			// The third request follows the second pass.
			source.failRequests(t, "/v1/backup/begin", 2).runCommand(t, "backup", "--output-dir", directory).requireExitCode(t, exitFailure)
			editFile(t, filepath.Join(directory, damage.pattern), damage.edit)
			result := source.requireSuccess(t, "backup", "--output-dir", directory, "--resume")
			reader, err := backup.Open(t.Context(), location.Local(directory))
			require.NoError(t, err)
			_, err = reader.CheckContent(t.Context(), 1, new(atomic.Int64))
			require.NoError(t, err)
			require.Equal(t, damage.startsOver, strings.Contains(result.stderr, "starting over"), result.stderr)
		})
	}
}

func TestFirstPartitionRunsAgainAfterItsPlanWasLost(t *testing.T) {
	t.Parallel()
	source := startIndex(t)
	source.indexLines(t, sampleLines...)
	flags, directory := []string{"--min-snapshot", source.waitForSnapshot(t), "--partition"}, t.TempDir()
	proxy := source.interceptRequests(t, "/v1/backup/plan", func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		forward.ServeHTTP(httptest.NewRecorder(), request)
		writeErrorResponse(response, api.Error{Code: api.CodeInternal})
	})
	proxy.runCommand(t, append([]string{"backup", "--output-dir", directory}, append(flags, "1/2")...)...).requireExitCode(t, exitFailure)
	require.Equal(t, source.writeBackupTo(t, t.TempDir(), append(flags, "2/2")...).ID, source.writeBackupTo(t, directory, append(flags, "1/2")...).ID)
}

func TestPinKeepsEachBackupForItsRetention(t *testing.T) {
	t.Parallel()
	var clockOffset atomic.Int64
	source := startSystem(t, clustertest.Options{Clock: func() time.Time { return time.Now().Add(time.Duration(clockOffset.Load())) }})
	root := t.TempDir()
	getPinnedTimes := func(result backupResult) (start, end time.Time) {
		pin, err := admin.New(source.client).GetFeed(t.Context(), result.PinName)
		require.NoError(t, err)
		start = pin.Checkpoint.Timestamp().Time()
		return start, start.Add(time.Duration(pin.MaxLagMilliseconds) * time.Millisecond)
	}
	getTime := func(result backupResult) time.Time { return result.Snapshot.Timestamp().Time() }
	advanceClock := func() {
		now := time.Now().Add(time.Duration(clockOffset.Add(int64(40 * time.Minute))))
		require.Eventually(t, func() bool { return source.takeSnapshot(t).Timestamp().Time().After(now) }, conditionTimeout, pollInterval)
	}
	writeIncrement := func(name, baseName string, flags ...string) backupResult {
		advanceClock()
		return source.writeBackupTo(t, filepath.Join(root, name), append(flags, "--base", filepath.Join(root, baseName))...)
	}
	full := source.writeBackupTo(t, filepath.Join(root, "0"), "--retain-changes", "1h")
	first := writeIncrement("1", "0")
	start, end := getPinnedTimes(first)
	require.Equal(t, []time.Time{getTime(full), getTime(first).Add(time.Hour)}, []time.Time{start, end})

	// The backup is not complete before its pin covers it.
	arguments := []string{"backup", "--json", "--resume", "--output-dir", filepath.Join(root, "2"), "--base", filepath.Join(root, "1")}
	advanceClock()
	source.failRequests(t, "/v1/feeds/ack", 0).runCommand(t, arguments...).requireExitCode(t, exitFailure)
	second := decodeResult[backupResult](t, source.requireSuccess(t, arguments...))
	expected := []time.Time{getTime(second).Add(-time.Hour), getTime(second).Add(time.Hour)}
	start, end = getPinnedTimes(second)
	require.Equal(t, expected, []time.Time{start, end})

	// A shorter retention does not shorten that of earlier backups.
	require.NotEqual(t, second.PinName, writeIncrement("3", "2", "--retain-changes", "10m").PinName)
	start, end = getPinnedTimes(second)
	require.Equal(t, expected, []time.Time{start, end})
}
