package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestInlinkDecoderShortcutsMatchKeyDecoding(t *testing.T) {
	generateText := func(parts ...string) *rapid.Generator[string] {
		return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 3), func(parts []string) string { return strings.Join(parts, "") })
	}
	hosts := rapid.SampledFrom([]string{"com.a/", "com.a/", "com.a/", "com.ab/", "[::1]/", "a:1/", "/", ""})
	starts := rapid.SampledFrom([]string{"s/", "s/", "h/", "s:80/", "s", "x/", ""})
	rapid.Check(t, func(t *rapid.T) {
		var decoder InlinkDecoder
		for range 30 {
			targetKey := hosts.Draw(t, "host") + starts.Draw(t, "start") + generateText("a", "b", "/").Draw(t, "path")
			decoder.decodeTarget(targetKey)
			target, isValid := DecodeURLKey(targetKey)
			require.Equal(t, []any{target, isValid}, []any{string(decoder.Target), decoder.isTargetValid}, "target key %q", targetKey)
			relative := string(rapid.ByteRange(otherHostMarker, sameHostMarker+5).Draw(t, "marker")) + generateText("a", "b", "/", "s/", "h/", "\x00").Draw(t, "rest")
			expected, isExpectedValid := DecodeURLKey(decodeRelativeSourceKey(targetKey, relative))
			isValid = decoder.decodeSource(relative)
			require.Equal(t, []any{expected, isExpectedValid}, []any{string(decoder.Source), isValid}, "relative key %q of %q", relative, targetKey)
		}
	})
}
