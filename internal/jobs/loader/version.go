package loader

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cutwater/cutwater/internal/jobs/location"
)

// errFileModified is the problem of a file that was read, but not in the version that the
// checkpoint would record.
var errFileModified = errors.New("the file changed after it was listed, so the checkpoint has no further progress for it; run the command again once the file is complete")

// versionedFile reads an inputFile, and sets its isModified before it returns any byte or
// end that may be of another version. A check after the last read would come too late for the
// progress that is saved meanwhile.
type versionedFile struct {
	stream location.File
	file   *inputFile
}

// openVersionedFile returns the content of stream, which is file opened.
func openVersionedFile(stream location.File, file *inputFile) (io.Reader, error) {
	info, err := stream.Stat()
	if err != nil {
		return nil, err
	}
	if !file.hasVersion(info) {
		file.isModified.Store(true)
		file.resumedRecordCount = 0
	}
	return io.NewSectionReader(versionedFile{stream, file}, 0, info.Size()), nil
}

func (f versionedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, readErr := f.stream.ReadAt(buffer, offset)
	info, err := f.stream.Stat()
	if err != nil {
		return 0, err
	}
	// No read is past the size, so an end shows a truncation, even one that is undone by now.
	if errors.Is(readErr, io.EOF) || !f.file.hasVersion(info) {
		f.file.isModified.Store(true)
	}
	return byteCount, readErr
}

// hasVersion reports whether info has the version in which the file was listed.
func (f *inputFile) hasVersion(info fs.FileInfo) bool {
	return info.Size() == f.info.Size() && info.ModTime().Equal(f.info.ModTime()) && location.GetEntityTag(info) == location.GetEntityTag(f.info)
}
