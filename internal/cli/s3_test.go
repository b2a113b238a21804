package cli

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/export"
	"github.com/cutwater/cutwater/internal/jobs/loader"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
)

const testBucketURL = "s3://" + s3test.Bucket

// denyUploads refuses the uploads whose keys end in suffix, after the first allowedCount.
func denyUploads(suffix string, allowedCount int64, uploadCount *atomic.Int64) s3test.Interceptor {
	return func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, suffix) && uploadCount.Add(1) > allowedCount {
			s3test.RefuseRequest(http.StatusForbidden, "AccessDenied")(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	}
}

func TestS3ServesAllCommands(t *testing.T) {
	server, gateway := s3test.Start(t), startIndex(t)
	bucket, err := location.Open(t.Context(), testBucketURL)
	require.NoError(t, err)
	// One page of a listing has 1,000 keys.
	const objectCount = 1010
	lines := formatPageLines(objectCount+1, backupTarget)

	t.Run("ingest", func(t *testing.T) {
		var uploads errgroup.Group
		uploads.SetLimit(8)
		for index, line := range lines[:objectCount] {
			uploads.Go(func() error {
				return location.WriteBytes(t.Context(), bucket, fmt.Sprintf("crawl/%d/%d.jsonl", index%3, index), []byte(line))
			})
		}
		for _, name := range []string{"crawl/_SUCCESS", "crawl/.hidden/bad.jsonl", "crawl-other/bad.jsonl"} {
			uploads.Go(func() error { return location.WriteBytes(t.Context(), bucket, name, []byte("{")) })
		}
		require.NoError(t, uploads.Wait())
		arguments := []string{"ingest", testBucketURL + "/crawl", "--json", "--checkpoint", filepath.Join(t.TempDir(), "checkpoint")}
		summary := decodeResult[loader.Summary](t, gateway.requireSuccess(t, arguments...))
		require.Equal(t, []int64{objectCount, 1}, []int64{summary.Committed, summary.IgnoredFiles})
		// The size stays, and the time may.
		require.NoError(t, location.WriteBytes(t.Context(), bucket, "crawl/1/1.jsonl", []byte(lines[2])))
		summary = decodeResult[loader.Summary](t, gateway.requireSuccess(t, arguments...))
		require.Equal(t, []int64{1, objectCount - 1}, []int64{summary.Committed, summary.ResumedRecords})
		gateway.requireSuccess(t, "wait")
	})

	t.Run("backup and restore", func(t *testing.T) {
		full, increment := testBucketURL+"/backups/0", testBucketURL+"/backups/1/"
		server.SetInterceptor(denyUploads(".chunks", 2, new(atomic.Int64)))
		require.Contains(t, gateway.runCommand(t, "backup", "--output-dir", full, "--parallelism", "1").requireExitCode(t, exitFailure).stderr, "AccessDenied")
		require.Contains(t, gateway.runCommand(t, "restore", "--input-dir", full).requireExitCode(t, exitFailure).stderr, "incomplete")
		var uploadCount atomic.Int64
		server.SetInterceptor(denyUploads(".chunks", 1000, &uploadCount))
		require.EqualValues(t, gateway.writeBackupTo(t, full, "--resume", "--retain-changes", "1h").FileCount-2, uploadCount.Load())
		require.Contains(t, gateway.runCommand(t, "backup", "--output-dir", full).requireExitCode(t, exitFailure).stderr, "use an empty one")

		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, err := compressor.Write([]byte(lines[objectCount]))
		require.NoError(t, errors.Join(err, compressor.Close(), bucket.WriteFile(t.Context(), "last", &compressed)))
		server.SetInterceptor(s3test.FailFirstAttempts(s3test.CutResponse))
		gateway.requireSuccess(t, "ingest", testBucketURL+"/last")
		gateway.writeBackupTo(t, increment, "--base", full)
		target := startIndex(t)
		server.SetInterceptor(s3test.FailFirstAttempts(s3test.RefuseRequest(http.StatusServiceUnavailable, "SlowDown")))
		target.requireSuccess(t, "restore", "--input-dir", increment)
		target.requireSuccess(t, "wait")
		require.EqualValues(t, objectCount+1, target.getCount(t, backupTarget))
		target.requireSuccess(t, "verify")

		server.SetInterceptor(nil)
		runCommand(t, "backup", "merge", "--input-dir", increment, "--output-dir", testBucketURL+"/backups/merged").requireExitCode(t, exitSuccess)
		gateway.writeBackupTo(t, testBucketURL+"/backups/2", "--base", testBucketURL+"/backups/merged")
		runCommand(t, "backup", "prune", "--input-dir", testBucketURL+"/backups", "--keep", "1").requireExitCode(t, exitSuccess)
		entries, err := bucket.GetSubdirectory("backups").ListEntries(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, 2)
		gateway.requireRevert(t, [4]int64{}, "--from-backup", testBucketURL+"/backups/merged")
	})

	t.Run("backup deletes only once it is complete", func(t *testing.T) {
		directory := bucket.GetSubdirectory("restarted")
		for _, name := range []string{"INCOMPLETE", "manifest.json", "rows-999999.chunks"} {
			require.NoError(t, location.WriteBytes(t.Context(), directory, name, []byte("earlier")))
		}
		var isComplete atomic.Bool
		server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			isCheck := strings.Contains(request.URL.Path, ".cutwater-lock-check-")
			assert.True(t, request.Method != http.MethodDelete || isCheck || isComplete.Load(), request.URL)
			if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "SHA256SUMS") {
				isComplete.Store(true)
			}
			forward.ServeHTTP(response, request)
		})
		result := gateway.writeBackupTo(t, directory.String())
		server.SetInterceptor(nil)
		entries, err := directory.ListEntries(t.Context())
		require.NoError(t, err)
		require.Len(t, entries, result.FileCount+2)
	})

	t.Run("export", func(t *testing.T) {
		arguments := []string{"export", "--json", "--resume", "--output-dir", testBucketURL + "/export"}
		server.SetInterceptor(denyUploads(".jsonl", 1, new(atomic.Int64)))
		// A failure after the first published file leaves the others staged, also without --resume.
		gateway.runCommand(t, "export", "--output-dir", testBucketURL+"/export").requireExitCode(t, exitFailure)
		server.SetInterceptor(nil)
		result, local := decodeResult[exportResult](t, gateway.failRequests(t, "/v1/export", 0).requireSuccess(t, arguments...)), t.TempDir()
		gateway.requireSuccess(t, "export", "--output-dir", local, "--snapshot", result.Token.String())
		entries, err := bucket.GetSubdirectory("export").ListEntries(t.Context())
		require.NoError(t, err)
		require.Equal(t, export.RecordName, entries[0].Name())
		require.Len(t, entries[2:], len(api.ListExportFiles()), "the second is the state of the file set")
		for _, entry := range entries[2:] {
			expected, localErr := location.ReadFile(t.Context(), location.Local(local), entry.Name())
			actual, err := location.ReadFile(t.Context(), bucket, "export/"+entry.Name())
			require.NoError(t, errors.Join(localErr, err))
			require.Equal(t, string(expected), string(actual))
		}
	})

	t.Run("errors", func(t *testing.T) {
		requireFailures := func(url, expected string) {
			t.Helper()
			for _, arguments := range [][]string{{"backup", "--output-dir"}, {"export", "--output-dir"}, {"restore", "--input-dir"}, {"ingest"}} {
				require.Contains(t, gateway.runCommand(t, append(arguments, url)...).requireExitCode(t, exitFailure).stderr, expected)
			}
		}
		require.Contains(t, gateway.runCommand(t, "ingest", testBucketURL+"/craw").requireExitCode(t, exitFailure).stderr, "no object has this key or prefix")
		requireFailures("s3://absent/prefix", `the bucket "absent" does not exist`)
		t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong-secret-key")
		requireFailures(testBucketURL+"/crawl", "check the credentials")
		t.Setenv("AWS_ACCESS_KEY_ID", "")
		requireFailures(testBucketURL+"/crawl", "found no S3 credentials")
	})
}
