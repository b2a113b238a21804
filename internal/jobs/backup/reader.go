package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"sync/atomic"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/proto/pb"
)

// Reader reads a backup whose manifest is intact. It is safe for concurrent use.
type Reader struct {
	*Manifest
	// chain has the full backup first.
	chain []member
	// isSelection is set if SelectPartition has selected a part of a whole backup.
	isSelection bool
	divisionID  string
	// otherFiles is the rest of that backup, in partition 1 only.
	otherFiles []File
	// hasIDRecord is set once CheckContent has met the record of Manifest.IndexID.
	hasIDRecord atomic.Bool
}

// ReadManifest returns the manifest of a complete backup.
func ReadManifest(ctx context.Context, directory location.Directory) (*Manifest, error) {
	encoded, err := location.ReadFile(ctx, directory, manifestFileName)
	if err != nil {
		return nil, explainMissingFile(err)
	}
	manifest, err := decodeManifest(encoded)
	if err != nil {
		return nil, err
	}
	checksums, err := location.ReadFile(ctx, directory, checksumFileName)
	if err != nil {
		return nil, explainMissingFile(err)
	}
	if !bytes.Equal(checksums, formatChecksums(manifest, encoded)) {
		return nil, fmt.Errorf("the backup is damaged: %s does not match %s", manifestFileName, checksumFileName)
	}
	return manifest, nil
}

func explainMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	return err
}

// ReadChunks yields the chunks of one of the manifest's files. If the file is damaged,
// the sequence ends in an error, which may follow the damaged chunk.
func (r *Reader) ReadChunks(ctx context.Context, file File) iter.Seq2[[]byte, error] {
	if !r.isMerged(file) {
		return r.chain[len(r.chain)-1].readChunks(ctx, file)
	}
	return func(yield func([]byte, error) bool) {
		for chunk, err := range r.decodeChunks(ctx, file, nil) {
			if err != nil {
				yield(nil, err)
				return
			} else if !yield(api.CompressChunk(pb.MustMarshal(chunk)), nil) {
				return
			}
		}
	}
}

func (r *Reader) isMerged(file File) bool { return len(r.chain) > 1 && file.hasRows() }

// decodeChunks is ReadChunks for decoded chunks. It adds its progress to readBytes, unless that is nil.
func (r *Reader) decodeChunks(ctx context.Context, file File, readBytes *atomic.Int64) iter.Seq2[*pb.BackupChunk, error] {
	if r.isMerged(file) {
		return (&rowMerger{chain: r.chain, rows: file.rows, readBytes: readBytes}).readChunks(ctx)
	}
	return r.chain[len(r.chain)-1].decodeChunks(ctx, file, readBytes)
}

func (m member) decodeChunks(ctx context.Context, file File, readBytes *atomic.Int64) iter.Seq2[*pb.BackupChunk, error] {
	return func(yield func(*pb.BackupChunk, error) bool) {
		chunkNumber := 0
		for content, err := range m.readChunks(ctx, file) {
			var chunk *pb.BackupChunk
			if chunkNumber++; err == nil {
				if chunk, err = decodeChunk(content); err != nil {
					err = fmt.Errorf("the backup is damaged: chunk %d of %s: %w", chunkNumber, file.Name, err)
				}
			}
			if err != nil {
				yield(nil, m.addLocation(err))
				return
			}
			if readBytes != nil {
				readBytes.Add(int64(len(content)))
			}
			if !yield(chunk, nil) {
				return
			}
		}
	}
}

func (m member) addLocation(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (in %s)", err, m.directory)
}

func (m member) readChunks(ctx context.Context, file File) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if err := m.visitChunks(ctx, file, func(chunk []byte) bool { return yield(chunk, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

// errDamaged reports a file whose content differs from its description.
var errDamaged = errors.New("the backup is damaged")

func (m member) visitChunks(ctx context.Context, file File, visit func([]byte) bool) error {
	input, err := m.directory.OpenFile(ctx, file.Name)
	if err != nil {
		return explainMissingFile(err)
	}
	defer func() { _ = input.Close() }()
	if info, err := input.Stat(); err != nil {
		return err
	} else if info.Size() != file.ByteCount {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", errDamaged, file.Name, info.Size(), file.ByteCount)
	}
	hash := sha256.New()
	content := io.TeeReader(input, hash)
	var chunkCount int64
	for remainingBytes := file.ByteCount; remainingBytes >= chunkHeaderBytes; chunkCount++ {
		var length uint32
		if err := cmp.Or(context.Cause(ctx), binary.Read(content, binary.BigEndian, &length)); err != nil {
			return fmt.Errorf("read %s: %w", file.Name, err)
		}
		if remainingBytes -= chunkHeaderBytes + int64(length); remainingBytes < 0 || length > api.MaxChunkBytes {
			return fmt.Errorf("%w: %s has a chunk of %d bytes", errDamaged, file.Name, length)
		}
		chunk := make([]byte, length)
		if _, err := io.ReadFull(content, chunk); err != nil {
			return fmt.Errorf("read %s: %w", file.Name, err)
		}
		if !visit(chunk) {
			return nil
		}
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != file.SHA256 {
		return fmt.Errorf("%w: %s has SHA-256 %s, expected %s", errDamaged, file.Name, actual, file.SHA256)
	}
	if chunkCount != file.ChunkCount {
		return fmt.Errorf("%w: %s has %d chunks, expected %d", errDamaged, file.Name, chunkCount, file.ChunkCount)
	}
	return nil
}
