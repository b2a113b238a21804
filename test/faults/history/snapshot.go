package history

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strconv"
)

// version is the state of a cell or counter after one commit.
type version struct {
	writer *transaction
	// result is nil for a deleted cell and for a zero counter.
	result *Result
}

// versionMap is the multi-version map that the committed transactions imply.
type versionMap struct {
	// versions is in commit order for each key.
	versions   map[Key][]version
	sortedKeys []Key
}

func buildVersions(committed []*transaction) (cells, counters *versionMap) {
	cells, counters = &versionMap{versions: map[Key][]version{}}, &versionMap{versions: map[Key][]version{}}
	for _, t := range committed {
		for _, write := range t.Writes {
			switch write.Operation {
			case OperationSet:
				cells.appendVersion(write.Key, t, &Result{Key: write.Key, Value: write.Value, Timestamp: t.commitTimestamp})
			case OperationDelete:
				cells.appendVersion(write.Key, t, nil)
			case OperationAdd:
				counters.appendVersion(write.Key, t, addDeltas(counters.findResult(write.Key, t.commitTimestamp), write))
			}
		}
	}
	cells.sortedKeys = slices.SortedFunc(maps.Keys(cells.versions), compareKeys)
	counters.sortedKeys = slices.SortedFunc(maps.Keys(counters.versions), compareKeys)
	return cells, counters
}

func addDeltas(previous *Result, write Write) *Result {
	var sum []int64
	if previous != nil {
		sum = slices.Clone(previous.Sum)
	}
	for index, delta := range write.Deltas {
		if index == len(sum) {
			sum = append(sum, 0)
		}
		sum[index] += delta
	}
	for len(sum) > 0 && sum[len(sum)-1] == 0 {
		sum = sum[:len(sum)-1]
	}
	if len(sum) == 0 {
		return nil
	}
	return &Result{Key: write.Key, Sum: sum}
}

func (m *versionMap) appendVersion(key Key, writer *transaction, result *Result) {
	m.versions[key] = append(m.versions[key], version{writer: writer, result: result})
}

// countVersions returns the number of versions of key at or below snapshot.
func (m *versionMap) countVersions(key Key, snapshot uint64) int {
	versions := m.versions[key]
	return sort.Search(len(versions), func(index int) bool { return versions[index].writer.commitTimestamp > snapshot })
}

func (m *versionMap) findResult(key Key, snapshot uint64) *Result {
	if count := m.countVersions(key, snapshot); count > 0 {
		return m.versions[key][count-1].result
	}
	return nil
}

// listKeys returns the keys that read requested, in the order of its results.
func (m *versionMap) listKeys(read *Read) []Key {
	rows := read.Range
	if rows == nil {
		return read.Keys
	}
	var keys []Key
	first, _ := slices.BinarySearchFunc(m.sortedKeys, Key{Table: rows.Table, Row: rows.Start}, compareKeys)
	for _, key := range m.sortedKeys[first:] {
		if key.Table != rows.Table || (rows.End != "" && key.Row >= rows.End) {
			break
		}
		if rows.Column == "" || key.Column == rows.Column {
			keys = append(keys, key)
		}
	}
	return keys
}

func (m *versionMap) computeResults(read *Read) []Result {
	var results []Result
	for _, key := range m.listKeys(read) {
		if result := m.findResult(key, read.Snapshot); result != nil {
			if results = append(results, *result); read.Range != nil && len(results) == read.Range.Limit {
				break
			}
		}
	}
	return results
}

// describeVersions names the commits to key on both sides of snapshot.
func (m *versionMap) describeVersions(key Key, snapshot uint64) string {
	previous, next := "none", "none"
	count := m.countVersions(key, snapshot)
	if count > 0 {
		previous = m.versions[key][count-1].writer.String()
	}
	if count < len(m.versions[key]) {
		next = m.versions[key][count].writer.String()
	}
	return fmt.Sprintf("last writer of %s: %s; next writer: %s", key, previous, next)
}

