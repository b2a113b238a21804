//go:build unix

package endtoend

import (
	"archive/zip"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/client/admin"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

// previousReleaseCommit is that of v0.5.0.
const previousReleaseCommit = "4b84d383"

// buildPreviousRelease returns the path of a binary that it has built from the repository's history.
func buildPreviousRelease(t *testing.T) string {
	if exec.Command("git", "-C", moduleRoot, "cat-file", "-e", previousReleaseCommit).Run() != nil {
		t.Skipf("the checkout lacks commit %s", previousReleaseCommit)
	}
	content, err := exec.Command("git", "-C", moduleRoot, "archive", "--format=zip", previousReleaseCommit).Output()
	require.NoError(t, err)
	archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	binaryPath := filepath.Join(directory, "cutwater")
	output, err := exec.Command("go", "build", "-C", directory, "-trimpath", "-buildvcs=false", "-pgo=off", "-o", binaryPath, "./cmd/cutwater").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func TestUpgradeOfKilledPreviousReleaseKeepsEveryChange(t *testing.T) {
	if !*upgradeFlag {
		t.Skip("run by make check-upgrade")
	}
	go func() { _, _ = buildBinary() }() // newCommand reports the error.
	const newBinary, changeCount = "", 20_000
	oldBinary, d := buildPreviousRelease(t), newDeployment(t, 3, "--split-bytes=4MiB")
	startWithBinary := func(binaryPath string) {
		for _, p := range d.listProcesses() {
			p.binaryPath = binaryPath
		}
		startProcesses(d.listProcesses()...)
		waitUntilReady(d.listProcesses()...)
	}
	startWithBinary(oldBinary)
	lines, err := newCommand(t.Context(), "generate",
		fmt.Sprint("--seed=", *seedFlag), fmt.Sprint("--changes=", changeCount)).Output()
	require.NoError(t, err)
	middle := len(lines)/2 + bytes.IndexByte(lines[len(lines)/2:], '\n') + 1
	d.runClient(t, bytes.NewReader(lines[:middle]), "ingest", "-")
	// The workers die in mid-run, so the directories have pending pages and locks.
	for _, p := range slices.Concat(d.workers, d.stores, d.coordinators, d.gateways) {
		p.stop(syscall.SIGKILL)
	}

	startWithBinary(newBinary)
	status := decodeJSON[admin.UpgradeStatus](t, d.runClient(t, nil, "upgrade", "status"))
	require.EqualValues(t, migration.MaxClusterVersion, status.ClusterVersion)
	d.runClient(t, bytes.NewReader(lines[middle:]), "ingest", "-")
	d.requireGeneratedCrawl(t, *seedFlag, changeCount)
}
