package location

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// An object is read in blocks, of which the last ones are kept: the readers of crawl files read
	// each compressed member twice.
	blockBytes, maxCachedBlocks = 256 << 10, 16
	// maxOpenResponses lets both reads of a larger member proceed without new requests.
	maxOpenResponses = 2
)

var errObjectReplaced = errors.New("the object was replaced while it was read")

// Object is a result of ListObjects.
type Object struct {
	URL string
	// Info has the name below the listed prefix.
	Info   fs.FileInfo
	parent *prefix
}

// Open returns the present content of the object.
func (o Object) Open(ctx context.Context) (File, error) { return o.parent.OpenFile(ctx, o.Info.Name()) }

// ListObjects returns the object at url, or else all objects under that prefix, by key.
func ListObjects(ctx context.Context, url string) (objects []Object, isPrefix bool, err error) {
	p, err := openPrefix(ctx, url)
	if err != nil {
		return nil, false, err
	}
	if p.key != "" && !strings.HasSuffix(url, "/") {
		parentKey, name := path.Split(strings.TrimSuffix(p.key, "/"))
		parent := &prefix{p.client, p.bucket, parentKey}
		// An error response to HEAD has no cause. That to the listing does.
		if head, err := p.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &p.bucket, Key: aws.String(parentKey + name)}); err == nil {
			return []Object{{parent.getURL(name), newObjectInfo(name, head.ContentLength, head.LastModified, head.ETag), parent}}, false, nil
		} else if p.client.Options().Retryer.IsErrorRetryable(err) {
			return nil, false, parent.wrapError("open", name, err)
		}
	}
	entries, err := p.listObjects(ctx, nil)
	for _, entry := range entries {
		objects = append(objects, Object{p.getURL(entry.Name()), entry, p})
	}
	return objects, true, err
}

// objectFile reads one version of an object, and continues a broken response at its offset.
type objectFile struct {
	*io.SectionReader
	download *download
}

func (f objectFile) Stat() (fs.FileInfo, error) { return f.download.info, nil }

func (f objectFile) Close() error {
	f.download.cancel()
	return nil
}

type download struct {
	// ctx ends all responses.
	ctx    context.Context
	cancel context.CancelFunc
	parent *prefix
	info   objectInfo

	mutex sync.Mutex
	// Both have the least recently added element first.
	blocks    []block
	responses []openResponse
}

type block struct {
	offset  int64
	content []byte
}

type openResponse struct {
	offset int64
	body   io.ReadCloser
}

func (p *prefix) OpenFile(ctx context.Context, name string) (File, error) {
	return p.openObject(ctx, name)
}

func (p *prefix) openObject(ctx context.Context, name string) (objectFile, error) {
	ctx, cancel := context.WithCancel(ctx)
	output, err := p.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &p.bucket, Key: aws.String(p.key + name)})
	if err == nil && output.ContentLength == nil {
		err = errors.New("the response has no Content-Length")
	}
	if err != nil {
		cancel()
		return objectFile{}, p.wrapError("open", name, err)
	}
	d := &download{ctx: ctx, cancel: cancel, parent: p, info: newObjectInfo(name, output.ContentLength, output.LastModified, output.ETag), responses: []openResponse{{0, output.Body}}}
	return objectFile{io.NewSectionReader(d, 0, d.info.byteCount), d}, nil
}

// ReadAt requires a range within the object.
func (d *download) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for byteCount < len(buffer) {
		position := offset + int64(byteCount)
		content, err := d.getBlock(position - position%blockBytes)
		if err != nil {
			return byteCount, d.parent.wrapError("read", d.info.name, err)
		}
		byteCount += copy(buffer[byteCount:], content[position%blockBytes:])
	}
	return byteCount, nil
}

func (d *download) getBlock(offset int64) ([]byte, error) {
	if index := slices.IndexFunc(d.blocks, func(cached block) bool { return cached.offset == offset }); index >= 0 {
		return d.blocks[index].content, nil
	}
	var content []byte
	if len(d.blocks) == maxCachedBlocks {
		content, d.blocks = d.blocks[0].content, d.blocks[1:]
	}
	byteCount := int(min(blockBytes, d.info.byteCount-offset))
	content = slices.Grow(content[:0], byteCount)[:byteCount]
	if err := d.fillBuffer(content, offset); err != nil {
		return nil, err
	}
	d.blocks = append(d.blocks, block{offset, content})
	return content, nil
}

// fillBuffer fails once defaultAttemptCount responses in a row have ended without a byte.
func (d *download) fillBuffer(buffer []byte, offset int64) error {
	for failureCount := 0; ; failureCount++ {
		body, err := d.takeResponse(offset)
		if err != nil {
			return err
		}
		byteCount, err := io.ReadFull(body, buffer)
		if buffer, offset = buffer[byteCount:], offset+int64(byteCount); err == nil {
			d.responses = append(d.responses, openResponse{offset, body})
			return nil
		}
		if _ = body.Close(); byteCount > 0 {
			failureCount = 0
		} else if failureCount >= defaultAttemptCount {
			// The cause is not wrapped, since io.EOF would stand for the end of the file.
			return errors.New("the responses keep ending early: " + err.Error())
		}
	}
}

// takeResponse returns the content from offset on.
func (d *download) takeResponse(offset int64) (io.ReadCloser, error) {
	if index := slices.IndexFunc(d.responses, func(response openResponse) bool { return response.offset == offset }); index >= 0 {
		body := d.responses[index].body
		d.responses = slices.Delete(d.responses, index, index+1)
		return body, nil
	}
	if len(d.responses) == maxOpenResponses {
		_, d.responses = d.responses[0].body.Close(), d.responses[1:]
	}
	output, err := d.parent.client.GetObject(d.ctx, &s3.GetObjectInput{
		Bucket: &d.parent.bucket, Key: aws.String(d.parent.key + d.info.name), IfMatch: &d.info.entityTag, Range: aws.String("bytes=" + strconv.FormatInt(offset, 10) + "-"),
	})
	if isPreconditionFailure(err) {
		return nil, errObjectReplaced
	} else if err != nil {
		return nil, err
	} else if offset > 0 && output.ContentRange == nil {
		return nil, errors.Join(errors.New("the server has ignored the Range header"), output.Body.Close())
	}
	return output.Body, nil
}
