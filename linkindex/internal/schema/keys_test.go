package schema

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/client"
)

// generateBytes draws short strings over alphabet, so that equal strings and
// shared prefixes are frequent.
func generateBytes(alphabet string) *rapid.Generator[string] {
	return rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte(alphabet)), 0, 10), func(content []byte) string { return string(content) })
}

// anyURL covers more than normalized URLs: every string that splitURL accepts.
var anyURL = rapid.Custom(func(t *rapid.T) string {
	return rapid.SampledFrom([]string{httpPrefix, httpsPrefix}).Draw(t, "scheme") +
		generateBytes("ahs.-:/[]?\x01\xff").Draw(t, "afterScheme")
})

var anyContentHash = generateBytes("a\x00\x01\x02\xfe\xff")

func TestURLKeyFormat(t *testing.T) {
	for url, expected := range map[string]string{
		"https://www.example.com/a?b=c.d": "com.example.www/s/a?b=c.d",
		"http://example.com:8080/":        "com.example/h:8080/",
		"http://localhost/":               "localhost/h/",
		"http://192.0.2.1/":               "1.2.0.192/h/",
		"https://[2001:db8::1]/":          "[2001:db8::1]/s/",
		"https://[2001:db8::1]:8/":        "[2001:db8::1]/s:8/",
	} {
		require.Equal(t, expected, EncodeURLKey(url))
	}
}

func TestURLKeyRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		url := anyURL.Draw(t, "url")
		key := EncodeURLKey(url)
		require.Less(t, len(key), len(url))
		require.NotContains(t, key, "\x00")
		decoded, ok := DecodeURLKey(key)
		require.True(t, ok)
		require.Equal(t, url, decoded)
	})
}

func TestDecodeURLKeyAcceptsOnlyCanonicalKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		part := generateBytes("a.:/[]\x00")
		key := part.Draw(t, "host") + rapid.SampledFrom([]string{"/s", "/h", "/x", ""}).Draw(t, "marker") + part.Draw(t, "remainder")
		if url, ok := DecodeURLKey(key); ok {
			require.Equal(t, key, EncodeURLKey(url))
		}
	})
}

func TestURLKeysOfHostAndSubdomainsFormOneRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		host := rapid.StringMatching(`([ab-]{1,2}\.){0,2}[ab-]{1,2}\.(com|co)`).Draw(t, "host")
		key := EncodeURLKey("https://" + host + rapid.SampledFrom([]string{"/", ":81/x"}).Draw(t, "remainder"))
		require.Equal(t, host == "a.com" || strings.HasSuffix(host, ".a.com"), key >= "com.a." && key < "com.a0")
	})
}

// keyRecorder is a transaction that keeps copies of the keys of Add and Delete.
type keyRecorder struct {
	client.ReadWriter
	keys []client.Key
}

func (r *keyRecorder) Add(key client.Key, _ ...int64) { r.Delete(key) }

func (r *keyRecorder) Delete(key client.Key) {
	key.Row = strings.Clone(key.Row)
	r.keys = append(r.keys, key)
}

// requireWrittenKeys returns the keys of a link, and requires that writer writes the same.
func requireWrittenKeys(t require.TestingT, writer *InlinkWriter, source, target string) (linkKey, countKey client.Key) {
	recorder := &keyRecorder{}
	writer.Transaction = recorder
	writer.RemoveLink(EncodeURLKey(source), TargetKey{EncodeURLKey(GetOrigin(target)), target[len(GetOrigin(target)):]})
	linkKey, countKey = BuildLinkKey(source, target), BuildCountKey(target)
	require.Equal(t, []client.Key{countKey, linkKey}, recorder.keys)
	return linkKey, countKey
}

func TestInlinkRowsSortByTargetAndRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var writer InlinkWriter
		targets, sources := rapid.SliceOfN(anyURL, 2, 2).Draw(t, "targets"), rapid.SliceOfN(anyURL, 2, 2).Draw(t, "sources")
		if rapid.Bool().Draw(t, "hasSameTarget") {
			targets[1] = targets[0]
		}
		if rapid.Bool().Draw(t, "hasSourceUnderTarget") {
			padding := "/" + strings.Repeat("p", rapid.IntRange(0, 300).Draw(t, "paddingLength"))
			targets[0] += padding
			sources[0] = targets[0] + rapid.StringMatching(`[a-c]{0,2}`).Draw(t, "suffix")
		}
		linkA, countA := requireWrittenKeys(t, &writer, sources[0], targets[0])
		linkB, countB := requireWrittenKeys(t, &writer, sources[1], targets[1])
		require.Equal(t, EncodeURLKey(targets[0])+inlinkSeparator, countA.Row)
		require.Equal(t, EncodeURLKey(targets[1])+inlinkSeparator, countB.Row)
		if targets[0] == targets[1] {
			require.Equal(t, sources[0] == sources[1], linkA.Row == linkB.Row)
			getHost := func(url string) string { return strings.Split(EncodeURLKey(url), "/")[0] }
			if host := getHost(targets[0]); getHost(sources[0]) != host && getHost(sources[1]) != host {
				require.Equal(t, cmp.Compare(EncodeURLKey(sources[0]), EncodeURLKey(sources[1])), cmp.Compare(linkA.Row, linkB.Row))
			} else if getHost(sources[0]) != host {
				require.Less(t, linkA.Row, linkB.Row)
			}
		} else {
			require.Equal(t, cmp.Compare(countA.Row, countB.Row), cmp.Compare(linkA.Row, linkB.Row))
		}
		require.Equal(t, targets[0] == targets[1], strings.HasPrefix(linkB.Row, countA.Row))
		require.Equal(t, EncodeURLKey(sources[0]), decodeRelativeSourceKey(EncodeURLKey(targets[0]), linkA.Row[len(countA.Row):]))
	})
}

func TestMemberKeysRoundTripAndSortByHashLengthAndURL(t *testing.T) {
	// The padding puts the bytes of the cluster terminator into the length field.
	paddedURL := rapid.Custom(func(t *rapid.T) string {
		return anyURL.Draw(t, "url") + strings.Repeat("x", rapid.SampledFrom([]int{0, 245, 500}).Draw(t, "padding"))
	})
	rapid.Check(t, func(t *rapid.T) {
		hashes, urls := rapid.SliceOfN(anyContentHash, 2, 2).Draw(t, "hashes"), rapid.SliceOfN(paddedURL, 2, 2).Draw(t, "urls")
		if rapid.Bool().Draw(t, "hasSameHash") {
			hashes[1] = hashes[0]
		}
		keyA, keyB := EncodeMemberKey(hashes[0], urls[0]), EncodeMemberKey(hashes[1], urls[1])
		contentHash, url, ok := decodeMemberKey(keyA)
		require.Equal(t, []any{hashes[0], urls[0], true}, []any{contentHash, url, ok})
		require.Equal(t,
			cmp.Or(cmp.Compare(hashes[0], hashes[1]), cmp.Compare(len(urls[0]), len(urls[1])), cmp.Compare(urls[0], urls[1])),
			cmp.Compare(keyA, keyB))
		require.Equal(t, hashes[0] == hashes[1], strings.HasPrefix(keyB, EncodeClusterKey(hashes[0])))
	})
}

func TestDecodeMemberKeyAcceptsOnlyCanonicalKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		row := anyContentHash.Draw(t, "hash") + clusterTerminator + rapid.SampledFrom([]string{"", "\x00", "\x00\x01a", "\x00\x02a"}).Draw(t, "member")
		if contentHash, url, ok := decodeMemberKey(row); ok {
			require.Equal(t, row, EncodeMemberKey(contentHash, url))
		}
	})
}

func TestArenaStringsSurviveLaterAllocations(t *testing.T) {
	var arena StringArena
	var expected, actual []string
	for index := range 200 {
		text := strings.Repeat(string(rune('a'+index%26)), index*index)
		expected, actual = append(expected, text), append(actual, arena.CopyString(text))
	}
	require.Equal(t, expected, actual)
}
