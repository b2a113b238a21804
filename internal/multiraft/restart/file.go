package restart

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// recordFileName changes with the format, so that no release reads that of another.
	recordFileName = "record-1"
	lockFileName   = "LOCK"
	// slotBytes divides the page size, so a process that is killed has written a slot
	// whole or not at all.
	slotBytes      = 64
	checksumOffset = slotBytes - 8
)

var errClosed = errors.New("the restart record is closed")

// slot is stored as little-endian integers and their XXH64.
type slot [checksumOffset / 8]uint64

// slotFile is an array of slots that are overwritten in place and never synced. The zero
// value discards what is written.
type slotFile struct {
	fs     vfs.FS
	path   string
	logger *slog.Logger
	lock   io.Closer
	// file is nil if there is none, or it has been removed.
	file     vfs.File
	isClosed bool
	buffer   [slotBytes]byte
}

// open returns the slots of the file. It replaces one that is damaged, or has fewer than
// minSlotCount, by that many empty slots. The caller must call close even after an error.
func (f *slotFile) open(fs vfs.FS, directory string, minSlotCount int, logger *slog.Logger) ([]slot, error) {
	f.fs, f.path, f.logger = fs, fs.PathJoin(directory, recordFileName), logger
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	// Two copies of one data directory have separate locks of their own, but share this one.
	lock, err := fs.Lock(fs.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, err
	}
	f.lock = lock
	file, err := fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f.file = file
	data, err := io.ReadAll(file)
	if slots := decodeSlots(data); err != nil || len(slots) >= minSlotCount {
		return slots, err
	}
	if err := f.removeFile(); err != nil {
		return nil, err
	}
	if file, err = fs.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	f.file = file
	_, err = file.WriteAt(slices.Repeat(f.encodeSlot(slot{}), minSlotCount), 0)
	return make([]slot, minSlotCount), err
}

// encodeSlot returns bytes that are valid until its next call.
func (f *slotFile) encodeSlot(s slot) []byte {
	data := f.buffer[:0]
	for _, field := range s {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data))
}

// decodeSlots returns nil if any slot is damaged.
func decodeSlots(data []byte) (slots []slot) {
	for encoded := range slices.Chunk(data, slotBytes) {
		if len(encoded) < slotBytes || binary.LittleEndian.Uint64(encoded[checksumOffset:]) != xxhash.Sum64(encoded[:checksumOffset]) {
			return nil
		}
		var s slot
		for index := range s {
			s[index] = binary.LittleEndian.Uint64(encoded[8*index:])
		}
		slots = append(slots, s)
	}
	return slots
}

// writeSlot returns nil once no later process can read the slot's old value. If the write
// fails, as when the file system is full, it removes the file, and the node goes on without.
func (f *slotFile) writeSlot(index int, s slot) error {
	if f.isClosed {
		return errClosed
	}
	if f.file == nil {
		return nil
	}
	_, writeError := f.file.WriteAt(f.encodeSlot(s), int64(index)*slotBytes)
	if writeError == nil {
		return nil
	}
	if err := f.removeFile(); err != nil {
		return fmt.Errorf("the restart record %s can be neither written nor removed: %w", f.path, errors.Join(writeError, err))
	}
	f.logger.Warn("the restart record was removed, so the next start waits for every peer", "path", f.path, "error", writeError)
	return nil
}

func (f *slotFile) removeFile() error {
	if err := f.fs.RemoveAll(f.path); err != nil {
		return err
	}
	// The content no longer matters.
	_ = f.file.Close()
	f.file = nil
	return nil
}

func (f *slotFile) close() (err error) {
	for _, closer := range []io.Closer{f.file, f.lock} {
		if closer != nil {
			err = errors.Join(err, closer.Close())
		}
	}
	f.file, f.lock, f.isClosed = nil, nil, true
	return err
}
