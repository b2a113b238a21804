package endtoend

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var powerLossCountFlag = flag.Int("power-losses", 0, "number of power losses in each test on loop devices, which needs root")

const (
	// These are EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH of linux/ext4.h.
	shutdownRequest, shutdownWithoutFlush = 0x8004587d, 2
	diskImageSize                         = "4G"
)

func runSystemCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
}

func (p *process) getMountPoint() string { return p.getDataDirectory() + ".disk" }

// createDisk puts the node's directory on an ext4 file system of its own.
func (p *process) createDisk() {
	t, mountPoint := p.deployment.t, p.getMountPoint()
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	runSystemCommand(t, "mkfs.ext4", "-q", "-E", "lazy_journal_init", mountPoint+".img", diskImageSize)
	runSystemCommand(t, "mount", "-o", "loop", mountPoint+".img", mountPoint)
	t.Cleanup(func() {
		p.stop(syscall.SIGKILL)
		require.NoError(t, unix.Unmount(mountPoint, 0))
	})
	require.NoError(t, os.Mkdir(filepath.Join(mountPoint, "data"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(mountPoint, "data"), p.getDataDirectory()))
	runSystemCommand(t, "sync", "--file-system", mountPoint)
}

// cutPowerOfDisks drops every unsynced write of nodes, and reports on how many disks that
// included a file written just before.
func cutPowerOfDisks(t *testing.T, nodes []*process) (lostFileCount int) {
	for _, p := range nodes {
		require.NoError(t, p.command.Process.Signal(syscall.SIGSTOP))
	}
	unsyncedName := fmt.Sprint("unsynced-", time.Now().UnixNano())
	for _, p := range nodes {
		unsynced, err := os.Create(filepath.Join(p.getMountPoint(), unsyncedName))
		require.NoError(t, err)
		require.NoError(t, unix.IoctlSetPointerInt(int(unsynced.Fd()), shutdownRequest, shutdownWithoutFlush))
		_ = unsynced.Close() // The file system fails every call now.
	}
	for _, p := range nodes {
		p.cutPower()
		require.NoError(t, unix.Unmount(p.getMountPoint(), 0))
		runSystemCommand(t, "mount", "-o", "loop", p.getMountPoint()+".img", p.getMountPoint())
		if _, err := os.Stat(filepath.Join(p.getMountPoint(), unsyncedName)); os.IsNotExist(err) {
			lostFileCount++
		}
	}
	return lostFileCount
}

func TestPowerLossOfFileSystemsLosesNoAcknowledgedChange(t *testing.T) {
	if *powerLossCountFlag == 0 {
		t.Skip("-power-losses is 0")
	}
	for _, size := range []struct{ storeCount, replicaCount int }{{5, 3}, {2, 1}} {
		t.Run(fmt.Sprintf("%d replicas", size.replicaCount), func(t *testing.T) {
			d := newDeployment(t, size.storeCount, "--split-bytes=1MiB", "--memory=512MiB")
			for _, p := range d.coordinators {
				p.flags = []string{fmt.Sprint("--replicas=", size.replicaCount), "--gc-retention=10s"}
			}
			nodes := slices.Concat(d.coordinators, d.stores)
			for _, p := range nodes {
				p.createDisk()
			}
			startProcesses(d.listProcesses()...)
			waitUntilReady(d.listProcesses()...)
			random := rand.New(rand.NewPCG(*seedFlag, 0))
			var changeCount int64
			var lostFileCount int
			for index := range *powerLossCountFlag {
				changeCount = d.runFaultDuringLoad(t, changeCount, func() {
					time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
					random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
					// Every second power loss hits all nodes.
					targets := nodes[:len(nodes)-index%2*random.IntN(len(nodes))]
					lostFileCount += cutPowerOfDisks(t, targets)
					startProcesses(targets...)
					waitUntilReady(nodes...)
				})
			}
			require.Positive(t, lostFileCount, "the file systems dropped no unsynced write")
			t.Logf("%d changes were acknowledged", changeCount)
			d.requireGeneratedCrawl(t, *seedFlag, changeCount)
			d.runClient(t, nil, "verify", "--replicas")
		})
	}
}
