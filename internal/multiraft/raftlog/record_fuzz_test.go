package raftlog

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func FuzzRecord(f *testing.F) {
	f.Add([]byte("first,,third"), uint64(3), uint32(9), uint16(40))
	f.Fuzz(func(t *testing.T, data []byte, term uint64, firstIndex uint32, damagedOffset uint16) {
		var entries []*raftpb.Entry
		index := uint64(firstIndex)
		for entryData := range bytes.SplitSeq(data, []byte(",")) {
			entries = append(entries, &raftpb.Entry{Term: &term, Index: new(index), Data: entryData})
			index++
		}
		file := &segment{salt: term}
		record := appendChunk(make([]byte, recordHeaderBytes), entries)
		file.sealRecord(record, 0)
		chunk, ok := file.decodeRecord(record)
		require.True(t, ok && isValidChunk(chunk, uint64(firstIndex)))
		collector := &entryCollector{maxBytes: math.MaxUint64}
		require.True(t, collectChunk(chunk, uint64(firstIndex), index, collector))
		require.Equal(t, entries, collector.entries)

		record[int(damagedOffset)%len(record)] ^= 1
		_, ok = file.decodeRecord(record)
		require.False(t, ok)
		// Recovery applies these to arbitrary bytes.
		file.findSyncedLength(data)
		isValidChunk(data, uint64(firstIndex))
	})
}
