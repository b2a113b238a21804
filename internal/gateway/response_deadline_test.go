package gateway

import (
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowResponseWriter sends 64 KB a second until its write deadline.
type slowResponseWriter struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (w *slowResponseWriter) SetWriteDeadline(deadline time.Time) error {
	w.deadline = deadline
	return nil
}

func (w *slowResponseWriter) Write(content []byte) (int, error) {
	if time.Sleep(time.Duration(len(content)) * time.Second / 64_000); time.Now().After(w.deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return w.ResponseRecorder.Write(content)
}

func TestWriteDeadlineFollowsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := strings.Repeat("x", 15<<20)
		response, stream := &slowResponseWriter{ResponseRecorder: httptest.NewRecorder()}, &slowResponseWriter{ResponseRecorder: httptest.NewRecorder()}
		writeJSON(response, http.StatusOK, content)
		require.Equal(t, len(content)+len(`""`+"\n"), response.Body.Len())
		_, err := (&streamWriter{writer: stream}).sendContent([]byte(content))
		require.NoError(t, err)
		require.Equal(t, len(content), stream.Body.Len())
	})
}
