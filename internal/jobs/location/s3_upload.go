package location

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

// The SDK's transfer manager cannot continue an upload of another process, so this file sends the parts.

const (
	// minPartBytes is the limit of S3 for all parts but the last.
	minPartBytes = 5 << 20
	// Parts grow by partStepBytes after each partsPerStep, so that the limit of 10,000 holds 4 TB.
	partStepBytes, partsPerStep = 8 << 20, 100
	parallelPartCount           = 3
	nonceMetadataKey            = "cutwater-upload"
	// cleanupTimeout bounds a request that follows the end of its context.
	cleanupTimeout = 5 * time.Second
)

// computeDigest returns the Content-MD5 of an upload, which all S3 servers verify.
func computeDigest(content []byte) *string {
	digest := md5.Sum(content)
	return aws.String(base64.StdEncoding.EncodeToString(digest[:]))
}

// omitDefaultChecksum is the option of a request that has a Content-MD5.
func omitDefaultChecksum(options *s3.Options) {
	options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
}

func (p *prefix) newPutInput(name string, content []byte) *s3.PutObjectInput {
	return &s3.PutObjectInput{
		Bucket: &p.bucket, Key: aws.String(p.key + name), Body: bytes.NewReader(content), ContentMD5: computeDigest(content),
	}
}

// putObject writes an object on the condition that its version is replaced.
func (p *prefix) putObject(
	ctx context.Context, name string, content []byte, replaced objectVersion,
) (*s3.PutObjectOutput, error) {
	input := p.newPutInput(name, content)
	input.IfMatch, input.IfNoneMatch = replaced.getConditions()
	return p.client.PutObject(ctx, input, omitDefaultChecksum)
}

// upload is a multipart upload. Nonce identifies it in the metadata of the resulting object.
type upload struct{ ID, Nonce string }

func (p *prefix) WriteFile(ctx context.Context, name string, content io.Reader) error {
	staged, err := p.appendParts(ctx, Staged{Name: name}, content)
	if err == nil {
		err = p.replaceObject(ctx, name, staged.Upload.Nonce, func(replaced objectVersion) (err error) {
			if staged.Upload.ID != "" {
				return p.completeUpload(ctx, staged, &replaced)
			}
			_, err = p.putObject(ctx, name, staged.Tail, replaced)
			return err
		})
	}
	if err != nil {
		p.abortUpload(ctx, name, staged.Upload)
	}
	return err
}

// appendParts replaces all that follows staged by content. It creates an upload once one is needed.
func (p *prefix) appendParts(ctx context.Context, staged Staged, content io.Reader) (Staged, error) {
	content = io.MultiReader(bytes.NewReader(staged.Tail), io.TeeReader(content, checksumWriter{&staged.Checksum}))
	staged.ByteCount -= int64(len(staged.Tail))
	staged.PartTags, staged.Tail = slices.Clone(staged.PartTags), nil
	err := p.uploadParts(ctx, staged.Name, &staged, content)
	return staged, err
}

// uploadParts adds content to staged, which has no tail.
func (p *prefix) uploadParts(ctx context.Context, name string, staged *Staged, content io.Reader) (err error) {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(parallelPartCount)
	spareBuffers := make(chan *bytes.Buffer, parallelPartCount+1)
	var addedTags []*string
	for err == nil {
		part, partIndex := new(bytes.Buffer), len(staged.PartTags)+len(addedTags)
		if len(spareBuffers) > 0 {
			part = <-spareBuffers
			part.Reset()
		}
		_, err = part.ReadFrom(io.LimitReader(content, int64(partIndex/partsPerStep+1)*partStepBytes))
		if staged.ByteCount += int64(part.Len()); err != nil || part.Len() < minPartBytes {
			staged.Tail = part.Bytes()
			break
		}
		if staged.Upload.ID == "" {
			// This deletes the parts that killed processes have left.
			_ = p.abortOtherUploads(ctx, name, nil, waitUntilLocked)
			if staged.Upload, err = p.createUpload(ctx, name); err != nil {
				break
			}
		}
		tag := new(string)
		addedTags = append(addedTags, tag)
		uploads.Go(func() error {
			input := p.newPartInput(name, staged.Upload.ID, partIndex, part.Bytes())
			output, err := p.client.UploadPart(ctx, input, omitDefaultChecksum)
			if err == nil {
				*tag = aws.ToString(output.ETag)
				spareBuffers <- part
			}
			return p.wrapError("upload", name, err)
		})
		err = context.Cause(ctx)
	}
	err = cmp.Or(uploads.Wait(), err)
	staged.PartTags = append(staged.PartTags, aws.ToStringSlice(addedTags)...)
	return err
}

