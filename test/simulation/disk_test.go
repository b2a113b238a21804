package simulation

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cutwater/cutwater/clustertest"
)

// simulatedNode is a node whose fsyncs take virtual time, and little real time.
type simulatedNode struct {
	*clustertest.Node
	syncLatency time.Duration
	// syncStarted gets the path at the start of an fsync, if it has a receiver.
	syncStarted chan string
	// stallEnd, unless nil, blocks each fsync until the process has ended.
	stallEnd chan struct{}
	lazyDisk *lazySyncFS
}

// newSimulatedNode takes a node that is stopped.
func newSimulatedNode(node *clustertest.Node, syncLatency time.Duration) *simulatedNode {
	n := &simulatedNode{Node: node, syncLatency: syncLatency, syncStarted: make(chan string)}
	node.WrapDisk = func(disk vfs.FS) vfs.FS {
		n.lazyDisk = &lazySyncFS{FS: disk}
		return errorfs.Wrap(n.lazyDisk, errorfs.InjectorFunc(n.delaySync))
	}
	return n
}

// delaySync sleeps before an fsync, so that its data is not yet durable meanwhile.
func (n *simulatedNode) delaySync(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
		select {
		case n.syncStarted <- operation.Path:
		default:
		}
		if n.stallEnd != nil {
			<-n.stallEnd
		}
		time.Sleep(drawLatency(n.syncLatency))
	}
	return nil
}

func (n *simulatedNode) Kill() {
	n.lazyDisk.flushFiles()
	n.lazyDisk.isDisabled = true
	if n.stallEnd != nil {
		// The stalled goroutines run only once the disk refuses their writes.
		close(n.stallEnd)
		n.stallEnd = nil
	}
	n.Node.Kill()
}

func (n *simulatedNode) CutPower(random *rand.Rand) {
	n.Kill()
	n.Node.CutPower(random)
}

func (n *simulatedNode) CopyDisk() *vfs.MemFS {
	n.lazyDisk.flushFiles()
	return n.Node.CopyDisk()
}

// lazySyncFS defers the fsyncs of files that are written with WriteAt, which are the logs.
// vfs.MemFS copies a whole file in each fsync. After flushFiles, it has the same synced and
// unsynced data as if nothing had been deferred.
type lazySyncFS struct {
	vfs.FS
	openFiles  []*lazySyncFile
	isDisabled bool
}

func (d *lazySyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(name, category))
}

func (d *lazySyncFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(name, category, options...))
}

func (d *lazySyncFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	wrapped := &lazySyncFile{File: file, disk: d}
	d.openFiles = append(d.openFiles, wrapped)
	return wrapped, nil
}

func (d *lazySyncFS) flushFiles() {
	for _, file := range d.openFiles {
		file.flushDeferred()
	}
}

type lazySyncFile struct {
	vfs.File
	disk *lazySyncFS
	// isSyncDeferred means that all of File counts as synced. unsyncedWrites follow that
	// sync, and are not yet in File.
	isSyncDeferred bool
	unsyncedWrites []deferredWrite
}

type deferredWrite struct {
	data   []byte
	offset int64
}

func (f *lazySyncFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.isDisabled {
		return f.File.WriteAt(data, offset)
	}
	f.unsyncedWrites = append(f.unsyncedWrites, deferredWrite{bytes.Clone(data), offset})
	return len(data), nil
}

func (f *lazySyncFile) Sync() error {
	if len(f.unsyncedWrites) == 0 {
		return f.File.Sync()
	}
	f.applyWrites()
	f.isSyncDeferred = true
	return nil
}

func (f *lazySyncFile) applyWrites() {
	for _, write := range f.unsyncedWrites {
		if _, err := f.File.WriteAt(write.data, write.offset); err != nil {
			panic(err)
		}
	}
	f.unsyncedWrites = f.unsyncedWrites[:0]
}

func (f *lazySyncFile) flushDeferred() vfs.File {
	if f.isSyncDeferred {
		if err := f.File.Sync(); err != nil {
			panic(err)
		}
	}
	f.isSyncDeferred = false
	f.applyWrites()
	return f.File
}

func (f *lazySyncFile) SyncData() error                { return f.Sync() }
func (f *lazySyncFile) Stat() (vfs.FileInfo, error)    { return f.flushDeferred().Stat() }
func (f *lazySyncFile) Read(data []byte) (int, error)  { return f.flushDeferred().Read(data) }
func (f *lazySyncFile) Write(data []byte) (int, error) { return f.flushDeferred().Write(data) }

func (f *lazySyncFile) ReadAt(data []byte, offset int64) (int, error) {
	return f.flushDeferred().ReadAt(data, offset)
}

func (f *lazySyncFile) Close() error {
	f.disk.openFiles = slices.DeleteFunc(f.disk.openFiles, func(other *lazySyncFile) bool { return other == f })
	return f.flushDeferred().Close()
}
