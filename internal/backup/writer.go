package backup

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/fileio"
	"github.com/cutwater/cutwater/internal/gateway/api"
	"github.com/cutwater/cutwater/internal/migration"
)

// markerFileName exists while a directory holds an incomplete backup.
const markerFileName = "INCOMPLETE"

// Writer writes one backup. It is safe for concurrent use.
type Writer struct {
	directory *os.File
	mutex     sync.Mutex
	files     map[string]File
	// checkpoint is nil until SaveCheckpoint.
	checkpoint *Checkpoint
}

// NewWriter starts a backup in directory, which the caller has locked. It must be
// empty, or hold an incomplete backup, whose files are deleted.
func NewWriter(directory *os.File) (*Writer, error) {
	w := &Writer{directory: directory, files: map[string]File{}}
	names, err := directory.Readdirnames(0)
	if err != nil {
		return nil, err
	}
	isIncomplete := slices.Contains(names, markerFileName) && !slices.Contains(names, checksumFileName)
	names = slices.DeleteFunc(names, func(name string) bool { return name == markerFileName || name == "lost+found" })
	for _, name := range names {
		if !isIncomplete || (name != manifestFileName && !strings.HasSuffix(name, chunkFileSuffix) && !strings.HasSuffix(name, fileio.TemporarySuffix)) {
			return nil, fmt.Errorf("the directory holds %q; use an empty one", name)
		}
	}
	// The journal must be empty before a new file takes the name of one that it lists.
	marker, err := os.Create(w.getPath(markerFileName))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(marker.Sync(), marker.Close()); err != nil {
		return nil, err
	}
	for _, name := range names {
		if err := os.Remove(w.getPath(name)); err != nil {
			return nil, err
		}
	}
	return w, directory.Sync()
}

func (w *Writer) getPath(name string) string { return filepath.Join(w.directory.Name(), name) }

// WriteFile stores chunks in a file whose name starts with baseName. If there are
// none, it creates no file.
func (w *Writer) WriteFile(baseName string, chunks iter.Seq2[[]byte, error]) (err error) {
	file, hash := File{Name: baseName + chunkFileSuffix}, sha256.New()
	var output *os.File
	defer func() {
		if output != nil {
			err = errors.Join(err, output.Close())
		}
	}()
	for chunk, err := range chunks {
		if err == nil && output == nil {
			output, err = os.Create(w.getPath(file.Name))
		}
		if err != nil {
			return err
		}
		for _, part := range [][]byte{binary.BigEndian.AppendUint32(nil, uint32(len(chunk))), chunk} {
			if _, err := io.MultiWriter(output, hash).Write(part); err != nil {
				return err
			}
		}
		file.ByteCount, file.ChunkCount = file.ByteCount+int64(chunkHeaderBytes+len(chunk)), file.ChunkCount+1
	}
	if output == nil {
		return nil
	}
	if err := output.Sync(); err != nil {
		return err
	}
	file.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return w.recordFile(file)
}

// Finish makes the backup complete and durable. Every WriteFile must have succeeded.
func (w *Writer) Finish(snapshot client.Token, schemaVersion string, observers []api.Observer) (*Manifest, error) {
	files := slices.SortedFunc(maps.Values(w.files), func(first, second File) int { return strings.Compare(first.Name, second.Name) })
	manifest := &Manifest{FormatVersion: migration.BackupVersion, ID: rand.Text(), Snapshot: api.BackupSnapshot{Token: snapshot}, SchemaVersion: schemaVersion, Observers: observers, Files: files}
	if w.checkpoint != nil && !w.checkpoint.Share.Partition.IsWhole() {
		manifest.Partition = w.checkpoint.Share.Partition
		manifest.ID = fmt.Sprintf("%s-%s", w.checkpoint.Plan.IndexID, snapshot.Timestamp())
	}
	encoded, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return nil, err
	}
	encoded = append(encoded, '\n')
	if err := fileio.ReplaceFile(w.getPath(manifestFileName), encoded); err != nil {
		return nil, err
	}
	if err := fileio.ReplaceFile(w.getPath(checksumFileName), formatChecksums(manifest, encoded)); err != nil {
		return nil, err
	}
	parent, err := os.Open(w.getPath(".."))
	if err != nil {
		return nil, err
	}
	return manifest, errors.Join(os.Remove(w.getPath(markerFileName)), parent.Sync(), parent.Close())
}
