package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEscapeText(t *testing.T) {
	for text, expected := range map[string]string{
		`plain "Grüße" 日本語 �`: `plain "Grüße" 日本語 �`,
		"\x1b[2Jerase":        `\x1b[2Jerase`,
		"a\tb\r\nc\x00\x7f":   `a\tb\r\nc\x00\x7f`,
		"\u009b31m":           `\u009b31m`,
		"\u202eexe.txt\u2028": `\u202eexe.txt\u2028`,
		"\x9b\xff":            `\x9b\xff`,
	} {
		require.Equal(t, expected, escapeText(text))
	}
}

func TestEncodeJSONKeepsTheValueAndEmitsNoControl(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringOf(rapid.OneOf(rapid.Rune(), rapid.RuneFrom([]rune("\x1b\x7f\u009b\u202e\u2066\\\"\n")))).Draw(t, "text")
		encoded, err := encodeJSON(text)
		require.NoError(t, err)
		require.False(t, strings.ContainsFunc(string(encoded), isTerminalControl))
		var decoded string
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.Equal(t, text, decoded)
	})
}

func TestFormatIngestProgress(t *testing.T) {
	require.Equal(t, "█████░░░░░░░░░░░░░░░  25%  12,000 committed  1,200/s  30s left", formatIngestProgress(12000, 250, 1000, 10*time.Second))
	require.Equal(t, "░░░░░░░░░░░░░░░░░░░░   0%  0 committed  0/s", formatIngestProgress(0, 0, 1000, time.Second))
	require.Equal(t, "500 committed  250/s  3.0 MiB read", formatIngestProgress(500, 3<<20, 0, 2*time.Second))
}

func TestParseDurationAndSize(t *testing.T) {
	for text, expected := range map[string]time.Duration{"0": 0, "90": 90 * time.Second, "0.5": time.Second / 2, "1m30s": 90 * time.Second} {
		duration, err := parseDuration(text)
		require.NoError(t, err)
		require.Equal(t, expected, duration)
	}
	for text, expected := range map[string]int64{"4096": 4096, "64MiB": 64 << 20, "1.5 GiB": 3 << 29, "2GB": 2e9} {
		size, err := parseSize(text)
		require.NoError(t, err)
		require.Equal(t, expected, size)
	}
	for _, text := range []string{"", "-1", "1x", "."} {
		_, err := parseDuration(text)
		require.Error(t, err, "duration %q", text)
		_, err = parseSize(text)
		require.Error(t, err, "size %q", text)
	}
}

func TestCountPlainBytesStopsAtEachOtherByte(t *testing.T) {
	for index := range 19 {
		for character := range 256 {
			text, expected := []byte(strings.Repeat(" ~", 10)), index
			if text[index] = byte(character); ' ' <= character && character <= '~' {
				expected = len(text)
			}
			require.Equal(t, expected, countPlainBytes(text), "byte %#x at index %d", character, index)
		}
	}
}
