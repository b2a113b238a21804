package backup

import (
	"encoding/base64"
	"fmt"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Range is a cursor of the HTTP API for some rows. api.BackupEnd has no row, and "" has all.
type Range string

// span is the row keys [start, end).
type span struct{ start, end string }

func (r Range) decode() (span, error) {
	switch r {
	case "":
		return span{"", string(rowcodec.MaxRow)}, nil
	case api.BackupEnd:
		return span{}, nil
	}
	var cursor pb.BackupCursor
	encoded, err := base64.RawURLEncoding.DecodeString(string(r))
	if err != nil || cursor.UnmarshalVT(encoded) != nil || string(cursor.Start) >= string(cursor.End) {
		return span{}, fmt.Errorf("%.100q is not a range of rows", r)
	}
	return span{string(cursor.Start), string(cursor.End)}, nil
}

// getSpan requires a range that decodeManifest has accepted.
func (r Range) getSpan() span {
	rows, _ := r.decode()
	return rows
}

func (s span) encode() Range {
	return Range(base64.RawURLEncoding.EncodeToString(pb.MustMarshal(&pb.BackupCursor{Start: []byte(s.start), End: []byte(s.end)})))
}

func (s span) intersect(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}

func (s span) isEmpty() bool { return s.start >= s.end }

func (s span) containsRow(key []byte) bool { return s.start <= string(key) && string(key) < s.end }
