package location

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/base/fileio"
	"github.com/cutwater/cutwater/internal/jobs/location/s3test"
)

func TestValidateAcceptsOnlyPathsAndS3(t *testing.T) {
	for _, text := range []string{"backups/monday", "a:b", "./gs://x", "s3://bucket", "S3://bucket/a b/%41?"} {
		require.NoError(t, Validate(text), text)
	}
	for _, text := range []string{"gs://bucket/x", "s3a://bucket/x", "https://example.com/x", "file:///x", "s3:/bucket/x", "s3://", "s3:///x", "s3://user:secret@bucket/"} {
		require.ErrorContains(t, Validate(text), "s3://BUCKET/PREFIX", text)
	}
}

func TestReferenceResolvesSymbolicLinks(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	t.Chdir(root)
	require.NoError(t, errors.Join(os.MkdirAll("backups/0", 0o777), os.Mkdir("backups/1", 0o777), os.Symlink("backups/0", "previous"), os.Symlink("backups/1", "latest")))
	reference, err := FormatReference(Local("latest"), Local("previous"))
	require.NoError(t, err)
	require.Equal(t, "../0", reference)
	target, err := OpenReference(t.Context(), Local("latest"), reference)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(root, "backups/0"), target.String())
}

func openTestPrefix(t *testing.T, key string) Directory {
	directory, err := Open(t.Context(), "s3://"+s3test.Bucket+"/"+key)
	require.NoError(t, err)
	return directory
}

func generateContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func requireContent(t *testing.T, directory Directory, name string, expected []byte) {
	t.Helper()
	actual, err := ReadFile(t.Context(), directory, name)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "%s has %d bytes, expected %d", name, len(actual), len(expected))
}

func TestS3TransfersSurviveFaults(t *testing.T) {
	server, content := s3test.Start(t), generateContent(partStepBytes+12345)
	for name, fault := range map[string]s3test.Interceptor{
		"throttling": s3test.RefuseRequest(http.StatusServiceUnavailable, "SlowDown"), "cut request": s3test.CutRequest,
		"cut response": s3test.CutResponse, "corrupt upload": s3test.CorruptUpload,
		"no result": s3test.AbandonRequest, "no body": s3test.CutAfterHeader,
	} {
		t.Run(name, func(t *testing.T) {
			server.SetInterceptor(s3test.FailFirstAttempts(fault))
			directory := openTestPrefix(t, name+"/é+%41/")
			ctx, unlock, err := directory.Lock(t.Context())
			require.NoError(t, err)
			defer unlock()
			for fileName, expected := range map[string][]byte{"small": content[:100], "large": content} {
				require.NoError(t, WriteBytes(ctx, directory, fileName, expected))
				requireContent(t, directory, fileName, expected)
			}
			entries, err := directory.ListEntries(ctx)
			require.NoError(t, err)
			require.Len(t, entries, 2)
		})
	}
}

func TestS3UploadContinuesAfterFailedAppends(t *testing.T) {
	server, content, errInput := s3test.Start(t), generateContent(3*partStepBytes), errors.New("the input has failed")
	directory := openTestPrefix(t, "staged")
	newFailingReader := func() io.Reader {
		return io.MultiReader(bytes.NewReader(make([]byte, partStepBytes+1)), iotest.ErrReader(errInput))
	}
	require.ErrorIs(t, directory.WriteFile(t.Context(), "file", newFailingReader()), errInput)
	require.Zero(t, server.CountUploads(t, "staged/file"))
	fileSet, staged := beginFile(t, directory, "file")
	for _, byteCount := range []int64{0, 10, minPartBytes, 20, partStepBytes + 30, 40} {
		_, err := fileSet.AppendFile(t.Context(), staged, newFailingReader())
		require.ErrorIs(t, err, errInput)
		isStaged, err := fileSet.HasFile(t.Context(), staged)
		require.NoError(t, err)
		require.True(t, isStaged)
		staged, err = fileSet.AppendFile(t.Context(), staged, bytes.NewReader(content[staged.ByteCount:][:byteCount]))
		require.NoError(t, err)
	}
	_, err := directory.OpenFile(t.Context(), "file")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, publishFile(t, fileSet, staged))
	requireContent(t, directory, "file", content[:minPartBytes+partStepBytes+100])

	fileSet, staged = beginFile(t, directory, "file")
	require.NoError(t, fileSet.Discard(t.Context(), []Staged{staged}))
	isStaged, err := fileSet.HasFile(t.Context(), staged)
	require.NoError(t, err)
	require.False(t, isStaged)
	require.Error(t, publishFile(t, fileSet, staged))
}

func beginFile(t *testing.T, directory Directory, name string) (FileSet, Staged) {
	fileSet, err := directory.OpenFileSet(t.Context())
	require.NoError(t, err)
	t.Cleanup(fileSet.Close)
	staged, err := fileSet.BeginFile(t.Context(), name)
	require.NoError(t, err)
	return fileSet, staged
}

