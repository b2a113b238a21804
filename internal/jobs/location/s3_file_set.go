package location

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A request to S3 can take effect at any later time, whatever its sender does. A file set is safe
// against that without a lock or a clock:
//
//   - Every write to one of its names completes a multipart upload. A writer creates all its uploads, then
//     replaces the state object on the condition that it is unchanged, and then aborts all other uploads.
//     After that, no earlier writer can write.
//   - A deletion cannot be aborted, so an earlier file is overwritten by a placeholder instead.
//   - A file that the new set lacks must be deleted. A marker object exists from before the request until
//     its response, and no writer uses the name of a file that has one.

const (
	stateObjectName = ".cutwater-export-state"
	// markerDirectoryName, the name of a file and a nonce form the name of a marker, which is thus never reused.
	markerDirectoryName = ".cutwater-export-deletions"
)

// fileSetState is the content of stateObjectName.
type fileSetState struct {
	// Nonce gives each version its own entity tag.
	Nonce      string
	Generation string
}

type s3FileSet struct {
	*prefix
	// state is the last one that this writer has read or written, and version is its version.
	state   fileSetState
	version objectVersion
}

// OpenFileSet implements Directory.
func (p *prefix) OpenFileSet(ctx context.Context) (FileSet, error) {
	if err := p.checkConditionalWrites(ctx); err != nil {
		return nil, err
	}
	set := &s3FileSet{prefix: p}
	var err error
	set.state, set.version, err = set.readState(ctx)
	return set, err
}

func (s *s3FileSet) readState(ctx context.Context) (state fileSetState, _ objectVersion, _ error) {
	file, err := s.openObject(ctx, stateObjectName)
	if errors.Is(err, fs.ErrNotExist) {
		return state, objectVersion{}, nil
	} else if err != nil {
		return state, objectVersion{}, err
	}
	defer func() { _ = file.Close() }()
	if err := json.NewDecoder(file).Decode(&state); err != nil {
		return state, objectVersion{}, fmt.Errorf("read %s: %w", s.getURL(stateObjectName), err)
	}
	return state, objectVersion{entityTag: &file.download.info.entityTag}, nil
}

// replaceState fails with ErrLocked if another writer has replaced s.state.
func (s *s3FileSet) replaceState(ctx context.Context, generation string) error {
	state := fileSetState{rand.Text(), generation}
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	if _, err := s.putObject(ctx, stateObjectName, content, s.version); err != nil && !isPreconditionFailure(err) {
		return s.wrapError("write", stateObjectName, err)
	}
	// A repeated request fails its condition if the first has succeeded, so the content decides.
	stored, version, err := s.readState(ctx)
	if err != nil {
		return err
	} else if stored.Nonce != state.Nonce {
		return ErrLocked
	}
	s.state, s.version = state, version
	return nil
}

func (s *s3FileSet) GetGeneration() string { return s.state.Generation }

func (s *s3FileSet) Close() {}

func (s *s3FileSet) CheckCurrent(ctx context.Context) error {
	stored, _, err := s.readState(ctx)
	if err == nil && stored != s.state {
		return ErrLocked
	}
	return err
}

// checkNameIsUsable fails if a deletion of name may still take effect.
func (s *s3FileSet) checkNameIsUsable(ctx context.Context, name string) error {
	markers := s.withKey(s.key + markerDirectoryName + "/" + name)
	entries, err := markers.listObjects(ctx, nil)
	if len(entries) > 0 {
		return fmt.Errorf("an earlier deletion of %s got no response, and could still remove the new file; "+
			"use another prefix, or delete %s once no export runs and the server has recovered",
			s.getURL(name), markers.getURL(entries[0].Name()))
	}
	return err
}

func (s *s3FileSet) BeginFile(ctx context.Context, name string) (staged Staged, err error) {
	staged.Name = name
	// Of two uploads, AWS may keep the one that was created last, in whatever order they complete.
	if err = s.checkNameIsUsable(ctx, name); err == nil {
		staged.Placeholder, err = s.createUpload(ctx, name)
	}
	if err == nil {
		staged.Upload, err = s.createUpload(ctx, name)
	}
	return staged, err
}

func (s *s3FileSet) AppendFile(ctx context.Context, staged Staged, content io.Reader) (Staged, error) {
	staged, err := s.appendParts(ctx, staged, content)
	if errors.Is(err, fs.ErrNotExist) {
		err = s.newAbortedError(staged.Name)
	}
	return staged, err
}

func (s *s3FileSet) newAbortedError(name string) error {
	return fmt.Errorf("%w, or a lifecycle rule has aborted the upload of %s", ErrLocked, s.getURL(name))
}