func (p *prefix) createUpload(ctx context.Context, name string) (upload, error) {
	nonce := rand.Text()
	output, err := p.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: &p.bucket, Key: aws.String(p.key + name), Metadata: map[string]string{nonceMetadataKey: nonce},
	})
	if err != nil {
		return upload{}, p.wrapError("upload", name, err)
	}
	return upload{aws.ToString(output.UploadId), nonce}, nil
}

// abortOtherUploads aborts every upload of name that is not one of kept, if confirm succeeds after its listing.
func (p *prefix) abortOtherUploads(
	ctx context.Context, name string, kept []upload, confirm func(context.Context) error,
) error {
	input := &s3.ListMultipartUploadsInput{Bucket: &p.bucket, Prefix: aws.String(p.key + name)}
	var err error
	for pages := s3.NewListMultipartUploadsPaginator(p.client, input); err == nil && pages.HasMorePages(); {
		page, pageErr := pages.NextPage(ctx)
		if err = p.wrapError("list the uploads of", name, pageErr); err != nil {
			break
		}
		for _, listed := range page.Uploads {
			uploadID := aws.ToString(listed.UploadId)
			isKept := slices.ContainsFunc(kept, func(own upload) bool { return own.ID == uploadID })
			if err == nil && aws.ToString(listed.Key) == p.key+name && !isKept {
				if err = confirm(ctx); err == nil {
					err = p.sendAbort(ctx, name, uploadID)
				}
			}
		}
	}
	if IsPermissionError(err) {
		return fmt.Errorf("%w; grant s3:ListBucketMultipartUploads and s3:AbortMultipartUpload", err)
	}
	return err
}

func (p *prefix) sendAbort(ctx context.Context, name, uploadID string) error {
	input := &s3.AbortMultipartUploadInput{Bucket: &p.bucket, Key: aws.String(p.key + name), UploadId: &uploadID}
	_, err := p.client.AbortMultipartUpload(ctx, input)
	if err = p.wrapError("abort the upload of", name, err); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// abortUpload ignores a failure, and an upload that was not created.
func (p *prefix) abortUpload(ctx context.Context, name string, aborted upload) {
	if aborted.ID != "" {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		_ = p.sendAbort(ctx, name, aborted.ID)
	}
}

// completeUpload sends the tail of staged, and makes its object appear. Unless replaced is nil, that is
// conditional on the object's version.
func (p *prefix) completeUpload(ctx context.Context, staged Staged, replaced *objectVersion) error {
	tags := aws.StringSlice(staged.PartTags)
	if len(staged.Tail) > 0 || len(tags) == 0 {
		input := p.newPartInput(staged.Name, staged.Upload.ID, len(tags), staged.Tail)
		output, err := p.client.UploadPart(ctx, input, omitDefaultChecksum)
		if err != nil {
			return err
		}
		tags = append(tags, output.ETag)
	}
	parts := make([]types.CompletedPart, len(tags))
	for index, tag := range tags {
		parts[index] = types.CompletedPart{PartNumber: aws.Int32(int32(index + 1)), ETag: tag}
	}
	input := &s3.CompleteMultipartUploadInput{
		Bucket: &p.bucket, Key: aws.String(p.key + staged.Name), UploadId: &staged.Upload.ID,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	}
	if replaced != nil {
		input.IfMatch, input.IfNoneMatch = replaced.getConditions()
	}
	_, err := p.client.CompleteMultipartUpload(ctx, input)
	return err
}

func (p *prefix) newPartInput(name, uploadID string, partIndex int, content []byte) *s3.UploadPartInput {
	return &s3.UploadPartInput{
		Bucket: &p.bucket, Key: aws.String(p.key + name), UploadId: &uploadID, PartNumber: aws.Int32(int32(partIndex + 1)),
		Body: bytes.NewReader(content), ContentMD5: computeDigest(content),
	}
}
