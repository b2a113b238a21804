// Package emulateddisk gives a file system the latency and the bandwidth of a slower disk,
// for benchmarks and tests.
package emulateddisk

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const reloadInterval = 100 * time.Millisecond

// Profile describes a disk. The zero value adds no delay.
type Profile struct {
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	// ReadDelay is added to each positioned read that does not continue the last one of its file.
	ReadDelay time.Duration `json:"read_delay_ns,omitempty"`
	// WriteBytesPerSecond, unless zero, is the rate of one queue, in which each sync waits for
	// its file's unsynced bytes and for those of all earlier syncs.
	WriteBytesPerSecond int64 `json:"write_bytes_per_s,omitempty"`
}

// WriteFile atomically replaces the file that FollowFile reads.
func (p Profile) WriteFile(path string) error {
	data, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", data, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// Disk is a file system with a Profile. It is safe for concurrent use.
type Disk struct {
	vfs.FS
	profile atomic.Pointer[Profile]

	mutex sync.Mutex
	// idleTime is when the queue of writes will be empty.
	idleTime time.Time
}

// New returns a disk that keeps its files in base.
func New(base vfs.FS, profile Profile) *Disk {
	d := &Disk{FS: base}
	d.profile.Store(&profile)
	return d
}

// FollowFile returns the operating system's file system with the profile in a file, which
// it reloads until ctx ends.
func FollowFile(ctx context.Context, path string) (*Disk, error) {
	d := New(vfs.Default, Profile{})
	if err := d.loadProfile(path); err != nil {
		return nil, err
	}
	go func() {
		for ctx.Err() == nil && d.loadProfile(path) == nil {
			time.Sleep(reloadInterval)
		}
	}()
	return d, nil
}

func (d *Disk) loadProfile(path string) error {
	var profile Profile
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &profile)
	}
	if err != nil {
		return fmt.Errorf("load the disk profile %s: %w", path, err)
	}
	d.profile.Store(&profile)
	return nil
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(name, category))
}

// Open implements vfs.FS.
func (d *Disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.Open(name, options...))
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(name, category, options...))
}

func (d *Disk) wrapFile(base vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: base, disk: d}, nil
}

// enqueueSync returns the duration of a sync of byteCount bytes that starts now.
func (d *Disk) enqueueSync(byteCount int64) time.Duration {
	profile := d.profile.Load()
	if profile.WriteBytesPerSecond == 0 {
		return profile.SyncDelay
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	delay := max(d.idleTime.Sub(now), 0) + time.Duration(float64(byteCount)/float64(profile.WriteBytesPerSecond)*float64(time.Second))
	d.idleTime = now.Add(delay)
	return delay + profile.SyncDelay
}

type file struct {
	vfs.File
	disk                       *Disk
	unsyncedBytes, lastReadEnd atomic.Int64
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if lastEnd := f.lastReadEnd.Swap(offset + int64(len(buffer))); lastEnd != offset || offset == 0 {
		time.Sleep(f.disk.profile.Load().ReadDelay)
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *file) Write(data []byte) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.unsyncedBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f *file) Sync() error {
	time.Sleep(f.disk.enqueueSync(f.unsyncedBytes.Swap(0)))
	return f.File.Sync()
}

func (f *file) SyncData() error {
	time.Sleep(f.disk.enqueueSync(f.unsyncedBytes.Swap(0)))
	return f.File.SyncData()
}
