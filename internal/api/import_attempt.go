package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/cutwater/cutwater/client"
)

// HeaderImportAttempt holds the timestamp of an ImportAttempt, a space and its checkpoint. It is no
// parameter, which a gateway of an earlier release would refuse.
const HeaderImportAttempt = "Cutwater-Import-Attempt"

// ImportAttempt is an admin.ImportAttempt. A restore or an initial load sends its latest with each request.
type ImportAttempt struct {
	Timestamp  client.Timestamp `json:"timestamp"`
	Checkpoint client.Token     `json:"checkpoint"`
}

type importAttemptKey struct{}

// WithImportAttempt adds HeaderImportAttempt to the requests of the returned context, unless attempt is zero.
func WithImportAttempt(ctx context.Context, attempt ImportAttempt) context.Context {
	return context.WithValue(ctx, importAttemptKey{}, attempt)
}

func setImportAttempt(request *http.Request) {
	if attempt, _ := request.Context().Value(importAttemptKey{}).(ImportAttempt); !attempt.Checkpoint.IsZero() {
		request.Header.Set(HeaderImportAttempt, attempt.Timestamp.String()+" "+attempt.Checkpoint.String())
	}
}

// ParseImportAttempt returns the zero attempt if header has none.
func ParseImportAttempt(header http.Header) (attempt ImportAttempt, err error) {
	text := header.Get(HeaderImportAttempt)
	if text == "" {
		return attempt, nil
	}
	timestamp, checkpoint, _ := strings.Cut(text, " ")
	if attempt.Timestamp, err = client.ParseTimestamp(timestamp); err == nil {
		attempt.Checkpoint, err = client.ParseToken(checkpoint)
	}
	if err != nil {
		return attempt, fmt.Errorf("header %s is %.100q, expected the timestamp and the checkpoint of an attempt: %w", HeaderImportAttempt, text, err)
	}
	return attempt, nil
}
