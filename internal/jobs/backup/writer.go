package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location"
	"github.com/cutwater/cutwater/internal/protocol/migration"
)

// markerFileName exists while a directory holds an incomplete backup.
const markerFileName = "INCOMPLETE"

// Writer writes one backup. It is safe for concurrent use.
type Writer struct {
	directory location.Directory
	mutex     sync.Mutex
	files     map[string]File
	// checkpoint is the last saved one, and baseDirectory is set in an increment.
	checkpoint    Checkpoint
	baseDirectory location.Directory
	// sourceDirectory is set by AttachSource.
	sourceDirectory location.Directory
	// interruptedInstanceID is the result of readInterruptedInstanceID for the earlier content of directory.
	interruptedInstanceID string
	// journal is nil unless checkpoint is planned.
	journal []byte
	// unsavedBytes is the size of the files that only journal lists, and the marker file does not.
	unsavedBytes int64
}

// NewWriter starts a backup in directory, which the caller has locked. It must be
// empty, or hold an incomplete backup, whose files are deleted or replaced.
func NewWriter(ctx context.Context, directory location.Directory) (*Writer, error) {
	sizeByName, err := listFileSizes(ctx, directory)
	if err != nil {
		return nil, err
	}
	names := slices.Sorted(maps.Keys(sizeByName))
	isIncomplete := slices.Contains(names, markerFileName) && !slices.Contains(names, checksumFileName)
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == markerFileName || name == "."+markerFileName+fileio.TemporarySuffix || name == "lost+found"
	})
	if slices.Contains(names, checksumFileName) && slices.Contains(names, manifestFileName) {
		return nil, errors.New("the directory holds a complete backup; use an empty one")
	}
	for _, name := range names {
		// The prune of v0.4.0 leaves the records of increments and of copies.
		if (!isIncomplete && !recordFilePattern.MatchString(name)) || !isContentFileName(name) {
			return nil, fmt.Errorf("the directory holds %q; use an empty one", name)
		}
	}
	// The journal must list no file before a new one takes its name.
	w := &Writer{directory: directory, files: map[string]File{}, interruptedInstanceID: readInterruptedInstanceID(ctx, directory, names)}
	if err := w.SaveCheckpoint(ctx, &Checkpoint{}); err != nil {
		return nil, err
	}
	// A deletion that is delayed past its lock would hit the next writer's file, so Finish sends those.
	if location.IsURL(directory.String()) {
		return w, nil
	}
	return w, removeFiles(ctx, directory, names)
}

var (
	contentFilePattern = regexp.MustCompile(`^((rows|notifications)[-\w]*\.chunks|manifest\.json)$`)
	recordFilePattern  = regexp.MustCompile(`^((` + dependentFilePrefix + `|` + copyFilePrefix + `)\w+|` + sourceFileName + `)$`)
	controlFileNames   = []string{checksumFileName, markerFileName, removalFileName}
)

// isContentFileName also matches the temporary name of each file of a backup.
func isContentFileName(name string) bool {
	name, isTemporary := strings.CutSuffix(name, fileio.TemporarySuffix)
	if isTemporary {
		name = strings.TrimPrefix(name, ".")
	}
	return contentFilePattern.MatchString(name) || recordFilePattern.MatchString(name) || (isTemporary && slices.Contains(controlFileNames, name))
}

func listFileSizes(ctx context.Context, directory location.Directory) (map[string]int64, error) {
	entries, err := directory.ListEntries(ctx)
	sizeByName := make(map[string]int64, len(entries))
	for _, entry := range entries {
		sizeByName[entry.Name()] = entry.Size()
	}
	return sizeByName, err
}

// WriteFile stores the chunks of rows in a file whose name starts with baseName. If there are
// none, it creates no file.
func (w *Writer) WriteFile(ctx context.Context, baseName string, rows Range, chunks iter.Seq2[[]byte, error]) error {
	nextChunk, stop := iter.Pull2(chunks)
	defer stop()
	encoder, hash := &fileEncoder{nextChunk: nextChunk, file: File{Name: baseName + chunkFileSuffix, Range: rows}}, sha256.New()
	if err := encoder.loadChunk(); err == io.EOF { //nolint:errorlint // A failed request may wrap io.EOF.
		return nil
	} else if err != nil {
		return err
	}
	if err := w.directory.WriteFile(ctx, encoder.file.Name, io.TeeReader(encoder, hash)); err != nil {
		return err
	}
	encoder.file.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return w.recordFile(ctx, encoder.file)
}

// fileEncoder reads as the file of a sequence of chunks, and counts them in file.
type fileEncoder struct {
	nextChunk func() ([]byte, error, bool)
	file      File
	unread    net.Buffers
}

func (e *fileEncoder) loadChunk() error {
	chunk, err, exists := e.nextChunk()
	if !exists {
		return io.EOF
	} else if err != nil {
		return err
	}
	e.unread = net.Buffers{binary.BigEndian.AppendUint32(nil, uint32(len(chunk))), chunk}
	e.file.ByteCount, e.file.ChunkCount = e.file.ByteCount+int64(chunkHeaderBytes+len(chunk)), e.file.ChunkCount+1
	return nil
}

func (e *fileEncoder) Read(buffer []byte) (int, error) {
	if len(e.unread) == 0 {
		if err := e.loadChunk(); err != nil {
			return 0, err
		}
	}
	byteCount, _ := e.unread.Read(buffer) // The end of a chunk is not that of the file.
	return byteCount, nil
}

// Finish makes the backup complete and durable, and returns manifest with its format version and
// files. Every WriteFile must have succeeded.
func (w *Writer) Finish(ctx context.Context, manifest Manifest) (*Manifest, error) {
	manifest.FormatVersion = migration.BackupVersion
	manifest.Files = slices.SortedFunc(maps.Values(w.files), func(first, second File) int { return strings.Compare(first.Name, second.Name) })
	sizeByName, err := listFileSizes(ctx, w.directory)
	if err != nil {
		return nil, err
	} else if err := checkFileSizes(manifest.Files, sizeByName); err != nil {
		return nil, err
	} else if err := w.checkBase(ctx); err != nil {
		return nil, err
	}
	if manifest.RecordsIncrements {
		if manifest.InstanceID, err = (member{&manifest, w.directory}).computeInstanceID(ctx); err != nil {
			return nil, err
		}
	}
	encoded, err := encodeManifest(manifest)
	if err != nil {
		return nil, err
	}
	if err := location.WriteBytes(ctx, w.directory, manifestFileName, encoded); err != nil {
		return nil, err
	}
	// No increment can precede this record, and a merge that stops earlier leaves none.
	if w.sourceDirectory != nil {
		if err := w.replaceCopyRecord(ctx, &manifest); err != nil {
			return nil, err
		}
	}
	if err := location.WriteBytes(ctx, w.directory, checksumFileName, formatChecksums(&manifest, encoded)); err != nil {
		return nil, err
	}
	w.journal = nil
	unusedNames := slices.DeleteFunc(slices.Collect(maps.Keys(sizeByName)), func(name string) bool {
		_, isUsed := w.files[name]
		return isUsed || name == manifestFileName || (w.sourceDirectory != nil && name == sourceFileName) || !isContentFileName(name)
	})
	return &manifest, removeFiles(ctx, w.directory, append(unusedNames, markerFileName))
}
