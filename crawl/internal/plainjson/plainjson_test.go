package plainjson

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCountPlainBytesMatchesByteLoopForEveryPair(t *testing.T) {
	for index := range 17 {
		for pair := range 1 << 16 {
			text := bytes.Repeat([]byte{'a'}, 18)
			text[index], text[index+1] = byte(pair), byte(pair>>8)
			expected := slices.IndexFunc(append(text, 0), func(value byte) bool { return value < ' ' || value == '"' || value == '\\' })
			if actual := CountPlainBytes(text); actual != expected {
				require.Equal(t, expected, actual, "text %q", text)
			}
		}
	}
}
