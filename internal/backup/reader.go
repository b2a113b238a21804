package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"

	"github.com/cutwater/cutwater/internal/gateway/api"
)

// Reader reads a backup whose manifest is intact. It is safe for concurrent use.
type Reader struct {
	*Manifest
	directory string
	// isSelection is set if SelectPartition has selected a part of a whole backup.
	isSelection bool
	// otherFiles is the rest of that backup, in partition 1 only.
	otherFiles []File
}

// Open refuses a backup that is incomplete, has another format version, or has a
// damaged manifest. Only ReadChunks checks the other files.
func Open(directory string) (*Reader, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, err
	}
	encoded, err := os.ReadFile(filepath.Join(directory, manifestFileName))
	if err != nil {
		return nil, explainMissingFile(err)
	}
	manifest, err := decodeManifest(encoded)
	if err != nil {
		return nil, err
	}
	checksums, err := os.ReadFile(filepath.Join(directory, checksumFileName))
	if err != nil {
		return nil, explainMissingFile(err)
	}
	if !bytes.Equal(checksums, formatChecksums(manifest, encoded)) {
		return nil, fmt.Errorf("the backup is damaged: %s does not match %s", manifestFileName, checksumFileName)
	}
	return &Reader{Manifest: manifest, directory: directory}, nil
}

func explainMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the backup is incomplete: %w", err)
	}
	return err
}

// ReadChunks yields the chunks of one of the manifest's files. If the file is damaged,
// the sequence ends in an error, which may follow the damaged chunk.
func (r *Reader) ReadChunks(file File) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		if err := r.visitChunks(file, func(chunk []byte) bool { return yield(chunk, nil) }); err != nil {
			yield(nil, err)
		}
	}
}

func (r *Reader) visitChunks(file File, visit func([]byte) bool) error {
	input, err := os.OpenInRoot(r.directory, file.Name)
	if err != nil {
		return explainMissingFile(err)
	}
	defer input.Close()
	if info, err := input.Stat(); err != nil {
		return err
	} else if info.Size() != file.ByteCount {
		return fmt.Errorf("the backup is damaged: %s has %d bytes, expected %d", file.Name, info.Size(), file.ByteCount)
	}
	hash := sha256.New()
	content := io.TeeReader(input, hash)
	for remainingBytes := file.ByteCount; remainingBytes >= chunkHeaderBytes; {
		var length uint32
		if err := binary.Read(content, binary.BigEndian, &length); err != nil {
			return fmt.Errorf("read %s: %w", file.Name, err)
		}
		if remainingBytes -= chunkHeaderBytes + int64(length); remainingBytes < 0 || length > api.MaxChunkBytes {
			return fmt.Errorf("the backup is damaged: %s has a chunk of %d bytes", file.Name, length)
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
		return fmt.Errorf("the backup is damaged: %s has SHA-256 %s, expected %s", file.Name, actual, file.SHA256)
	}
	return nil
}
