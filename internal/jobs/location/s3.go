package location

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"
)

const (
	// defaultAttemptCount outlasts about 25 s of throttling.
	defaultAttemptCount          = 14
	minRetryDelay, maxRetryDelay = 25 * time.Millisecond, 5 * time.Second
	// readTimeout fails a silent connection. It includes the upload of one part.
	readTimeout   = 2 * time.Minute
	defaultRegion = "us-east-1"
)

// prefix is the Directory of the objects whose keys start with key, which is empty or ends in a slash.
type prefix struct {
	client      *s3.Client
	bucket, key string
}

// openPrefix takes the endpoint, the region and the credentials from the usual sources of the AWS SDK.
func openPrefix(ctx context.Context, url string) (*prefix, error) {
	bucket, key, err := parseURL(url)
	if err != nil {
		return nil, err
	}
	httpClient := awshttp.NewBuildableClient().WithReadTimeout(readTimeout)
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion(defaultRegion), config.WithHTTPClient(httpClient), config.WithLogger(logging.Nop{}))
	if err != nil {
		return nil, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		return nil, fmt.Errorf("found no S3 credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE: %w", err)
	}
	client := s3.NewFromConfig(settings, func(options *s3.Options) {
		// A server other than AWS seldom has a DNS name for each bucket.
		options.UsePathStyle, options.Retryer = options.BaseEndpoint != nil, newRetryer(cmp.Or(settings.RetryMaxAttempts, defaultAttemptCount))
		options.APIOptions = append(options.APIOptions, addResultCheck, addLeaseCheck)
		options.HTTPSignerV4 = expiringSigner{options.HTTPSignerV4}
	})
	return (&prefix{client: client, bucket: bucket}).withKey(key), nil
}

func newRetryer(attemptCount int) aws.Retryer {
	standard := retry.NewStandard(func(options *retry.StandardOptions) {
		// The default quota of retries would fail a long command after a burst of throttling.
		options.MaxAttempts, options.Backoff, options.RateLimiter = attemptCount, retry.BackoffDelayerFunc(getRetryDelay), ratelimit.None
		options.Retryables = append(options.Retryables, retry.IsErrorRetryableFunc(isCutResponse))
	})
	// These report a body that was cut or altered in transit.
	return retry.AddWithErrorCodes(standard, "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch")
}

func isCutResponse(err error) aws.Ternary {
	if _, isCut := errors.AsType[*smithy.DeserializationError](err); isCut || errors.Is(err, io.ErrUnexpectedEOF) {
		return aws.TrueTernary
	}
	return aws.UnknownTernary
}

// getRetryDelay starts below the SDK's second, which each broken connection would cost.
func getRetryDelay(attemptNumber int, _ error) (time.Duration, error) {
	delay := min(minRetryDelay<<min(attemptNumber, defaultAttemptCount), maxRetryDelay)
	return delay/2 + rand.N(delay/2), nil
}

func (p *prefix) withKey(key string) *prefix {
	if key = strings.TrimRight(key, "/"); key != "" {
		key += "/"
	}
	return &prefix{p.client, p.bucket, key}
}

func (p *prefix) String() string { return strings.TrimSuffix(p.getURL(""), "/") }

func (p *prefix) getURL(name string) string { return s3Scheme + p.bucket + "/" + p.key + name }

func (p *prefix) GetSubdirectory(name string) Directory {
	return &prefix{p.client, p.bucket, p.key + name + "/"}
}

// adviceByErrorCode says what to check after an error response.
var adviceByErrorCode = map[string]string{
	"InvalidAccessKeyId":           "; check the credentials in AWS_ACCESS_KEY_ID or AWS_PROFILE",
	"SignatureDoesNotMatch":        "; check the credentials in AWS_SECRET_ACCESS_KEY or AWS_PROFILE",
	"PermanentRedirect":            "; set AWS_REGION to the region of the bucket",
	"AuthorizationHeaderMalformed": "; set AWS_REGION to the region of the bucket",
}

