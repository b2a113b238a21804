package api

import (
	"errors"

	"github.com/cutwater/cutwater/client"
)

// BackupSnapshot is the snapshot of a backup's manifest: a token, or up to format version 3 a bare timestamp.
type BackupSnapshot struct {
	Token         client.Token
	bareTimestamp client.Timestamp
}

// Timestamp returns the timestamp of either form.
func (s BackupSnapshot) Timestamp() client.Timestamp {
	return max(s.Token.Timestamp(), s.bareTimestamp)
}

// String returns the text that the manifest has.
func (s BackupSnapshot) String() string {
	if s.Token.IsZero() {
		return s.bareTimestamp.String()
	}
	return s.Token.String()
}

// MarshalText implements encoding.TextMarshaler.
func (s BackupSnapshot) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *BackupSnapshot) UnmarshalText(text []byte) error {
	*s = BackupSnapshot{}
	err := s.Token.UnmarshalText(text)
	if errors.Is(err, client.ErrBareTimestamp) {
		return s.bareTimestamp.UnmarshalText(text)
	}
	return err
}
