//go:build unix

package endtoend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRollingUpgradeMarksBackupOfPreviousRelease(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	const pageURL = "https://example.com/"
	oldBinary, source, directory := buildPreviousRelease(t), startDeployment(t, 3), t.TempDir()
	runOldCommand := func(d *deployment, arguments ...string) (string, error) {
		command := newCommand(t.Context(), append(arguments, "--endpoint", d.endpoint)...)
		command.Path = oldBinary
		output, err := command.CombinedOutput()
		return string(output), err
	}
	source.runClient(t, strings.NewReader(`{"url":"`+pageURL+`","fetched_at":"2020-01-01T00:00:00Z","links":[]}`), "ingest", "-")
	output, err := runOldCommand(source, "backup", "--output-dir", directory)
	require.NoError(t, err, output)

	oldTarget := newDeployment(t, 3)
	for _, p := range oldTarget.listProcesses() {
		p.binaryPath = oldBinary
	}
	startProcesses(oldTarget.listProcesses()...)
	waitUntilReady(oldTarget.listProcesses()...)
	output, err = runOldCommand(oldTarget, "restore", "--input-dir", directory)
	require.Error(t, err, output)
	require.Contains(t, output, "schema version")

	target := startDeployment(t, 3)
	output, err = runOldCommand(target, "restore", "--input-dir", directory)
	require.NoError(t, err, output)
	target.runClient(t, nil, "wait")
	target.runClient(t, nil, "page", pageURL)
}
