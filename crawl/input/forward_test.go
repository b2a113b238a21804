package input

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestForwardedLinesEndAtErrorOfReaderOrHandler(t *testing.T) {
	readerErr, handlerErr := errors.New("disk failed"), errors.New("gateway failed")
	for failingLine, expectedErr := range map[int64]error{0: readerErr, 4: handlerErr} {
		reader := io.MultiReader(strings.NewReader("{1}\n{2}\n\nWARC/1.1\n{5"), iotest.ErrReader(readerErr))
		var outcomes []string
		err := ReadRecords(t.Context(), reader, Options{KeepLines: true, SkipCount: 1}, func(record Record) error {
			if outcomes = append(outcomes, string(record.Line)+getOutcome(record)); record.Position.Line == failingLine {
				return handlerErr
			}
			return nil
		})
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, []string{"{2}", "invalid_json"}, outcomes)
	}
}
