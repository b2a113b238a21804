package loader

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAcksWaitForWARCRecordsThatAreCommittedLast(t *testing.T) {
	const page = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"
	const laterCount = windowRecordCount + 3*maxBatchRecords
	for _, recordType := range []string{"response", "revisit"} {
		load := newTestLoad(StdinPath)
		load.Stdin = strings.NewReader(formatWARCRecord("WARC-Type: "+recordType+"\r\n", page) + strings.Repeat(formatWARCRecord("WARC-Type: metadata\r\n", ""), laterCount))
		var lastCount int64
		load.Acknowledge = func(recordCount int64) error {
			load.mutex.Lock()
			defer load.mutex.Unlock()
			require.Equal(t, 1, load.countValidLines(), recordType)
			lastCount = recordCount
			return nil
		}
		load.runLoad(t, nil)
		require.EqualValues(t, 1+laterCount, lastCount)
	}
}

func TestRecordsThatAreLostWithTemporaryFileAreNotAcknowledged(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	page := "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<a href=/" + strings.Repeat("a", 3000) + ">"
	for _, recordType := range []string{"response", "revisit"} {
		load := newTestLoad(StdinPath)
		load.Stdin = strings.NewReader(strings.Repeat(formatWARCRecord("WARC-Type: "+recordType+"\r\n", page)+formatWARCRecord("WARC-Type: metadata\r\n", ""), windowRecordCount))
		var lastCount int64
		load.Acknowledge = func(recordCount int64) error {
			lastCount = recordCount
			return nil
		}
		summary := load.runLoad(t, nil)
		require.Equal(t, []int64{0, 1, 0}, []int64{summary.Committed, summary.UnreadableFiles, lastCount}, recordType)
	}
}
