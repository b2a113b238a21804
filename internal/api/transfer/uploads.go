package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// headerUploadLength is the length of the whole body. Unlike Content-Length, no proxy rewrites it.
	headerUploadLength = "Cutwater-Upload-Length"
	// headerUploadPart marks a request that has one part of a body. Its value has a random
	// ID, the offset of the part, and the CRC-32C of the whole body.
	headerUploadPart = "Cutwater-Upload-Part"
	uploadPartFormat = "%s %d %x"
	// senderSeparator may end a prefix of the ID, the sender ID. A sender has one upload at a
	// time, so its next one replaces one that it has abandoned.
	senderSeparator = "."

	// statusPartStored asks for the next part.
	statusPartStored = http.StatusAccepted
	// statusPartMisdirected comes from a server that lacks the earlier parts.
	statusPartMisdirected = http.StatusRequestedRangeNotSatisfiable
)

// The errors of Uploads.AssembleBody.
var (
	// ErrInvalidUpload reports headers that no Transport sends.
	ErrInvalidUpload = errors.New("invalid upload")
	// ErrDamagedUpload reports a body that differs from the one sent. The client should repeat it.
	ErrDamagedUpload = errors.New("request body was truncated or altered in transit")
	// ErrUploadsFull reports that other uploads occupy the capacity.
	ErrUploadsFull = errors.New("too many request bodies are arriving in parts")
)

// Uploads holds the request bodies that arrive in parts. It discards one that gets no
// part for silenceTimeout. It is safe for concurrent use.
type Uploads struct {
	capacityBytes int64

	mutex sync.Mutex
	// reservedBytes is the final length of all uploads, so that each can complete.
	reservedBytes int64
	uploadByID    map[string]*upload
}

type upload struct {
	// content has the final length as its capacity.
	content     []byte
	expiryTimer *time.Timer
}

// uploadPart is one request of an upload.
type uploadPart struct {
	uploadID             string
	offset, uploadLength int64
	uploadChecksum       uint32
	content              []byte
}

// NewUploads returns an Uploads that holds at most capacityBytes.
func NewUploads(capacityBytes int64) *Uploads {
	return &Uploads{capacityBytes: capacityBytes, uploadByID: map[string]*upload{}}
}

// AssembleBody reports whether request, which it may modify, now has a whole body. If
// not, and err is nil, it has answered the request. It reads a part from body, which
// wraps request.Body with the caller's timeouts.
func (u *Uploads) AssembleBody(writer http.ResponseWriter, request *http.Request, body io.Reader) (isComplete bool, err error) {
	lengthText, partText := request.Header.Get(headerUploadLength), request.Header.Get(headerUploadPart)
	if lengthText == "" && partText == "" {
		return true, nil
	}
	var part uploadPart
	if part.uploadLength, err = strconv.ParseInt(lengthText, 10, 64); err != nil {
		return false, fmt.Errorf("%w: header %s is %.100q, expected a number", ErrInvalidUpload, headerUploadLength, lengthText)
	}
	if partText == "" {
		if request.ContentLength >= 0 && request.ContentLength != part.uploadLength {
			return false, fmt.Errorf("%w: it has %d bytes, expected %d", ErrDamagedUpload, request.ContentLength, part.uploadLength)
		}
		return true, nil
	}
	_, err = fmt.Sscanf(partText, uploadPartFormat, &part.uploadID, &part.offset, &part.uploadChecksum)
	if err != nil || part.offset < 0 || part.offset >= part.uploadLength || part.uploadLength < minPartBytes/2 || part.uploadLength > u.capacityBytes {
		return false, fmt.Errorf("%w: header %s is %.100q for a body of %d bytes, expected an offset in a body of %d to %d bytes",
			ErrInvalidUpload, headerUploadPart, partText, part.uploadLength, minPartBytes/2, u.capacityBytes)
	}
	if part.content, err = io.ReadAll(io.LimitReader(body, MaxPartBytes+1)); err != nil {
		return false, fmt.Errorf("%w: %w", ErrDamagedUpload, err)
	}
	if len(part.content) == 0 {
		return false, fmt.Errorf("%w: the part at offset %d is empty", ErrInvalidUpload, part.offset)
	}
	content, statusCode, err := u.addPart(part)
	switch {
	case err != nil:
		return false, err
	case content == nil:
		writer.Header().Set("Content-Length", "0")
		writer.WriteHeader(statusCode)
		return false, nil
	}
	if checksum := crc32.Checksum(content, castagnoliTable); checksum != part.uploadChecksum {
		return false, fmt.Errorf("%w: it has checksum %08x, expected %08x", ErrDamagedUpload, checksum, part.uploadChecksum)
	}
	request.Body, request.ContentLength = AssembledBody{bytes.NewReader(content)}, part.uploadLength
	return true, nil
}

// AssembledBody is a request body that is in memory, and so needs no read deadline.
type AssembledBody struct{ *bytes.Reader }

// Close implements io.Closer.
func (AssembledBody) Close() error { return nil }

// addPart returns the whole body if part completes it, and otherwise the status of the response.
func (u *Uploads) addPart(part uploadPart) (content []byte, statusCode int, err error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	pending := u.uploadByID[part.uploadID]
	if pending == nil && part.offset == 0 {
		u.removeAbandonedUpload(part.uploadID)
		if pending, err = u.addUpload(part.uploadID, part.uploadLength); err != nil {
			return nil, 0, err
		}
	}
	switch {
	case pending == nil:
		return nil, statusPartMisdirected, nil
	case part.offset > int64(len(pending.content)) || part.offset+int64(len(part.content)) > int64(cap(pending.content)):
		u.removeUpload(part.uploadID, pending)
		return nil, 0, fmt.Errorf("%w: a part has %d bytes at offset %d, after %d of %d bytes", ErrDamagedUpload, len(part.content), part.offset, len(pending.content), cap(pending.content))
	}
	if pending.content = append(pending.content[:part.offset], part.content...); len(pending.content) < cap(pending.content) {
		pending.expiryTimer.Reset(silenceTimeout)
		return nil, statusPartStored, nil
	}
	u.removeUpload(part.uploadID, pending)
	return pending.content, 0, nil
}

// removeAbandonedUpload removes the upload that has the sender ID of nextUploadID. It requires u.mutex.
func (u *Uploads) removeAbandonedUpload(nextUploadID string) {
	senderID, _, hasSenderID := strings.Cut(nextUploadID, senderSeparator)
	if !hasSenderID {
		return
	}
	for uploadID, pending := range u.uploadByID {
		if strings.HasPrefix(uploadID, senderID+senderSeparator) {
			u.removeUpload(uploadID, pending)
		}
	}
}

// addUpload requires u.mutex.
func (u *Uploads) addUpload(uploadID string, length int64) (*upload, error) {
	if u.reservedBytes+length > u.capacityBytes {
		return nil, fmt.Errorf("%w: they have %d bytes, and the limit is %d", ErrUploadsFull, u.reservedBytes+length, u.capacityBytes)
	}
	added := &upload{content: make([]byte, 0, length)}
	added.expiryTimer = time.AfterFunc(silenceTimeout, func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.removeUpload(uploadID, added)
	})
	u.uploadByID[uploadID], u.reservedBytes = added, u.reservedBytes+length
	return added, nil
}

// removeUpload requires u.mutex. It is idempotent.
func (u *Uploads) removeUpload(uploadID string, removed *upload) {
	if u.uploadByID[uploadID] == removed {
		removed.expiryTimer.Stop()
		delete(u.uploadByID, uploadID)
		u.reservedBytes -= int64(cap(removed.content))
	}
}
