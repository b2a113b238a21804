package mvcc

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

func formatChange(row string, mutation rowcodec.Mutation) string {
	return fmt.Sprintf("%q/%q %d %q", row, mutation.Column, mutation.Operation, mutation.Value)
}

func (m *modelledEngine) scanChangesInPages(options ChangeOptions) (changes []string) {
	for start := []byte{}; start != nil; {
		m.read(start, func(reader *Reader) {
			batch, resume, _ := reader.ScanChanges(options)
			start, options.StartColumn = resume.Row, resume.Column
			for row, mutations := range batch.All() {
				for mutation := range mutations.All() {
					changes = append(changes, formatChange(string(row), mutation))
				}
			}
		})
	}
	return changes
}

func (m *modelledEngine) listExpectedChanges(options ChangeOptions) (changes []string) {
	for _, target := range slices.SortedFunc(maps.Keys(m.versions), func(a, b address) int {
		return cmp.Or(cmp.Compare(a.row, b.row), cmp.Compare(a.family, b.family), cmp.Compare(a.column, b.column))
	}) {
		if target.column != string(options.Column) && (options.Column != nil || target.column[0] == rowcodec.ReservedColumnPrefix) {
			continue
		}
		versions := slices.DeleteFunc(slices.Clone(m.versions[target]), func(v version) bool { return v.timestamp <= options.Since || v.timestamp > options.Until })
		var sum rowcodec.Vector
		for index, v := range versions {
			if target.family == rowcodec.FamilyCounter {
				sum = sum.AddEncoded(v.Value)
			} else if index == 0 || index == len(versions)-1 {
				changes = append(changes, formatChange(target.row, v.Mutation))
			}
		}
		if encoded := sum.AppendEncoded(nil); len(encoded) > 0 {
			changes = append(changes, formatChange(target.row, rowcodec.Mutation{Operation: rowcodec.OperationAdd, Column: []byte(target.column), Value: encoded}))
		}
	}
	return changes
}

// The history has rollups on both sides of each end of the interval.
func TestChangesMatchModelBeforeAndAfterCollection(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := newModelledEngine(t)
		m.commitRandomVersions(t)
		since := rapid.Uint64Range(0, m.lastTimestamp).Draw(t, "since")
		until := m.lastTimestamp - rapid.Uint64Range(0, m.lastTimestamp-since).Draw(t, "until lag")
		for range 2 {
			for _, options := range []ChangeOptions{{MaxBytes: 1}, {MaxBytes: math.MaxInt}, {Column: []byte("c"), MaxBytes: 30}, {Column: []byte("\xffreserved"), MaxBytes: 30}} {
				options.Since, options.Until = since, until
				require.Equal(t, m.listExpectedChanges(options), m.scanChangesInPages(options), "options %+v", options)
			}
			m.collectGarbage(since)
		}
	})
}

func TestReferenceIsChangeWithValueFromBeforeInterval(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("source"), Value: []byte("old")})
	reference := rowcodec.NewReference("source", m.lastTimestamp)
	m.collectGarbage(m.lastTimestamp)
	since := m.lastTimestamp
	m.commitMutation("row", rowcodec.Mutation{Operation: rowcodec.OperationCopy, Column: []byte("copy"), Value: reference})
	expected := []string{formatChange("row", rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("copy"), Value: []byte("old")})}
	require.Equal(t, expected, m.scanChangesInPages(ChangeOptions{Since: since, Until: m.lastTimestamp, MaxBytes: math.MaxInt}))
}

// A row extends the one before, so the separator between them ends inside an escaped pair.
func TestSplitRowsAreDecodedFromKeyPrefixes(t *testing.T) {
	t.Parallel()
	m := newModelledEngine(t)
	for index := range 1 << 10 {
		row := fmt.Sprintf("%03d", index/7) + strings.Repeat("\x00", index%7)
		m.commitMutation(row, rowcodec.Mutation{Operation: rowcodec.OperationSet, Column: []byte("c"), Value: make([]byte, index%53)})
	}
	m.collectGarbage(0)
	m.read(nil, func(reader *Reader) {
		_, resume, splitRows := reader.ScanChanges(ChangeOptions{Until: m.lastTimestamp, MaxBytes: 400})
		require.Greater(t, len(splitRows), 10)
		require.True(t, slices.IsSortedFunc(append([][]byte{resume.Row}, splitRows[1:]...), bytes.Compare), "%q", splitRows)
		require.Regexp(t, `^[0-9\x00]+$`, string(bytes.Join(splitRows, nil)))
	})
}