// checkRead compares a read with the newest committed writes at its snapshot. It
// finds lost, stale, future, partial and aborted writes alike.
func (c *checker) checkRead(check string, event Event, versions *versionMap) {
	read := event.Read
	if read.IsRestored {
		check = CheckRestoredRead
	}
	if c.CheckCounts[check]++; read.Snapshot < read.Minimum {
		c.report(check, event.Location, "snapshot %d is below the requested minimum %d", read.Snapshot, read.Minimum)
	}
	expected, actual := versions.computeResults(read), read.Results
	for len(expected) > 0 && len(actual) > 0 && isSameResult(expected[0], actual[0], read.IsRestored) {
		expected, actual = expected[1:], actual[1:]
	}
	if len(expected) == 0 && len(actual) == 0 {
		return
	}
	differing := expected
	if len(expected) == 0 || (len(actual) > 0 && compareKeys(actual[0].Key, expected[0].Key) < 0) {
		differing = actual
	}
	c.report(check, event.Location, "at snapshot %d, expected %s, actual %s; %s",
		read.Snapshot, formatFirstResult(expected), formatFirstResult(actual), versions.describeVersions(differing[0].Key, read.Snapshot))
}

func isSameResult(first, second Result, ignoresTimestamp bool) bool {
	return first.Key == second.Key && first.Value == second.Value && (ignoresTimestamp || first.Timestamp == second.Timestamp) && slices.Equal(first.Sum, second.Sum)
}

func formatFirstResult(results []Result) string {
	switch {
	case len(results) == 0:
		return "no further result"
	case results[0].Sum != nil:
		return fmt.Sprintf("%s = %v", results[0].Key, results[0].Sum)
	default:
		return fmt.Sprintf("%s = %q committed at %d", results[0].Key, results[0].Value, results[0].Timestamp)
	}
}

// checkWriteConflicts requires each writer of a cell to start after the previous
// writer's commit.
func (c *checker) checkWriteConflicts(cells *versionMap) {
	for _, key := range cells.sortedKeys {
		versions := cells.versions[key]
		for index := 1; index < len(versions); index++ {
			previous, writer := versions[index-1].writer, versions[index].writer
			if c.CheckCounts[CheckWriteConflict]++; writer.StartTimestamp <= previous.commitTimestamp {
				c.report(CheckWriteConflict, writer.location, "%s and %s overlap, and both wrote %s", previous, writer, key)
			}
		}
	}
}

// checkReadLocks requires that no other writer of a read-locked cell overlaps the
// holder of the lock, whichever of them commits first.
func (c *checker) checkReadLocks(cells *versionMap) {
	for _, reader := range c.committed {
		for _, key := range reader.ReadLocks {
			c.CheckCounts[CheckReadLock]++
			for _, later := range cells.versions[key][cells.countVersions(key, reader.StartTimestamp):] {
				if writer := later.writer; writer != reader && writer.StartTimestamp < reader.commitTimestamp {
					c.report(CheckReadLock, reader.location, "%s read-locked %s, and overlaps its writer %s", reader, key, writer)
				}
			}
		}
	}
}

// checkBankTotal uses only the results of one scan, so it does not depend on the
// recorded writes.
func (c *checker) checkBankTotal(event Event) {
	if rows := event.Read.Range; !rows.isWholeTable() || rows.Table != c.schema.BankTable {
		return
	}
	c.CheckCounts[CheckBankTotal]++
	total := 0
	for _, result := range event.Read.Results {
		balance, err := strconv.Atoi(result.Value)
		if err != nil {
			c.report(CheckBankTotal, event.Location, "balance of %s: %v", result.Key, err)
		}
		total += balance
	}
	if total != 0 {
		c.report(CheckBankTotal, event.Location, "at snapshot %d, expected a total of 0, actual %d", event.Read.Snapshot, total)
	}
}
