package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzEscapedOutput(f *testing.F) {
	f.Add("a\x1b[2J\u202e\u0085\xff\\u2028\"")
	f.Fuzz(func(t *testing.T, text string) {
		var line strings.Builder
		require.NoError(t, writeJSONLine(&line, text))
		for _, output := range []string{escapeText(text), strings.TrimSuffix(line.String(), "\n")} {
			require.True(t, utf8.ValidString(output) && !strings.ContainsFunc(output, isTerminalControl), "%q", output)
		}
		var decoded string
		require.NoError(t, json.Unmarshal([]byte(line.String()), &decoded))
		require.Equal(t, string([]rune(text)), decoded)
	})
}
