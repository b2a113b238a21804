package gateway

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/internal/api"
)

// A cursor is, in base64url: a checksum, the token of the snapshot, a space, and the last position
// returned. The checksum also covers the view and the subject, a URL or a range, so that a cursor
// that is cut or belongs to another list is refused instead of skipping items.
const cursorChecksumBytes = 4

func encodeCursor(view, subject string, snapshot api.Snapshot, after string) string {
	content := append(make([]byte, cursorChecksumBytes), snapshot.Token.String()+" "+after...)
	binary.BigEndian.PutUint32(content, computeCursorChecksum(view, subject, content))
	return base64.RawURLEncoding.EncodeToString(content)
}

func decodeCursor(cursor, view, subject string) (snapshot client.Token, after string, err error) {
	content, err := base64.RawURLEncoding.DecodeString(cursor)
	if err == nil && len(content) > cursorChecksumBytes && binary.BigEndian.Uint32(content) == computeCursorChecksum(view, subject, content) {
		tokenText, after, _ := strings.Cut(string(content[cursorChecksumBytes:]), " ")
		if snapshot, err := client.ParseToken(tokenText); err == nil && after != "" {
			return snapshot, after, nil
		}
	}
	return snapshot, "", newInvalidRequestError("parameter cursor is not a next_cursor of the %s of %s", view, subject)
}

// acceptCursor is decodeCursor followed by acceptToken.
func (r *request) acceptCursor(cursor, view, subject string) (snapshot client.Token, after string, err error) {
	if snapshot, after, err = decodeCursor(cursor, view, subject); err == nil {
		err = r.acceptToken(snapshot, "parameter cursor", snapshotAdvice)
	}
	return snapshot, after, err
}

func computeCursorChecksum(view, subject string, content []byte) uint32 {
	return crc32.ChecksumIEEE(append([]byte(view+" "+subject+" "), content[cursorChecksumBytes:]...))
}
