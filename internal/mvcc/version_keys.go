package mvcc

import (
	"encoding/binary"

	"github.com/cutwater/cutwater/internal/invariants"
	"github.com/cutwater/cutwater/internal/lsm/memtable"
	"github.com/cutwater/cutwater/internal/rowcodec"
)

// keyBuilder turns the mutations of batches into engine keys. It carries the prefix coding of a
// batch over, and so touches only the bytes in which a row differs from the one before.
type keyBuilder struct {
	key []byte
	// escapeOffsets has the offsets of the bytes 0 and 1 in the current row.
	escapeOffsets []int
}

// versionVisitor receives a key, which is valid only during the call, with the arguments of
// memtable.Builder.AddNext.
type versionVisitor func(key dataKey, sharedLength int, mutation rowcodec.Mutation)

// visitVersions visits the version that each mutation of a valid batch commits at timestamp.
func (k *keyBuilder) visitVersions(rows rowcodec.Batch, timestamp uint64, visit versionVisitor) {
	for rest := []byte(rows); len(rest) > 0; {
		isFirstRow := len(rest) == len(rows)
		sharedRowLength, width := binary.Uvarint(rest)
		var rowSuffix, mutations []byte
		rowSuffix, rest = rowcodec.CutField(rest[width:])
		mutations, rest = rowcodec.CutField(rest)
		sharedLength := k.setRowPrefix(int(sharedRowLength), rowSuffix)
		if isFirstRow {
			sharedLength = memtable.Unordered
		}
		rowPrefixLength, lastFamily := len(k.key), rowcodec.Family(0)
		for mutation := range rowcodec.Mutations(mutations).All() {
			versionType := versionTypes[mutation.Operation]
			k.key = appendVersion(appendColumn(k.key[:rowPrefixLength], versionType.family, mutation.Column), timestamp, versionType.kind)
			if invariants.Enabled {
				checkDataKey(k.key)
			}
			// Mutations ascend by column, and keys first by family.
			if versionType.family < lastFamily {
				sharedLength = memtable.Unordered
			}
			visit(k.key, sharedLength, mutation)
			sharedLength, lastFamily = rowPrefixLength, versionType.family
		}
	}
}

// setRowPrefix sets k.key to the row prefix of a batch's next row. It returns how many bytes
// of k.key it has kept.
func (k *keyBuilder) setRowPrefix(sharedRowLength int, rowSuffix []byte) (sharedLength int) {
	offsets := k.escapeOffsets
	for len(offsets) > 0 && offsets[len(offsets)-1] >= sharedRowLength {
		offsets = offsets[:len(offsets)-1]
	}
	sharedLength = 1 + sharedRowLength + len(offsets)
	key := append(k.key[:0], byte(KeyspaceData))[:sharedLength]
	for {
		index := findEscapedByte(rowSuffix)
		if key = append(key, rowSuffix[:index]...); index == len(rowSuffix) {
			k.key, k.escapeOffsets = append(key, 0), offsets
			return sharedLength
		}
		offsets = append(offsets, len(key)-1-len(offsets))
		key, rowSuffix = append(key, 1, rowSuffix[index]+1), rowSuffix[index+1:]
	}
}
