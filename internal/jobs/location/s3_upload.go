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
	return &s3.PutObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name), Body: bytes.NewReader(content), ContentMD5: computeDigest(content)}
}

func (p *prefix) WriteFile(ctx context.Context, name string, content io.Reader) error {
	staged, err := p.AppendStaged(ctx, name, Staged{}, content)
	if err != nil {
		return err
	}
	if staged.UploadID == "" {
		return p.replaceObject(ctx, "upload", name, "", func(replaced objectVersion) error {
			input := p.newPutInput(name, staged.Tail)
			input.IfMatch, input.IfNoneMatch = replaced.getConditions()
			_, err := p.client.PutObject(ctx, input, omitDefaultChecksum)
			return err
		})
	}
	if err = p.PublishStaged(ctx, name, staged); err != nil {
		p.abortUpload(ctx, name, staged.UploadID)
	}
	return err
}

func (p *prefix) AppendStaged(ctx context.Context, name string, staged Staged, content io.Reader) (Staged, error) {
	result := Staged{ByteCount: staged.ByteCount - int64(len(staged.Tail)), UploadID: staged.UploadID, PartTags: slices.Clone(staged.PartTags), Nonce: staged.Nonce, Checksum: staged.Checksum}
	err := p.uploadParts(ctx, name, &result, io.MultiReader(bytes.NewReader(staged.Tail), io.TeeReader(content, checksumWriter{&result.Checksum})))
	if err != nil && result.UploadID != staged.UploadID {
		p.abortUpload(ctx, name, result.UploadID)
	}
	return result, err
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
		if staged.UploadID == "" {
			staged.Nonce = rand.Text()
			if staged.UploadID, err = p.createUpload(ctx, name, staged.Nonce); err != nil {
				break
			}
		}
		tag := new(string)
		addedTags = append(addedTags, tag)
		uploads.Go(func() error {
			output, err := p.client.UploadPart(ctx, p.newPartInput(name, staged.UploadID, partIndex, part.Bytes()), omitDefaultChecksum)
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

func (p *prefix) createUpload(ctx context.Context, name, nonce string) (uploadID string, _ error) {
	_ = p.AbortStaged(ctx, name) // This deletes the parts that killed processes have left.
	output, err := p.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &p.bucket, Key: aws.String(p.key + name), Metadata: map[string]string{nonceMetadataKey: nonce}})
	if err != nil {
		return "", p.wrapError("upload", name, err)
	}
	return aws.ToString(output.UploadId), nil
}

func (p *prefix) AbortStaged(ctx context.Context, name string) error {
	output, err := p.client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: &p.bucket, Prefix: aws.String(p.key + name)})
	if err = p.wrapError("list the uploads of", name, err); err == nil {
		for _, upload := range output.Uploads {
			if aws.ToString(upload.Key) == p.key+name {
				err = cmp.Or(err, p.sendAbort(ctx, name, aws.ToString(upload.UploadId)))
			}
		}
	}
	if IsPermissionError(err) {
		return fmt.Errorf("%w; grant s3:ListBucketMultipartUploads and s3:AbortMultipartUpload", err)
	}
	return err
}

func (p *prefix) sendAbort(ctx context.Context, name, uploadID string) error {
	_, err := p.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &p.bucket, Key: aws.String(p.key + name), UploadId: &uploadID})
	if err = p.wrapError("abort the upload of", name, err); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (p *prefix) abortUpload(ctx context.Context, name, uploadID string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_ = p.sendAbort(ctx, name, uploadID)
}

func (p *prefix) HasStaged(ctx context.Context, name string, staged Staged) (bool, error) {
	if staged.UploadID == "" {
		return staged.ByteCount == int64(len(staged.Tail)), nil
	}
	_, err := p.client.ListParts(ctx, &s3.ListPartsInput{Bucket: &p.bucket, Key: aws.String(p.key + name), UploadId: &staged.UploadID, MaxParts: aws.Int32(1)})
	if err = p.wrapError("resume", name, err); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// PublishStaged also sends a small file as a multipart upload, since a later writer can abort that,
// but cannot stop a PUT that is in transit.
func (p *prefix) PublishStaged(ctx context.Context, name string, staged Staged) (err error) {
	if staged.UploadID == "" {
		staged.Nonce = rand.Text()
		if staged.UploadID, err = p.createUpload(ctx, name, staged.Nonce); err != nil {
			return err
		}
	}
	key, tags := aws.String(p.key+name), aws.StringSlice(staged.PartTags)
	if len(staged.Tail) > 0 || len(tags) == 0 {
		output, err := p.client.UploadPart(ctx, p.newPartInput(name, staged.UploadID, len(tags), staged.Tail), omitDefaultChecksum)
		if err != nil {
			return p.wrapError("upload", name, err)
		}
		tags = append(tags, output.ETag)
	}
	upload := &types.CompletedMultipartUpload{}
	for index, tag := range tags {
		upload.Parts = append(upload.Parts, types.CompletedPart{PartNumber: aws.Int32(int32(index + 1)), ETag: tag})
	}
	return p.replaceObject(ctx, "complete the upload of", name, staged.Nonce, func(replaced objectVersion) error {
		input := &s3.CompleteMultipartUploadInput{Bucket: &p.bucket, Key: key, UploadId: &staged.UploadID, MultipartUpload: upload}
		input.IfMatch, input.IfNoneMatch = replaced.getConditions()
		_, err := p.client.CompleteMultipartUpload(ctx, input)
		return err
	})
}

func (p *prefix) newPartInput(name, uploadID string, partIndex int, content []byte) *s3.UploadPartInput {
	return &s3.UploadPartInput{
		Bucket: &p.bucket, Key: aws.String(p.key + name), UploadId: &uploadID, PartNumber: aws.Int32(int32(partIndex + 1)),
		Body: bytes.NewReader(content), ContentMD5: computeDigest(content),
	}
}

func (p *prefix) DiscardStaged(ctx context.Context, names []string) error {
	for _, name := range names {
		_ = p.AbortStaged(ctx, name) // What remains is left to the lifecycle rules of the bucket.
	}
	staging := p.withKey(p.key + StagingDirectoryName)
	entries, err := staging.listObjects(ctx, nil)
	for _, entry := range entries {
		err = cmp.Or(err, staging.RemoveFile(ctx, entry.Name()))
	}
	return err
}
