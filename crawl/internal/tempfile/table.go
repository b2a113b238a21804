package tempfile

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// A slot holds the hash of a key, and the offset and length of its value.
	hashBytes = 16
	slotBytes = hashBytes + 8 + 8
	// A bucket is one page of slots, filled from its start. With 128 of them, the table is
	// well over half full when the first bucket overflows.
	bucketBytes = 4096
)

// Table is a hash table in two unlinked temporary files. It has no cache but that of the operating
// system, and is safe for concurrent use. A key is represented by its 128-bit hash. The zero value
// is empty. Each error wraps ErrStorage, and all later calls repeat it.
//
// An embedded database needs named files, which a killed process would leave behind.
type Table struct {
	// MaxMemoryBytes is the size up to which the content stays in memory, and no file is created.
	MaxMemoryBytes int
	// SharedMemory, unless nil, must also have the bytes of that content.
	SharedMemory *semaphore.Weighted

	mutex           sync.RWMutex
	valueByHash     map[keyHash][]byte
	memoryBytes     int
	buckets, values *os.File
	// bucketCount is a power of two, or zero before the files exist.
	bucketCount, valueBytes int64
	// err is the first failure, after which the content is undefined.
	err error
}

type (
	keyHash [hashBytes]byte
	bucket  [bucketBytes]byte
)

func (h keyHash) getBucketIndex(bucketCount int64) int64 {
	return int64(binary.LittleEndian.Uint64(h[:]) % uint64(bucketCount))
}

// findSlot returns the slot of hash, or else the first free slot, or else nil.
func (b *bucket) findSlot(hash keyHash) (slot []byte, found bool) {
	for slot := range slices.Chunk(b[:], slotBytes) {
		if stored := keyHash(slot); stored == hash || stored == (keyHash{}) {
			return slot, stored == hash
		}
	}
	return nil, false
}

func hashKey(key string) keyHash {
	// Keys contain text of crawled sites, so the hash must resist collisions.
	digest := sha256.Sum256([]byte(key))
	return keyHash(digest[:])
}

// GetValue returns a value that the caller must not modify.
func (t *Table) GetValue(key string) (value []byte, found bool, err error) {
	if value, found, err = t.readValue(key); err != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.err = err
	}
	return value, found, wrapStorageError(err)
}

func (t *Table) readValue(key string) (value []byte, found bool, err error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.err != nil || t.bucketCount == 0 && len(t.valueByHash) == 0 {
		return nil, false, t.err
	}
	hash := hashKey(key)
	if t.bucketCount == 0 {
		value, found = t.valueByHash[hash]
		return value, found, nil
	}
	var current bucket
	if _, err := t.buckets.ReadAt(current[:], hash.getBucketIndex(t.bucketCount)*bucketBytes); err != nil {
		return nil, false, err
	}
	slot, found := current.findSlot(hash)
	if !found {
		return nil, false, nil
	}
	value = make([]byte, binary.LittleEndian.Uint64(slot[hashBytes+8:]))
	if _, err := t.values.ReadAt(value, int64(binary.LittleEndian.Uint64(slot[hashBytes:]))); err != nil {
		return nil, false, err
	}
	return value, true, nil
}

// GetError returns the first failure of any call.
func (t *Table) GetError() error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return wrapStorageError(t.err)
}

// SetValue may retain value. It does not reclaim the space of the value that it replaces.
func (t *Table) SetValue(key string, value []byte) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.err != nil:
	case t.bucketCount > 0:
		t.err = t.writeValue(hashKey(key), value)
	default:
		t.err = t.bufferValue(hashKey(key), value)
	}
	return wrapStorageError(t.err)
}

func (t *Table) bufferValue(hash keyHash, value []byte) error {
	const mapEntryBytes = 64
	if t.valueByHash == nil {
		t.valueByHash = map[keyHash][]byte{}
	}
	t.valueByHash[hash] = value
	byteCount := mapEntryBytes + len(value)
	if t.memoryBytes+byteCount <= t.MaxMemoryBytes && (t.SharedMemory == nil || t.SharedMemory.TryAcquire(int64(byteCount))) {
		t.memoryBytes += byteCount
		return nil
	}
	if err := t.createFiles(); err != nil {
		return err
	}
	for hash, value := range t.valueByHash {
		if err := t.writeValue(hash, value); err != nil {
			return err
		}
	}
	t.releaseMemory()
	return nil
}

func (t *Table) releaseMemory() {
	if t.SharedMemory != nil {
		t.SharedMemory.Release(int64(t.memoryBytes))
	}
	t.valueByHash, t.memoryBytes = nil, 0
}

func wrapStorageError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrStorage, err)
}

func (t *Table) createFiles() (err error) {
	if t.buckets, err = Create(); err != nil {
		return err
	}
	if t.values, err = Create(); err != nil {
		return err
	}
	t.bucketCount = 1
	return t.buckets.Truncate(bucketBytes)
}

func (t *Table) writeValue(hash keyHash, value []byte) error {
	var current bucket
	offset := hash.getBucketIndex(t.bucketCount) * bucketBytes
	if _, err := t.buckets.ReadAt(current[:], offset); err != nil {
		return err
	}
	slot, _ := current.findSlot(hash)
	if slot == nil {
		if err := t.doubleBuckets(); err != nil {
			return err
		}
		return t.writeValue(hash, value)
	}
	copy(slot, hash[:])
	binary.LittleEndian.PutUint64(slot[hashBytes:], uint64(t.valueBytes))
	binary.LittleEndian.PutUint64(slot[hashBytes+8:], uint64(len(value)))
	if _, err := t.values.WriteAt(value, t.valueBytes); err != nil {
		return err
	}
	t.valueBytes += int64(len(value))
	_, err := t.buckets.WriteAt(current[:], offset)
	return err
}

// doubleBuckets splits each bucket between its index and that index plus t.bucketCount.
func (t *Table) doubleBuckets() error {
	for index := range t.bucketCount {
		var current bucket
		if _, err := t.buckets.ReadAt(current[:], index*bucketBytes); err != nil {
			return err
		}
		var halves [2]bucket
		var lengths [2]int
		// The free slots come last, and so stay last.
		for slot := range slices.Chunk(current[:], slotBytes) {
			half := keyHash(slot).getBucketIndex(2*t.bucketCount) / t.bucketCount
			lengths[half] += copy(halves[half][lengths[half]:], slot)
		}
		for half := range int64(len(halves)) {
			if _, err := t.buckets.WriteAt(halves[half][:], (index+half*t.bucketCount)*bucketBytes); err != nil {
				return err
			}
		}
	}
	t.bucketCount *= 2
	return nil
}

// Close frees the content.
func (t *Table) Close() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The content is not needed, and closing a nil file is harmless.
	_, _, t.err = t.buckets.Close(), t.values.Close(), os.ErrClosed
	t.releaseMemory()
}
