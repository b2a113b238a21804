package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
)

// Failure: --resume publishes the segments of an earlier release, which lack last_seen_at or omits_links.
func TestExportCheckpointWithoutVersionIsIgnored(t *testing.T) {
	t.Parallel()
	system, _ := startSpreadIndex(t)
	gateway, err := api.NewClient(system.endpoint)
	require.NoError(t, err)
	defer gateway.Close()
	retrying := &connection{connectionOptions: connectionOptions{retryTimeout: time.Minute}, gateway: gateway, stderr: newConsole(io.Discard)}
	run := &exportRun{connection: retrying, directory: location.Local(t.TempDir()), options: api.ExportOptions{Format: api.FormatJSONLines}}
	require.NoError(t, run.planFiles(t.Context()))
	isResumed, err := run.loadCheckpoint(t.Context())
	require.NoError(t, err)
	require.True(t, isResumed)

	content, err := location.ReadFile(t.Context(), run.directory, exportCheckpointName)
	require.NoError(t, err)
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(content, &fields))
	delete(fields, "Version")
	delete(fields, "crc32")
	requireIgnored := func() {
		content, err = fileio.MarshalRecord(fields)
		require.NoError(t, err)
		require.NoError(t, location.WriteBytes(t.Context(), run.directory, exportCheckpointName, content))
		isResumed, err = run.loadCheckpoint(t.Context())
		require.NoError(t, err)
		require.False(t, isResumed, "version %q", fields["Version"])
	}
	requireIgnored()
	fields["Version"] = json.RawMessage("1")
	requireIgnored()
	// Release v0.3.0 stored the snapshot as a bare timestamp.
	token := run.checkpoint.Plan.Token
	fields["Version"], fields["Plan"] = json.RawMessage("2"), bytes.ReplaceAll(fields["Plan"], []byte(token.String()), []byte(token.Timestamp().String()))
	requireIgnored()
}

func TestDamagedOrEditedExportCheckpointIsIgnored(t *testing.T) {
	t.Parallel()
	gateway, directory := startIndex(t), filepath.Join(t.TempDir(), "views")
	gateway.indexLines(t, sampleLines...)
	expected := gateway.exportSortedLines(t)
	for name, edit := range map[string]func(content []byte) []byte{
		"flipped bit": func(content []byte) []byte {
			return bytes.Replace(content, []byte(`"SegmentCount":0`), []byte(`"SegmentCount":1`), 1)
		},
		"path": func(content []byte) []byte {
			var checkpoint exportCheckpoint
			require.NoError(t, json.Unmarshal(content, &checkpoint))
			checkpoint.Plan.Files[0].Name = "../outside"
			content, err := fileio.MarshalRecord(checkpoint)
			require.NoError(t, err)
			return content
		},
	} {
		gateway.failRequests(t, "/v1/export/"+api.FileInlinks, 0).runCommand(t, "export", "--output-dir", directory, "--resume", "--files", "inlinks").requireExitCode(t, exitFailure)
		local := location.Local(directory)
		content, err := location.ReadFile(t.Context(), local, exportCheckpointName)
		require.NoError(t, err)
		require.NoError(t, location.WriteBytes(t.Context(), local, exportCheckpointName, edit(content)))
		require.NoError(t, location.WriteBytes(t.Context(), local, location.StagingDirectoryName+"/"+api.FileInlinks, nil))
		gateway.requireSuccess(t, "export", "--output-dir", directory, "--resume", "--files", "inlinks")
		require.Equal(t, map[string][]string{api.FileInlinks: expected[api.FileInlinks]}, readSortedLines(t, directory), name)
	}
}
