package jsonl

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// defaultBufferBytes is the buffer size of bufio.NewReader.
const defaultBufferBytes = 4096

func TestEachLineIsReservedAndReturnedUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lines := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string {
			return strings.Repeat(rapid.StringMatching(`[a-z]{1,3}`).Draw(t, "pattern"), rapid.IntRange(1, defaultBufferBytes).Draw(t, "repeatCount"))
		}), 1, 5).Draw(t, "lines")
		var stream io.Reader = strings.NewReader(strings.Join(lines, "\n") + rapid.SampledFrom([]string{"", "\n"}).Draw(t, "terminator"))
		if rapid.Bool().Draw(t, "readsOneByte") {
			stream = iotest.OneByteReader(stream)
		}
		reader := NewLineReader(stream)
		for _, expected := range lines {
			var reservedBytes int64
			reader.ReserveRecord = func(byteCount int64) error {
				reservedBytes = byteCount
				return nil
			}
			line, err := reader.ReadLine()
			require.NoError(t, err)
			require.Equal(t, expected, string(line))
			require.EqualValues(t, len(expected), reservedBytes)
		}
		_, err := reader.ReadLine()
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestRecordIsReservedBeforeItIsBuffered(t *testing.T) {
	const limitBytes = 4 * defaultBufferBytes
	errLimit := errors.New("byteCount exceeds limitBytes")
	for name, record := range map[string]string{
		"long line":       strings.Repeat("a", 10*limitBytes),
		"indented object": "{\n" + strings.Repeat(" "+strings.Repeat("a", 1000)+"\n", limitBytes/100),
	} {
		stream := strings.NewReader(record)
		reader := NewLineReader(stream)
		reader.ReserveRecord = func(byteCount int64) error {
			if byteCount > limitBytes {
				return errLimit
			}
			return nil
		}
		_, err := reader.ReadLine()
		require.ErrorIs(t, err, errLimit, name)
		require.LessOrEqual(t, len(record)-stream.Len(), limitBytes+2*defaultBufferBytes, name)
	}
}