// wrapError names the object, and omits the request IDs from an error response.
func (p *prefix) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if response, ok := errors.AsType[smithy.APIError](err); ok {
		switch code := response.ErrorCode(); code {
		case "NoSuchKey", "NoSuchUpload":
			err = fs.ErrNotExist
		case "AccessDenied":
			err = fmt.Errorf("%s: %s: %w", code, strings.TrimSuffix(response.ErrorMessage(), "."), fs.ErrPermission)
		case "QuotaExceeded", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull": // Ceph and MinIO.
			err = fmt.Errorf("%s: %s: %w", code, strings.TrimSuffix(response.ErrorMessage(), "."), syscall.ENOSPC)
		case "NoSuchBucket":
			err = fmt.Errorf("%s: the bucket %q does not exist", code, p.bucket)
		default:
			err = fmt.Errorf("%s: %s%s", code, strings.TrimSuffix(response.ErrorMessage(), "."), adviceByErrorCode[code])
		}
	}
	return &fs.PathError{Op: operation, Path: p.getURL(name), Err: err}
}

func hasErrorCode(err error, code string) bool {
	response, ok := errors.AsType[smithy.APIError](err)
	return ok && response.ErrorCode() == code
}

func isPreconditionFailure(err error) bool {
	response, ok := errors.AsType[*awshttp.ResponseError](err)
	return ok && (response.HTTPStatusCode() == http.StatusPreconditionFailed || response.HTTPStatusCode() == http.StatusConflict)
}

func (p *prefix) ListEntries(ctx context.Context) ([]fs.FileInfo, error) {
	entries, err := p.listObjects(ctx, aws.String("/"))
	return slices.DeleteFunc(entries, func(entry fs.FileInfo) bool {
		return strings.HasPrefix(entry.Name(), lockFileName)
	}), err
}

// listObjects is recursive if delimiter is nil.
func (p *prefix) listObjects(ctx context.Context, delimiter *string) (entries []fs.FileInfo, _ error) {
	// Without an encoding, a key with a control character makes the response invalid XML.
	pages := s3.NewListObjectsV2Paginator(p.client, &s3.ListObjectsV2Input{Bucket: &p.bucket, Prefix: &p.key, Delimiter: delimiter, EncodingType: types.EncodingTypeUrl})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err == nil {
			err = decodeKeys(page)
		}
		if err != nil {
			return nil, p.wrapError("list", "", err)
		}
		for _, common := range page.CommonPrefixes {
			entries = append(entries, objectInfo{name: strings.TrimSuffix(strings.TrimPrefix(aws.ToString(common.Prefix), p.key), "/"), mode: fs.ModeDir})
		}
		for _, object := range page.Contents {
			// Consoles create an empty object for each directory.
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") {
				entries = append(entries, newObjectInfo(strings.TrimPrefix(key, p.key), object.Size, object.LastModified, object.ETag))
			}
		}
	}
	slices.SortFunc(entries, func(first, second fs.FileInfo) int { return cmp.Compare(first.Name(), second.Name()) })
	return entries, nil
}

// decodeKeys decodes the keys and prefixes of page in place, unless the server has ignored the requested encoding.
func decodeKeys(page *s3.ListObjectsV2Output) error {
	if page.EncodingType != types.EncodingTypeUrl {
		return nil
	}
	var keys []*string
	for _, common := range page.CommonPrefixes {
		keys = append(keys, common.Prefix)
	}
	for _, object := range page.Contents {
		keys = append(keys, object.Key)
	}
	for _, key := range keys {
		if key == nil {
			continue
		}
		// S3 encodes a space as "+".
		decoded, err := url.QueryUnescape(*key)
		if err != nil {
			return fmt.Errorf("decode the key %q: %w", *key, err)
		}
		*key = decoded
	}
	return nil
}

// objectInfo is the fs.FileInfo of an object or a prefix.
type objectInfo struct {
	name, entityTag string
	byteCount       int64
	modifiedTime    time.Time
	mode            fs.FileMode
}

func newObjectInfo(name string, byteCount *int64, modifiedTime *time.Time, entityTag *string) objectInfo {
	// A listing has milliseconds, and a header has not.
	return objectInfo{name: name, entityTag: aws.ToString(entityTag), byteCount: aws.ToInt64(byteCount), modifiedTime: aws.ToTime(modifiedTime).Truncate(time.Second)}
}

func (i objectInfo) Name() string       { return i.name }
func (i objectInfo) Size() int64        { return i.byteCount }
func (i objectInfo) Mode() fs.FileMode  { return i.mode }
func (i objectInfo) ModTime() time.Time { return i.modifiedTime }
func (i objectInfo) IsDir() bool        { return i.mode.IsDir() }
func (i objectInfo) Sys() any           { return nil }

// GetEntityTag returns the identifier of an object's content, or "" for a local file.
func GetEntityTag(info fs.FileInfo) string {
	object, _ := info.(objectInfo)
	return strings.Trim(object.entityTag, `"`)
}
