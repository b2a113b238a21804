package kv_test

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cutwater/cutwater/internal/storage/lsm/kv"
)

func computeDigest(keysAndValues ...string) (digest kv.Digest) {
	for index := 0; index < len(keysAndValues); index += 2 {
		digest.AddEntry([]byte(keysAndValues[index]), []byte(keysAndValues[index+1]))
	}
	return digest
}

func TestDigestDependsOnEachBitOfAnEntry(t *testing.T) {
	original, isSeen := []byte("row-12345678k-value"), map[kv.Digest]bool{}
	for keyLength := 1; keyLength <= len(original); keyLength++ {
		for bitIndex := range 8 * len(original) {
			entry := bytes.Clone(original)
			entry[bitIndex/8] ^= 1 << (bitIndex % 8)
			digest := computeDigest(string(entry[:keyLength]), string(entry[keyLength:]))
			require.False(t, isSeen[digest], "key length %d, bit %d", keyLength, bitIndex)
			isSeen[digest] = true
		}
	}
}

func TestDigestDetectsExchangedTimestamps(t *testing.T) {
	require.NotEqual(t, computeDigest("a00000001k", "", "b00000002k", ""), computeDigest("a00000002k", "", "b00000001k", ""))
}

func TestPartialDigestTakesItsTimestampLater(t *testing.T) {
	var partial kv.PartialDigest
	partial.AddEntry([]byte("a00000000k"), []byte("first"))
	partial.AddEntry([]byte("b00000000l"), nil)
	require.Equal(t, computeDigest("a12345678k", "first", "b12345678l", ""), partial.ApplyTimestamp(binary.BigEndian.Uint64([]byte("12345678"))))
}
