package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minlz"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testVersionLength = 2

// testEntry has a key whose group ends with the first "/".
type testEntry struct{ key, value string }

func (e testEntry) getGroup() string { return e.key[:strings.IndexByte(e.key, '/')+1] }

func encodeTestBlocks(entries []testEntry) (payloads [][]byte) {
	var encoder blockEncoder
	endBlock := func() {
		block := encoder.appendBlock(nil)
		payloads = append(payloads, block[:len(block)-blockTrailerBytes])
	}
	for index, entry := range entries {
		isNewGroup := index == 0 || entry.getGroup() != entries[index-1].getGroup()
		if encoder.isFull(64<<10, isNewGroup, []byte(entry.value)) {
			endBlock()
		}
		encoder.addEntry([]byte(entry.key), []byte(entry.value), len(entry.getGroup()), testVersionLength, isNewGroup)
	}
	endBlock()
	return payloads
}

func getContent(buffer paddedBuffer) []byte { return buffer.data[:buffer.length] }

func decodeTestBlocks(payloads [][]byte, group []byte) (entries []testEntry, err error) {
	var decoder blockDecoder
	var block decodedBlock
	var key []byte
	for _, payload := range payloads {
		if err := decoder.openColumns(payload); err != nil {
			return nil, err
		}
		if err := decoder.decodeEntries(&block, group); err != nil {
			return nil, err
		}
		clone := block.cloneForCache()
		for _, entry := range clone.entries {
			key = append(slices.Clip(key)[:entry.sharedLength], clone.getBytes(entry.suffix)...)
			entries = append(entries, testEntry{string(key), string(clone.getBytes(entry.value))})
		}
	}
	return entries, nil
}

// anyEntries repeats tails, versions and values, and has keys that are too short for a version.
var anyEntries = rapid.Custom(func(t *rapid.T) (entries []testEntry) {
	keys := rapid.SliceOfNDistinct(rapid.StringMatching(`[ab]{0,3}/([xy]{0,2}(common-suffix)?[01]{0,2})`), 1, 300, rapid.ID).Draw(t, "keys")
	for _, key := range slices.Sorted(slices.Values(keys)) {
		entries = append(entries, testEntry{key, strings.Repeat("value", rapid.IntRange(0, 30).Draw(t, "valueLength"))})
	}
	return entries
})

func TestColumnarBlockDecodesToItsEntries(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		entries := anyEntries.Draw(t, "entries")
		payloads := encodeTestBlocks(entries)
		actual, err := decodeTestBlocks(payloads, nil)
		require.NoError(t, err)
		require.Equal(t, entries, actual)

		group := rapid.StringMatching(`[ab]{0,3}/`).Draw(t, "group")
		actual, err = decodeTestBlocks(payloads, []byte(group))
		require.NoError(t, err)
		require.Equal(t, slices.DeleteFunc(entries, func(entry testEntry) bool { return entry.getGroup() != group }), append([]testEntry{}, actual...))
	})
}

func TestColumnarBlockFormat(t *testing.T) {
	t.Parallel()
	const control = "\x04\x03" + "\x09\x08\x25\x1a" + "T12" + "\x00\x00\x02" + "\x00\x00\x03" + "\x00\x00\x00\x02" + "\x01" + "\x00\x02\x01" + "\x00\x01\x00\x01" + "\x01" + "\x00\x01\x01\x01" + "\x01"
	entries := []testEntry{{"a/x.hT1", "A"}, {"a/y.hT2", "B"}, {"b/x.hT1", "A"}, {"b/y.hT1", "B"}}
	var decoder blockDecoder
	require.NoError(t, decoder.openColumns(encodeTestBlocks(entries)[0]))
	require.Equal(t, control, string(getContent(decoder.control)))
	require.Equal(t, "a/x.hAyBb", string(getContent(decoder.text)))
}

func TestColumnarBlocksEndAtTheirLimits(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		entryCount       int
		keyFormat, value string
	}{
		"entries":      {maxBlockEntryCount + 1, "g/%04d", ""},
		"groups":       {maxBlockGroupCount + 1, "%04d/", ""},
		"entry bytes":  {maxBlockEntryBytes/1024 + 1, "g/%04d", strings.Repeat("v", 1024-len("g/0000"))},
		"large values": {2, "g/%d", strings.Repeat("v", minlz.MaxBlockSize+1)},
	} {
		entries := make([]testEntry, test.entryCount)
		for index := range entries {
			entries[index] = testEntry{fmt.Sprintf(test.keyFormat, index), test.value}
		}
		payloads := encodeTestBlocks(entries)
		require.Len(t, payloads, 2, name)
		actual, err := decodeTestBlocks(payloads, nil)
		require.NoError(t, err, name)
		require.True(t, slices.Equal(entries, actual), name)
	}
}

// FuzzColumnarBlock varies the columns of a block that has a valid checksum.
func FuzzColumnarBlock(f *testing.F) {
	for seed := range 8 {
		var decoder blockDecoder
		payload := encodeTestBlocks(anyEntries.Example(seed))[0]
		require.NoError(f, decoder.openColumns(payload))
		var uncompressed []byte
		for _, column := range [][]byte{getContent(decoder.control), getContent(decoder.text)} {
			uncompressed = append(binary.AppendUvarint(uncompressed, uint64(len(column))<<1), column...)
		}
		f.Add(payload)
		f.Add(uncompressed)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, group := range [][]byte{nil, []byte("a/")} {
			entries, err := decodeTestBlocks([][]byte{payload}, group)
			if err != nil {
				require.ErrorIs(t, err, errInvalidColumns)
			}
			require.LessOrEqual(t, len(entries), maxBlockEntryCount)
			require.False(t, slices.ContainsFunc(entries, func(entry testEntry) bool { return !bytes.HasPrefix([]byte(entry.key), group) }))
		}
	})
}

// The groups share prefixes and suffixes in many ways, and the versions have the length of the real schema.
func TestEachGroupOfABlockDecodesByItself(t *testing.T) {
	t.Parallel()
	anyGroup := rapid.StringMatching(`[ab]{0,7}/`)
	rapid.Check(t, func(t *rapid.T) {
		var encoder blockEncoder
		var entries []testEntry
		for _, group := range slices.Sorted(slices.Values(rapid.SliceOfNDistinct(anyGroup, 1, 100, rapid.ID).Draw(t, "groups"))) {
			entry := testEntry{key: group + rapid.StringMatching(`[01]{7,10}`).Draw(t, "version")}
			encoder.addEntry([]byte(entry.key), nil, len(group), maxVersionLength, true)
			entries = append(entries, entry)
		}
		block := encoder.appendBlock(nil)
		payloads := [][]byte{block[:len(block)-blockTrailerBytes]}
		for _, selected := range append(slices.Clone(entries), testEntry{key: anyGroup.Draw(t, "other group")}) {
			actual, err := decodeTestBlocks(payloads, []byte(selected.getGroup()))
			require.NoError(t, err)
			expected := slices.DeleteFunc(slices.Clone(entries), func(entry testEntry) bool { return entry.getGroup() != selected.getGroup() })
			require.Equal(t, expected, append([]testEntry{}, actual...))
		}
	})
}
