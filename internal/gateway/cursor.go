package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/gateway/api"
)

// A cursor is, in base64url: a checksum, the snapshot, the ID of its index, and the last position returned.
// The checksum also covers the view and the subject, a URL or a range, so that a cursor
// that is cut or belongs to another list is refused instead of skipping items.
const (
	cursorChecksumBytes = 4
	cursorHeaderBytes   = cursorChecksumBytes + 8 + 8
)

func encodeCursor(view, subject string, snapshot api.Snapshot, after string) string {
	content := make([]byte, cursorChecksumBytes, cursorHeaderBytes+len(after))
	content = binary.BigEndian.AppendUint64(content, uint64(snapshot.Timestamp))
	content = append(binary.BigEndian.AppendUint64(content, uint64(snapshot.IndexID)), after...)
	binary.BigEndian.PutUint32(content, computeCursorChecksum(view, subject, content))
	return base64.RawURLEncoding.EncodeToString(content)
}

func decodeCursor(cursor, view, subject string) (options api.ReadOptions, after string, err error) {
	content, err := base64.RawURLEncoding.DecodeString(cursor)
	if err != nil || len(content) <= cursorHeaderBytes ||
		binary.BigEndian.Uint32(content) != computeCursorChecksum(view, subject, content) {
		return options, "", newInvalidRequestError("parameter cursor is not a next_cursor of the %s of %s", view, subject)
	}
	options.Exact = client.Timestamp(binary.BigEndian.Uint64(content[cursorChecksumBytes:]))
	options.IndexID = client.Timestamp(binary.BigEndian.Uint64(content[cursorChecksumBytes+8:]))
	return options, string(content[cursorHeaderBytes:]), nil
}

func computeCursorChecksum(view, subject string, content []byte) uint32 {
	return crc32.ChecksumIEEE(append([]byte(view+" "+subject+" "), content[cursorChecksumBytes:]...))
}