func publishFile(t *testing.T, fileSet FileSet, staged Staged) error {
	record, err := fileSet.BeginFile(t.Context(), "record")
	require.NoError(t, err)
	record, err = fileSet.AppendFile(t.Context(), record, strings.NewReader("record"))
	require.NoError(t, err)
	return fileSet.Publish(t.Context(), record, []Staged{staged}, []string{staged.Name})
}

func TestS3ServerWithoutConditionalWritesIsRefused(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "refused")
	for _, header := range []string{"If-None-Match", "If-Match"} {
		server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
			if request.Header.Get(header) == "" {
				forward.ServeHTTP(response, request)
				return
			}
			_, _ = io.Copy(io.Discard, request.Body)
			response.Header().Set("ETag", `"ignored"`)
		})
		_, _, err := directory.Lock(t.Context())
		require.ErrorContains(t, err, "ignores "+header)
		_, err = directory.OpenFileSet(t.Context())
		require.ErrorContains(t, err, "ignores "+header)
	}
	objects, _, err := ListObjects(t.Context(), directory.String())
	require.NoError(t, err)
	require.Empty(t, objects)
}

// Ceph's gateway compares If-Match with the entity tag without its quotes.
func TestS3ConditionsHaveNoQuotes(t *testing.T) {
	server := s3test.Start(t)
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method != http.MethodGet && strings.Contains(request.Header.Get("If-Match"), `"`) {
			s3test.RefuseRequest(http.StatusPreconditionFailed, "PreconditionFailed")(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	directory := openTestPrefix(t, "ceph")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	for _, content := range [][]byte{[]byte("first"), []byte("second"), generateContent(minPartBytes)} {
		require.NoError(t, WriteBytes(ctx, directory, "file", content))
	}
	require.NoError(t, directory.RemoveFile(ctx, "file"))
}

// NFS and FUSE forward the lock of a file to the server, and not that of a directory.
func TestLocalLockIsThatOfHiddenFile(t *testing.T) {
	directory := Local(filepath.Join(t.TempDir(), "locked"))
	_, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	defer unlock()
	file, err := os.Open(directory.getPath(lockFileName))
	require.NoError(t, err)
	defer file.Close()
	require.ErrorIs(t, fileio.LockFile(file), fileio.ErrLockHeld)
	entries, err := directory.ListEntries(t.Context())
	require.NoError(t, err)
	require.Empty(t, entries)
	require.NoError(t, directory.RemoveFile(t.Context(), ""))
	require.NoDirExists(t, directory.String())
}

func TestS3ReaderNeverMixesTwoVersions(t *testing.T) {
	s3test.Start(t)
	directory, content := openTestPrefix(t, ""), generateContent(3*blockBytes)
	require.NoError(t, WriteBytes(t.Context(), directory, "file", content))
	file, err := directory.OpenFile(t.Context(), "file")
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	buffer := make([]byte, 10)
	_, err = file.ReadAt(buffer, 2*blockBytes+5)
	require.NoError(t, err)
	require.Equal(t, content[2*blockBytes+5:][:10], buffer)
	require.NoError(t, WriteBytes(t.Context(), directory, "file", make([]byte, len(content))))
	_, err = file.ReadAt(buffer, blockBytes)
	require.ErrorIs(t, err, errObjectReplaced)
}

func TestS3LockExcludesOtherWritersUntilItExpires(t *testing.T) {
	s3test.Start(t)
	directory := openTestPrefix(t, "locked")
	ctx, unlock, err := directory.Lock(t.Context())
	require.NoError(t, err)
	_, _, err = directory.Lock(t.Context())
	require.ErrorIs(t, err, ErrLocked)

	require.NoError(t, WriteBytes(t.Context(), directory, lockObjectName, []byte("a process that was killed")))
	<-ctx.Done()
	require.ErrorIs(t, context.Cause(ctx), ErrLocked)
	unlock()
	requireContent(t, directory, lockObjectName, []byte("a process that was killed"))
	_, unlock, err = directory.Lock(t.Context())
	require.NoError(t, err)
	unlock()
	_, err = directory.OpenFile(t.Context(), lockObjectName)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestS3UploadOfSeveralAppendsSurvivesLostCompletion(t *testing.T) {
	server, content := s3test.Start(t), generateContent(minPartBytes+10)
	directory := openTestPrefix(t, "staged")
	require.NoError(t, WriteBytes(t.Context(), directory, "replacing", []byte("earlier")))
	server.SetInterceptor(s3test.FailFirstAttempts(s3test.CutResponse))
	for _, name := range []string{"new", "replacing"} {
		fileSet, staged := beginFile(t, directory, name)
		staged, err := fileSet.AppendFile(t.Context(), staged, bytes.NewReader(content[:minPartBytes]))
		require.NoError(t, err)
		staged, err = fileSet.AppendFile(t.Context(), staged, bytes.NewReader(content[minPartBytes:]))
		require.NoError(t, err)
		require.NoError(t, publishFile(t, fileSet, staged))
		requireContent(t, directory, name, content)
	}
}

func TestS3RemovesArchivedObject(t *testing.T) {
	server := s3test.Start(t)
	directory := openTestPrefix(t, "archive")
	require.NoError(t, WriteBytes(t.Context(), directory, "file", []byte("content")))
	server.SetInterceptor(func(response http.ResponseWriter, request *http.Request, forward http.Handler) {
		if request.Method == http.MethodGet && filepath.Base(request.URL.Path) == "file" {
			s3test.RefuseRequest(http.StatusForbidden, "InvalidObjectState")(response, request, forward)
		} else {
			forward.ServeHTTP(response, request)
		}
	})
	require.NoError(t, directory.RemoveFile(t.Context(), "file"))
	entries, err := directory.ListEntries(t.Context())
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestLocalDirectoryListsLinkThroughFile(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, "file"), nil, 0o666))
	require.NoError(t, os.Symlink("file/child", filepath.Join(root, "link")))
	entries, err := Local(root).ListEntries(t.Context())
	require.NoError(t, err)
	require.Len(t, entries, 2)
}

func TestKeysKeepTheirEmptySegments(t *testing.T) {
	keys := []string{"", "a/", "a/0/", "a//0/", "a//1/", "/a/", "a/./0/", "a/../0/", "b/0/"}
	for _, originKey := range keys {
		origin := &prefix{bucket: "bucket", key: originKey}
		require.Equal(t, originKey+"/", origin.GetSubdirectory("").(*prefix).key)
		for _, targetKey := range keys {
			target := &prefix{bucket: "bucket", key: targetKey}
			reference, err := FormatReference(origin, target)
			require.NoError(t, err)
			if reference != target.String() {
				require.Equal(t, targetKey, origin.joinReference(reference).key, "from %q by %q", originKey, reference)
			}
		}
	}
	// Release v0.4.0 wrote this reference.
	require.Equal(t, "a//0/", (&prefix{key: "a//1/"}).joinReference("../0").key)
}

func TestLocalDirectoryChangesNoFileOutside(t *testing.T) {
	parent := t.TempDir()
	outsidePath, directory := filepath.Join(parent, "outside"), Local(filepath.Join(parent, "directory"))
	require.NoError(t, errors.Join(os.WriteFile(outsidePath, []byte("original"), 0o666), os.MkdirAll(directory.getPath(StagingDirectoryName), 0o777)))
	for _, name := range []string{".file.tmp", StagingDirectoryName + "/new", StagingDirectoryName + "/continued"} {
		require.NoError(t, os.Symlink(outsidePath, directory.getPath(name)))
	}
	require.NoError(t, os.Symlink(parent, directory.getPath("link")))
	require.NoError(t, WriteBytes(t.Context(), directory, "file", []byte("written")))
	fileSet, staged := beginFile(t, directory, "new")
	_, err := fileSet.AppendFile(t.Context(), staged, bytes.NewReader([]byte("staged")))
	require.NoError(t, err)
	requireContent(t, Local(parent), "outside", []byte("original"))

	_, err = fileSet.AppendFile(t.Context(), Staged{Name: "continued", ByteCount: 1}, bytes.NewReader(nil))
	require.Error(t, err)
	for _, name := range []string{"../outside", "link/outside"} {
		require.Error(t, WriteBytes(t.Context(), directory, name, nil), name)
		require.Error(t, publishFile(t, fileSet, Staged{Name: name}), name)
		require.Error(t, directory.RemoveFile(t.Context(), name), name)
	}
	requireContent(t, Local(parent), "outside", []byte("original"))
}

func TestLocalStagedFileIsRecognizedByItsContent(t *testing.T) {
	directory := Local(t.TempDir())
	fileSet, staged := beginFile(t, directory, "file")
	var err error
	for _, content := range []string{"first ", "second"} {
		staged, err = fileSet.AppendFile(t.Context(), staged, bytes.NewReader([]byte(content)))
		require.NoError(t, err)
	}
	for _, content := range []string{"first", "first secomd", "first second", "first second and more"} {
		require.NoError(t, os.WriteFile(directory.getPath(StagingDirectoryName+"/file"), []byte(content), 0o666))
		isStaged, err := fileSet.HasFile(t.Context(), staged)
		require.NoError(t, err)
		require.Equal(t, bytes.HasPrefix([]byte(content), []byte("first second")), isStaged, content)
	}
	require.NoError(t, publishFile(t, fileSet, staged))
	requireContent(t, directory, "file", []byte("first second"))
}

func TestS3ListingKeepsSpecialCharactersOfKeys(t *testing.T) {
	server := s3test.Start(t)
	const name = "a\x01 b+c%41\r\u0436"
	directory := openTestPrefix(t, "a b+c%41")
	for _, key := range []string{name, name + "-directory/file"} {
		_, err := server.Client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(s3test.Bucket), Key: aws.String("a b+c%41/" + key)})
		require.NoError(t, err)
	}
	entries, err := directory.ListEntries(t.Context())
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, []string{name, name + "-directory"}, []string{entries[0].Name(), entries[1].Name()})
}

func TestKeysAreNotDecodedIfServerIgnoresEncoding(t *testing.T) {
	page := &s3.ListObjectsV2Output{Contents: []types.Object{{Key: aws.String("a+b%41")}}}
	require.NoError(t, decodeKeys(page))
	require.Equal(t, "a+b%41", *page.Contents[0].Key)
}
