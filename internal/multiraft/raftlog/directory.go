package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	lockName    = "LOCK"
	controlName = "CONTROL"
	// controlMagic identifies the format, including its version.
	controlMagic = "cwrlog01"
	controlBytes = len(controlMagic) + 3*4 + checksumBytes
)

// control is the content of the control file. It names the segments that must
// exist, so that the loss of the first or the last one is detected too. The file
// is overwritten in place, which is atomic because it lies within one sector.
type control struct {
	firstSegment, lastSegment uint32
	// closedLength is the length of the last segment's valid prefix after a
	// clean Close, and 0 while that segment may have a torn tail.
	closedLength uint32
}

func (c control) encode() []byte {
	data := []byte(controlMagic)
	for _, field := range []uint32{c.firstSegment, c.lastSegment, c.closedLength, 0} {
		data = binary.LittleEndian.AppendUint32(data, field)
	}
	sealHeader(data)
	return data
}

// logDirectory is the locked directory of a Log.
type logDirectory struct {
	fs          vfs.FS
	path        string
	isReadOnly  bool
	lock        io.Closer
	handle      vfs.File
	controlFile vfs.File
}

// open locks the directory, which it creates if necessary, and returns its
// control record and the numbers of the segment files in it. The caller must
// call close even after an error.
func (d *logDirectory) open() (c control, numbers []uint32, err error) {
	if !d.isReadOnly {
		if err := d.lockForWrites(); err != nil {
			return c, nil, err
		}
	}
	names, err := d.fs.List(d.path)
	if err != nil {
		return c, nil, err
	}
	hasControl := false
	for _, name := range names {
		if number, ok := parseSegmentName(name); ok {
			numbers = append(numbers, number)
		}
		hasControl = hasControl || name == controlName
	}
	if !hasControl {
		if len(numbers) > 0 || d.isReadOnly {
			return c, nil, fmt.Errorf("%w: %s is missing", ErrCorrupted, controlName)
		}
		if err := d.createControl(); err != nil {
			return c, nil, fmt.Errorf("create %s: %w", controlName, err)
		}
	}
	if c, err = d.readControl(); err != nil || d.isReadOnly {
		return c, numbers, err
	}
	// The previous process may have ended between a change and its sync. Files
	// are about to be reused on the strength of what was just read.
	if err := d.writeControl(c); err != nil {
		return c, nil, err
	}
	return c, numbers, d.handle.Sync()
}

func (d *logDirectory) lockForWrites() error {
	if err := d.fs.MkdirAll(d.path, 0o755); err != nil {
		return err
	}
	lock, err := d.fs.Lock(d.joinPath(lockName))
	if err != nil {
		return fmt.Errorf("lock the directory: %w", err)
	}
	d.lock = lock
	handle, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	d.handle = handle
	return nil
}

// openFile creates a missing file, unless the directory is read-only.
func (d *logDirectory) openFile(path string) (vfs.File, error) {
	if d.isReadOnly {
		return d.fs.Open(path)
	}
	return d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// SyncAncestors makes the name of a new directory durable, and those of its new ancestors. It
// stops at an ancestor that this process cannot have written: one that it may not open, or one
// on a read-only file system, which may have no fsync.
func SyncAncestors(fileSystem vfs.FS, path string) error {
	for fileSystem.PathDir(path) != path {
		path = fileSystem.PathDir(path)
		parent, err := fileSystem.OpenDir(path)
		if err == nil {
			err = errors.Join(parent.Sync(), parent.Close())
		}
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// createControl makes the directory durable and then creates the control file
// of a log without segments.
func (d *logDirectory) createControl() error {
	if err := SyncAncestors(d.fs, d.path); err != nil {
		return err
	}
	temporaryPath := d.joinPath(controlName + ".tmp")
	file, err := d.fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(control{firstSegment: 1}.encode())
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return d.fs.Rename(temporaryPath, d.joinPath(controlName))
}

func (d *logDirectory) readControl() (control, error) {
	file, err := d.openFile(d.joinPath(controlName))
	if err != nil {
		return control{}, err
	}
	d.controlFile = file
	data := make([]byte, controlBytes)
	if _, err := file.ReadAt(data, 0); err != nil && !errors.Is(err, io.EOF) {
		return control{}, fmt.Errorf("read %s: %w", controlName, err)
	}
	fields := decoder{data: data}
	if string(fields.readBytes(uint64(len(controlMagic)))) != controlMagic || !isValidHeader(data) {
		return control{}, fmt.Errorf("%w: %s has an invalid checksum or an unknown format", ErrCorrupted, controlName)
	}
	return control{fields.readUint32(), fields.readUint32(), fields.readUint32()}, nil
}

// writeControl replaces the control record durably.
func (d *logDirectory) writeControl(c control) error { return d.writeControlAt(c.encode(), 0) }

func (d *logDirectory) writeControlAt(data []byte, offset int64) error {
	_, err := d.controlFile.WriteAt(data, offset)
	if err == nil {
		err = d.controlFile.SyncData()
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", controlName, err)
	}
	return nil
}

// openSegment opens the file of a segment, and creates it if it is missing.
func (d *logDirectory) openSegment(number uint32) (*segment, error) {
	file, err := d.openFile(d.getSegmentPath(number))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{number: number, file: file, fileBytes: info.Size()}, nil
}

func (d *logDirectory) joinPath(name string) string { return d.fs.PathJoin(d.path, name) }

func (d *logDirectory) getSegmentPath(number uint32) string {
	return d.joinPath(formatSegmentName(number))
}

func (d *logDirectory) close() (err error) {
	for _, closer := range []io.Closer{d.controlFile, d.handle, d.lock} {
		if closer != nil {
			err = errors.Join(err, closer.Close())
		}
	}
	d.controlFile, d.handle, d.lock = nil, nil, nil
	return err
}
