package location

import (
	"context"
	"errors"
	"io/fs"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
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

// getConditions returns the headers If-Match and If-None-Match.
func (v objectVersion) getConditions() (ifMatch, ifNoneMatch *string) {
	if v.entityTag == nil {
		return nil, aws.String("*")
	}
	return v.entityTag, nil
}

// getVersion sends GET, since an error response to HEAD has no cause.
func (p *prefix) getVersion(ctx context.Context, name string) (objectVersion, error) {
	output, err := p.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name)})
	if response, ok := errors.AsType[smithy.APIError](err); ok && response.ErrorCode() == "InvalidObjectState" {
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
func (p *prefix) replaceObject(ctx context.Context, operation, name, nonce string, write func(replaced objectVersion) error) (err error) {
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
		if err = p.wrapError(operation, name, cause); err == nil {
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
	input := &s3.DeleteObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name), IfMatch: version.entityTag}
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
