package launcher

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/network/rpc"
	storednode "github.com/cutwater/cutwater/internal/node"
	"github.com/cutwater/cutwater/internal/storage/diskspace"
)

// Entries of the data directory, beside one directory per coordinator and store.
const (
	manifestFileName     = "cluster.json"
	layoutFileName       = "layout.json"
	launcherLockFileName = "launcher.lock"
	nodeLockFileName     = "nodes.lock"
	logDirectoryName     = "logs"
	tlsDirectoryName     = "tls"
)

// A killed process keeps its locks and ports until the kernel has torn it down.
// These timeouts bound the wait for that.
const (
	releaseTimeout  = 2 * time.Second
	nodeExitTimeout = 30 * time.Second
)

// ErrDirectoryInUse is wrapped by the error of Start if another cluster is running
// in the data directory.
var ErrDirectoryInUse = errors.New("another cluster is running in the data directory")

// Manifest is the content of cluster.json, which exists while the cluster serves.
type Manifest struct {
	// Endpoint is the base URL of the gateway.
	Endpoint string `json:"endpoint"`
	// Coordinators holds the addresses that a client of package client connects to.
	Coordinators []string  `json:"coordinators"`
	Processes    []Process `json:"processes"`
	// TLSDirectory holds the certificates and tokens, if Config.EnableTLS is set.
	TLSDirectory string `json:"tls_dir,omitempty"`
}

// layout is the part of Config that outlives a run, so that the next one reopens
// the same cluster.
type layout struct {
	BasePort     int `json:"base_port"`
	StoreCount   int `json:"stores"`
	ReplicaCount int `json:"replicas"`
}

// dataDirectory is a locked data directory.
type dataDirectory struct {
	// run is this run's count. runRecordPath is its file in memory, or empty.
	run           runCount
	runRecordPath string

	path string
	// launcherLock is held by this process alone.
	launcherLock *os.File
	// nodeLock is inherited by every node, so it stays locked until the last
	// process of a run has exited.
	nodeLock *os.File
}

// openDataDirectory creates and locks path, removes a stale cluster.json, and
// waits until no node of an earlier run is alive.
func openDataDirectory(ctx context.Context, path string) (*dataDirectory, error) {
	if err := storednode.CheckFormats(path); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(path, logDirectoryName), 0o755); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	launcherLockPath := filepath.Join(path, launcherLockFileName)
	launcherLock, err := lockFile(ctx, launcherLockPath, releaseTimeout)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		owner, _ := os.ReadFile(launcherLockPath) // The PID only improves the message.
		return nil, fmt.Errorf("%w %s (pid %s)", ErrDirectoryInUse, path, strings.TrimSpace(string(owner)))
	}
	if err != nil {
		return nil, err
	}
	directory := &dataDirectory{path: path, launcherLock: launcherLock}
	err = errors.Join(directory.removeManifest(), directory.retryWithHeadroom(func() error {
		return os.WriteFile(launcherLockPath, []byte(strconv.Itoa(os.Getpid())+"\n"), 0o644)
	}))
	if err == nil {
		directory.nodeLock, err = lockFile(ctx, filepath.Join(path, nodeLockFileName), nodeExitTimeout)
	}
	if err != nil {
		launcherLock.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%w %s: nodes of an earlier run did not exit within %s", ErrDirectoryInUse, path, nodeExitTimeout)
		}
		return nil, err
	}
	if err := directory.finishRecovery(); err != nil {
		directory.unlock()
		return nil, fmt.Errorf("finish an interrupted recovery: %w", err)
	}
	return directory, nil
}

func lockFile(ctx context.Context, path string, timeout time.Duration) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	err = retryUntilTimeout(ctx, timeout, func() error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) })
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// retryUntilTimeout calls attempt until it succeeds. It returns the last error of
// attempt after timeout, or the cause of the end of ctx.
func retryUntilTimeout(ctx context.Context, timeout time.Duration, attempt func() error) error {
	const interval = 25 * time.Millisecond
	deadline := time.Now().Add(timeout)
	for {
		err := attempt()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := rpc.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

func (d *dataDirectory) unlock() {
	d.nodeLock.Close()
	d.launcherLock.Close()
}

// readLayout returns the layout of the last run, or zero in a new directory.
func (d *dataDirectory) readLayout() (layout, error) {
	path := filepath.Join(d.path, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{}, nil
	}
	if err != nil {
		return layout{}, err
	}
	var previous layout
	if err := json.Unmarshal(content, &previous); err != nil {
		return layout{}, fmt.Errorf("parse %s: %w", path, err)
	}
	return previous, nil
}

// writeJSON replaces the file name atomically.
func (d *dataDirectory) writeJSON(name string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	content = append(content, '\n')
	return d.retryWithHeadroom(func() error { return fileio.ReplaceFile(filepath.Join(d.path, name), content) })
}

// retryWithHeadroom lets write succeed on a full disk. It uses the first store, whose headroom is the largest
// that every layout has.
func (d *dataDirectory) retryWithHeadroom(write func() error) error {
	return diskspace.RetryWithHeadroom(filepath.Join(d.path, formatName(RoleStore, 1)), write)
}

func (d *dataDirectory) removeManifest() error {
	if err := os.Remove(filepath.Join(d.path, manifestFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