// HasFile compares the parts, which another writer that continues the same upload may have replaced.
func (s *s3FileSet) HasFile(ctx context.Context, staged Staged) (bool, error) {
	input := &s3.ListPartsInput{Bucket: &s.bucket, Key: aws.String(s.key + staged.Name), UploadId: &staged.Upload.ID}
	equalCount := 0
	for pages := s3.NewListPartsPaginator(s.client, input); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err = s.wrapError("resume", staged.Name, err); errors.Is(err, fs.ErrNotExist) {
			// An interrupted publication may have completed the upload.
			version, err := s.getVersion(ctx, staged.Name)
			return err == nil && version.entityTag != nil && version.nonce == staged.Upload.Nonce, err
		} else if err != nil {
			return false, err
		}
		for _, part := range page.Parts {
			index, tag := int(aws.ToInt32(part.PartNumber))-1, strings.Trim(aws.ToString(part.ETag), `"`)
			if index >= 0 && index < len(staged.PartTags) && strings.Trim(staged.PartTags[index], `"`) == tag {
				equalCount++
			}
		}
	}
	return equalCount == len(staged.PartTags), nil
}

func (s *s3FileSet) WriteCheckpoint(ctx context.Context, content []byte) error {
	_, err := s.client.PutObject(ctx, s.newPutInput(CheckpointName, content), omitDefaultChecksum)
	return s.wrapError("write", CheckpointName, err)
}

func (s *s3FileSet) Publish(ctx context.Context, record Staged, files []Staged, names []string) error {
	// A file that cannot be completed must not cost the earlier set.
	for _, file := range files {
		if isStaged, err := s.HasFile(ctx, file); err != nil || !isStaged {
			return cmp.Or(err, s.newAbortedError(file.Name))
		}
	}
	if err := s.replaceState(ctx, s.state.Generation); err != nil {
		return err
	}
	ownUploads := []upload{record.Upload}
	for _, file := range files {
		if err := s.checkNameIsUsable(ctx, file.Name); err != nil {
			return err
		}
		ownUploads = append(ownUploads, file.Upload, file.Placeholder)
	}
	for _, name := range append([]string{record.Name}, names...) {
		// A writer that has been overtaken must not abort the uploads of its successor.
		if err := s.abortOtherUploads(ctx, name, ownUploads, s.CheckCurrent); err != nil {
			return err
		}
	}
	if err := s.publishFile(ctx, record); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.removeEarlierFile(ctx, name, files); err != nil {
			return err
		}
	}
	for _, file := range files {
		if err := s.publishFile(ctx, file); err != nil {
			return err
		}
	}
	return s.replaceState(ctx, rand.Text())
}

// removeEarlierFile hides the object with name if one of files replaces it, and otherwise deletes it.
func (s *s3FileSet) removeEarlierFile(ctx context.Context, name string, files []Staged) error {
	version, err := s.getVersion(ctx, name)
	index := slices.IndexFunc(files, func(file Staged) bool { return file.Name == name })
	if err != nil || version.entityTag == nil || (index >= 0 && version.nonce == files[index].Upload.Nonce) {
		return err
	} else if index >= 0 {
		return s.publishFile(ctx, Staged{Name: name, Upload: files[index].Placeholder, Tail: []byte(placeholderContent)})
	}
	// A signal must not leave the marker.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), readTimeout)
	defer cancel()
	markerName := markerDirectoryName + "/" + name + "/" + rand.Text()
	_, err = s.client.PutObject(ctx, s.newPutInput(markerName, nil), omitDefaultChecksum)
	isOutstanding := false
	// A later writer replaces the state after this check, and so finds the marker.
	if err = cmp.Or(s.wrapError("write", markerName, err), s.CheckCurrent(ctx)); err == nil {
		isOutstanding, err = s.deleteObject(ctx, name)
	}
	if isOutstanding {
		return err
	}
	_, markerErr := s.deleteObject(ctx, markerName)
	return cmp.Or(err, markerErr)
}

// deleteObject is unconditional. isOutstanding reports that one of its attempts may still take effect.
func (p *prefix) deleteObject(ctx context.Context, name string) (isOutstanding bool, _ error) {
	output, err := p.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name)})
	if err != nil {
		return true, p.wrapError("delete", name, err)
	}
	attempts, _ := retry.GetAttemptResults(output.ResultMetadata)
	// Only the server's own refusal shows that a failed attempt will have no effect.
	return slices.ContainsFunc(attempts.Results, func(attempt retry.AttemptResult) bool {
		return attempt.Err != nil && !hasErrorCode(attempt.Err, "SlowDown")
	}), nil
}

// publishFile succeeds if the object is that of staged, also after an earlier attempt or run has completed it.
func (s *s3FileSet) publishFile(ctx context.Context, staged Staged) error {
	cause := s.completeUpload(ctx, staged, nil)
	version, err := s.getVersion(ctx, staged.Name)
	if err != nil || version.nonce == staged.Upload.Nonce {
		return err
	}
	if err = s.wrapError("complete the upload of", staged.Name, cause); err == nil || errors.Is(err, fs.ErrNotExist) {
		return s.newAbortedError(staged.Name)
	}
	return err
}

func (s *s3FileSet) Discard(ctx context.Context, files []Staged) error {
	for _, file := range files {
		// What remains is left to the next publication, or to the lifecycle rules of the bucket.
		s.abortUpload(ctx, file.Name, file.Upload)
		s.abortUpload(ctx, file.Name, file.Placeholder)
	}
	_, err := s.deleteObject(ctx, CheckpointName)
	return err
}
