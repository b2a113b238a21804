package location

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A request can be delayed past the end of its lock. So each one that replaces or deletes an object
// is conditional on the version that preceded it, and has no effect on that of a later writer.

// objectVersion is zero for an absent object.
type objectVersion struct {
	entityTag *string
	nonce     string
}

func newObjectVersion(entityTag *string, objectMetadata map[string]string) objectVersion {
	return objectVersion{aws.String(aws.ToString(entityTag)), objectMetadata[nonceMetadataKey]}
}

// getConditions returns the headers If-Match and If-None-Match. The tag has no quotes: AWS, MinIO and
// SeaweedFS accept both forms, and Ceph only this one.
func (v objectVersion) getConditions() (ifMatch, ifNoneMatch *string) {
	if v.entityTag == nil {
		return nil, aws.String("*")
	}
	return aws.String(strings.Trim(*v.entityTag, `"`)), nil
}

// checkConditionalWrites fails if the server ignores a condition, on which all safety against other writers
// depends. It writes and deletes an object with a new name.
func (p *prefix) checkConditionalWrites(ctx context.Context) error {
	name := lockFileName + "-check-" + rand.Text()
	output, err := p.client.PutObject(ctx, p.newPutInput(name, []byte(name)), omitDefaultChecksum)
	if err != nil {
		return p.wrapError("write", name, err)
	}
	defer func() { _, _ = p.deleteObject(ctx, name) }()
	for _, check := range []struct {
		fault     string
		replaced  objectVersion
		isCurrent bool
	}{
		{"ignores If-None-Match", objectVersion{}, false},
		{"ignores If-Match", objectVersion{entityTag: aws.String(strings.Repeat("0", 32))}, false},
		{"refuses a correct If-Match", objectVersion{entityTag: output.ETag}, true},
	} {
		if _, err := p.putObject(ctx, name, []byte(name), check.replaced); err != nil && !isPreconditionFailure(err) {
			return p.wrapError("write", name, err)
		} else if (err == nil) != check.isCurrent {
			return fmt.Errorf("the S3 server of %s %s; use one that supports conditional writes", p, check.fault)
		}
	}
	return nil
}

// getVersion sends GET, since an error response to HEAD has no cause.
func (p *prefix) getVersion(ctx context.Context, name string) (objectVersion, error) {
	output, err := p.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name)})
	if hasErrorCode(err, "InvalidObjectState") {
		return p.getArchivedVersion(ctx, name)
	} else if err = p.wrapError("open", name, err); errors.Is(err, fs.ErrNotExist) {
		return objectVersion{}, nil
	} else if err != nil {
		return objectVersion{}, err
	}
	_ = output.Body.Close()
	return newObjectVersion(output.ETag, output.Metadata), nil
}

// getArchivedVersion is getVersion for an object in a storage class that refuses GET.
func (p *prefix) getArchivedVersion(ctx context.Context, name string) (objectVersion, error) {
	output, err := p.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name)})
	if err != nil {
		return objectVersion{}, p.wrapError("open", name, err)
	}
	return newObjectVersion(output.ETag, output.Metadata), nil
}

// replaceObject repeats write until the version that it gets is current. nonce, unless it is
// empty, is that of the new object. It succeeds only if the lock of ctx has outlasted the write.
func (p *prefix) replaceObject(ctx context.Context, name, nonce string, write func(objectVersion) error) (err error) {
	if err := waitForDeletions(ctx); err != nil {
		return err
	}
	for range defaultAttemptCount {
		version, readErr := p.getVersion(ctx, name)
		if readErr != nil {
			return readErr
		} else if nonce != "" && version.nonce == nonce {
			return waitUntilLocked(ctx) // The response to an earlier attempt was lost.
		}
		cause := write(version)
		if err = p.wrapError("upload", name, cause); err == nil {
			return waitUntilLocked(ctx)
		} else if !isPreconditionFailure(cause) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return err
}

func (p *prefix) RemoveFile(ctx context.Context, name string) error {
	for attemptNumber := 1; ; attemptNumber++ {
		version, err := p.getVersion(ctx, name)
		if err != nil || version.entityTag == nil {
			return err
		}
		if isRetryable, err := p.removeVersion(ctx, name, version); !isRetryable || attemptNumber == defaultAttemptCount {
			return err
		}
	}
}

// removeVersion reports isRetryable if a request with a new result of getVersion can succeed.
func (p *prefix) removeVersion(ctx context.Context, name string, version objectVersion) (isRetryable bool, _ error) {
	input := &s3.DeleteObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name)}
	input.IfMatch, _ = version.getConditions()
	isExpired, err := p.sendDeletion(ctx, input)
	if response, ok := errors.AsType[*awshttp.ResponseError](err); ok && response.HTTPStatusCode() == http.StatusNotImplemented {
		// Some servers have conditional writes, and no conditional deletions.
		input.IfMatch = nil
		isExpired, err = p.sendDeletion(ctx, input)
	}
	if wrapped := p.wrapError("delete", name, err); !errors.Is(wrapped, fs.ErrNotExist) {
		return isExpired || isPreconditionFailure(err), wrapped
	}
	return false, nil
}
