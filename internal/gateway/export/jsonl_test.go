package export

import (
	"bytes"
	"testing"

	"github.com/go-faster/jx"
	"github.com/stretchr/testify/require"
)

func TestStringFieldEscapesEachByteAtEachOffset(t *testing.T) {
	for length := 1; length <= 17; length++ {
		for index := range length {
			for character := range 256 {
				value := bytes.Repeat([]byte{'a'}, length)
				value[index] = byte(character)
				expected := jx.Writer{Buf: []byte("line,")}
				expected.Str(string(value))
				require.Equal(t, expected.Buf, AppendStringField(append(make([]byte, 0, 64), "line"...), ",", string(value)))
			}
		}
	}
}
