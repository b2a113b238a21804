package history

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	alice  = Key{"bank", "alice", "balance"}
	bob    = Key{"bank", "bob", "balance"}
	source = Key{"source", "page", "value"}
	signal = Key{"source", "page", "weak"}
	guard  = Key{"guard", "row", "value"}
	total  = Key{"counter", "total", "value"}

	testSchema = Schema{BankTable: "bank", Observers: []Observer{
		{Name: "strong", Table: "source", Column: "value"},
		{Name: "weak", Table: "source", Column: "weak", IsWeak: true},
	}}
)

// testHistory has events by name. In it, a real time equals the timestamp that
// the oracle would allocate at that time.
type testHistory map[string]Event

func newSet(key Key, value string) Write {
	return Write{Operation: OperationSet, Key: key, Value: value}
}

func newAdd(deltas ...int64) Write { return Write{Operation: OperationAdd, Key: total, Deltas: deltas} }

func (h testHistory) addIntent(name string, startTimestamp uint64, writes ...Write) *Intent {
	receipt := Key{"receipt", name, "receipt"}
	intent := &Intent{StartTimestamp: startTimestamp, Writes: append(writes, newSet(receipt, "")), Receipt: receipt}
	h[name] = Event{Intent: intent, Time: int64(startTimestamp)}
	return intent
}

func (h testHistory) addOutcome(name string, outcome Outcome) {
	outcome.StartTimestamp = h[name].Intent.StartTimestamp
	h[name+" outcome"] = Event{Outcome: &outcome, Time: int64(max(outcome.StartTimestamp, outcome.CommitTimestamp))}
}

// addReceipt makes the final scan show that a transaction committed.
func (h testHistory) addReceipt(name string, commitTimestamp uint64) {
	read := h["final receipts"].Read
	read.Results = append(read.Results, Result{Key: h[name].Intent.Receipt, Timestamp: commitTimestamp})
	slices.SortFunc(read.Results, func(first, second Result) int { return compareKeys(first.Key, second.Key) })
}

func (h testHistory) removeReceipt(name string) {
	read := h["final receipts"].Read
	read.Results = slices.DeleteFunc(read.Results, func(result Result) bool { return result.Row == name })
}

func (h testHistory) addCommit(name string, startTimestamp, commitTimestamp uint64, writes ...Write) {
	h.addIntent(name, startTimestamp, writes...)
	h.addOutcome(name, Outcome{CommitTimestamp: commitTimestamp})
	h.addReceipt(name, commitTimestamp)
}

func (h testHistory) addRun(name, observer string, startTimestamp, commitTimestamp uint64) {
	intent := h.addIntent(name, startTimestamp)
	intent.Observer, intent.ObservedRows = observer, []string{source.Row}
	h.addReceipt(name, commitTimestamp)
}

func (h testHistory) check() Report {
	var events []Event
	for _, name := range slices.Sorted(maps.Keys(h)) {
		event := h[name]
		event.Location = name
		events = append(events, event)
	}
	return Check(events, testSchema)
}

func newValidHistory() testHistory {
	h := testHistory{"final receipts": {Read: &Read{Snapshot: 1000, Range: &Range{Table: "receipt"}, IsFinal: true}}}
	h.addCommit("first transfer", 10, 20, newSet(alice, "-5"), newSet(bob, "5"), newAdd(1, 7))
	h.addIntent("aborted transfer", 15, newSet(alice, "-9"), newSet(bob, "9"), newAdd(100))
	h.addOutcome("aborted transfer", Outcome{Error: "conflict"})
	h.addCommit("concurrent add", 16, 22, newAdd(1, -7))
	h.addIntent("undetermined transfer", 30, newSet(alice, "-8"), newSet(bob, "8"))
	h.addOutcome("undetermined transfer", Outcome{IsUndetermined: true})
	h.addReceipt("undetermined transfer", 40)
	h.addIntent("killed transfer", 45, newSet(alice, "-1"), newSet(bob, "1"))
	h.addCommit("deletion", 50, 60, Write{Operation: OperationDelete, Key: alice}, Write{Operation: OperationDelete, Key: bob})

	h["scan"] = Event{Read: &Read{Snapshot: 25, Range: &Range{Table: "bank"}, Results: []Result{{alice, "-5", 20, nil}, {bob, "5", 20, nil}}}}
	h["limited scan"] = Event{Read: &Read{Snapshot: 20, Range: &Range{Table: "bank", Limit: 1}, Results: []Result{{alice, "-5", 20, nil}}}}
	h["bounded scan"] = Event{Read: &Read{Snapshot: 20, Range: &Range{Table: "bank", Start: "b", End: "c", Column: "balance"}, Results: []Result{{bob, "5", 20, nil}}}}
	h["get"] = Event{Read: &Read{Snapshot: 49, Minimum: 45, Keys: []Key{bob, source, alice}, Results: []Result{{bob, "8", 40, nil}, {alice, "-8", 40, nil}}}}
	h["empty scan"] = Event{Read: &Read{Snapshot: 60, Range: &Range{Table: "bank"}}}
	h["early sum"] = Event{Read: &Read{Snapshot: 21, IsCounter: true, Keys: []Key{total}, Results: []Result{{Key: total, Sum: []int64{1, 7}}}}}
	h["late sum"] = Event{Read: &Read{Snapshot: 22, IsCounter: true, Range: &Range{Table: "counter"}, Results: []Result{{Key: total, Sum: []int64{2}}}}}
	// These overlap in real time, so either order is valid.
	h["slow allocation"] = Event{Allocation: &Allocation{Timestamp: 75, RequestTime: 70}, Time: 79}
	h["fast allocation"] = Event{Allocation: &Allocation{Timestamp: 72, RequestTime: 71}, Time: 73}

	h.addCommit("first change", 100, 110, newSet(source, "1"), Write{Operation: OperationNotify, Key: signal})
	h.addCommit("second change", 111, 112, newSet(source, "2"))
	h.addRun("first run", "strong", 120, 130)
	h.addCommit("third change", 121, 125, Write{Operation: OperationDelete, Key: source})
	h.addRun("second run", "strong", 140, 150)
	h.addRun("weak run", "weak", 122, 132)
	h.addRun("repeated weak run", "weak", 123, 133)
	h["watermark"] = Event{Watermark: &Watermark{Observer: "strong", Processed: 124, Visible: 130}}
	h["final watermark"] = Event{Watermark: &Watermark{Observer: "strong", Processed: 900, Visible: 901}}
	h["final weak watermark"] = Event{Watermark: &Watermark{Observer: "weak", Processed: 900, Visible: 901}}
	h.addCommit("first reader", 300, 310)
	h.addCommit("concurrent reader", 301, 311)
	h.addCommit("reader that writes", 320, 330, newSet(guard, "1"))
	h.addIntent("aborted reader", 321)
	h.addOutcome("aborted reader", Outcome{Error: "conflict"})
	for _, name := range []string{"first reader", "concurrent reader", "reader that writes", "aborted reader"} {
		h[name].Intent.ReadLocks = []Key{guard}
	}
	h["restored scan"] = Event{Read: &Read{Snapshot: 49, IsRestored: true, Range: &Range{Table: "bank"}, Results: []Result{{alice, "-8", 2000, nil}, {bob, "8", 2000, nil}}}}
	h["restored receipt"] = Event{Read: &Read{
		Snapshot: 49, IsRestored: true, Keys: []Key{h["undetermined transfer"].Intent.Receipt}, Results: []Result{{Key: h["undetermined transfer"].Intent.Receipt, Timestamp: 2000}},
	}}
	h["count"] = Event{Comparison: &Comparison{Check: "query_after_wait", Expected: "2", Actual: "2"}}
	h["timeout"] = Event{Failure: &Failure{Call: "get", Error: "timeout", IsExpected: true}}
	return h
}

func TestCheckAcceptsValidHistory(t *testing.T) {
	report := newValidHistory().check()
	require.Empty(t, report.Anomalies)
	require.Equal(t, map[string]int{"committed": 9, "aborted": 2, "undetermined_committed": 1, "killed_aborted": 1, "observer_committed": 4}, report.OutcomeCounts)
}

func TestCheckRejectsModifiedHistory(t *testing.T) {
	for _, test := range []struct {
		name   string
		modify func(testHistory)
		// expected has "check at location" for every anomaly.
		expected []string
	}{
		{"stale read", func(h testHistory) { h["get"].Read.Results[0] = Result{bob, "5", 20, nil} }, []string{"snapshot_read at get"}},
		{"future read", func(h testHistory) { h["get"].Read.Snapshot, h["get"].Read.Minimum = 39, 0 }, []string{"snapshot_read at get"}},
		{"wrong value", func(h testHistory) { h["get"].Read.Results[1].Value = "-7" }, []string{"snapshot_read at get"}},
		{"wrong commit timestamp", func(h testHistory) { h["get"].Read.Results[1].Timestamp = 41 }, []string{"snapshot_read at get"}},
		{"snapshot below minimum", func(h testHistory) { h["get"].Read.Snapshot = 44 }, []string{"snapshot_read at get"}},
		{"scan omits a row", func(h testHistory) { h["bounded scan"].Read.Results = nil }, []string{"snapshot_read at bounded scan"}},
		{"scan passes its end", func(h testHistory) { h["bounded scan"].Read.Range.End = "bob" }, []string{"snapshot_read at bounded scan"}},
		{"scan returns another column", func(h testHistory) { h["bounded scan"].Read.Range.Column = "name" }, []string{"snapshot_read at bounded scan"}},
		{"scan stops before its limit", func(h testHistory) { h["limited scan"].Read.Range.Limit = 2 }, []string{"snapshot_read at limited scan"}},
		{"scan out of order", func(h testHistory) { slices.Reverse(h["scan"].Read.Results) }, []string{"snapshot_read at scan"}},
		{"deleted cells return", func(h testHistory) { h["empty scan"].Read.Results = h["scan"].Read.Results }, []string{"snapshot_read at empty scan"}},
		{"partial commit", func(h testHistory) { h["scan"].Read.Results = h["scan"].Read.Results[:1] }, []string{"snapshot_read at scan", "bank_total at scan"}},
		{"acknowledged write lost", func(h testHistory) { h.removeReceipt("deletion") }, []string{"snapshot_read at final receipts"}},
		{"aborted write appears", func(h testHistory) { h.addReceipt("aborted transfer", 24) }, []string{"snapshot_read at final receipts"}},
		{"undetermined write appears without its receipt", func(h testHistory) { h.removeReceipt("undetermined transfer") }, []string{
			"snapshot_read at get", "restored_read at restored receipt", "restored_read at restored scan",
		}},
		{"receipt appears without its writes", func(h testHistory) { h.addReceipt("killed transfer", 47) }, []string{"snapshot_read at get", "restored_read at restored scan"}},
		{"delta applied twice", func(h testHistory) { h["early sum"].Read.Results[0].Sum = []int64{2, 14} }, []string{"counter_sum at early sum"}},
		{"delta lost", func(h testHistory) { h["late sum"].Read.Results[0].Sum = []int64{1, 7} }, []string{"counter_sum at late sum"}},
		{"overlapping writers commit", func(h testHistory) { h.addCommit("overlap", 55, 65, newSet(bob, "0")) }, []string{"write_conflict at overlap"}},
		{"writer commits before an overlapping reader", func(h testHistory) { h.addCommit("writer", 290, 305, newSet(guard, "0")) }, []string{
			"read_lock at first reader", "read_lock at concurrent reader",
		}},
		{"writer commits after an overlapping reader", func(h testHistory) {
			h.addCommit("late reader", 340, 350)
			h["late reader"].Intent.ReadLocks = []Key{guard}
			h.addCommit("writer", 345, 355, newSet(guard, "0"))
		}, []string{"read_lock at late reader"}},
		{"backup has another snapshot", func(h testHistory) { h["restored scan"].Read.Snapshot = 39 }, []string{"restored_read at restored scan"}},
		{"outcome changes", func(h testHistory) {
			h["settled outcome"] = Event{Outcome: &Outcome{StartTimestamp: 10}}
		}, []string{"outcome at settled outcome"}},
		{"outcome without intent", func(h testHistory) { delete(h, "aborted transfer") }, []string{"outcome at aborted transfer outcome"}},
		{"commit below start", func(h testHistory) { h.addCommit("inverted", 205, 200) }, []string{"outcome at inverted"}},
		{"receipt is never scanned", func(h testHistory) { h["killed transfer"].Intent.Receipt.Table = "other" }, []string{"outcome at killed transfer"}},
		{"timestamp decreases", func(h testHistory) {
			h["late allocation"] = Event{Allocation: &Allocation{Timestamp: 74, RequestTime: 80}, Time: 81}
		}, []string{"timestamp_order at late allocation"}},
		{"timestamp below an acknowledged commit", func(h testHistory) {
			h["late allocation"] = Event{Allocation: &Allocation{Timestamp: 59, RequestTime: 61}, Time: 62}
		}, []string{"timestamp_order at late allocation"}},
		{"timestamp repeats", func(h testHistory) { h["fast allocation"].Allocation.Timestamp = 75 }, []string{"timestamp_order at slow allocation"}},
		{"start timestamp repeats", func(h testHistory) { h.addIntent("twin", 45) }, []string{"timestamp_order at twin"}},
		{"observer runs again", func(h testHistory) { h.addRun("third run", "strong", 160, 170) }, []string{"exactly_once at third run"}},
		{"concurrent runs commit", func(h testHistory) { h.addRun("third run", "strong", 141, 151) }, []string{"exactly_once at third run"}},
		{"notification lost", func(h testHistory) { h.removeReceipt("second run") }, []string{"watermark at final watermark"}},
		{"weak notification lost", func(h testHistory) {
			h.removeReceipt("weak run")
			h.removeReceipt("repeated weak run")
		}, []string{"watermark at final weak watermark"}},
		{"processed timestamp ahead", func(h testHistory) { h["watermark"].Watermark.Processed = 125 }, []string{"watermark at watermark"}},
		{"visible timestamp behind", func(h testHistory) { h["watermark"].Watermark.Visible = 129 }, []string{"watermark at watermark"}},
		{"earlier change of another row unprocessed", func(h testHistory) {
			h.addCommit("other row", 90, 95, newSet(Key{"source", "other", "value"}, "1"))
		}, []string{"watermark at final watermark", "watermark at watermark"}},
		{"comparison differs", func(h testHistory) { h["count"].Comparison.Actual = "1" }, []string{"query_after_wait at count"}},
		{"undocumented error", func(h testHistory) { h["timeout"].Failure.IsExpected = false }, []string{"unexpected_error at timeout"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newValidHistory()
			test.modify(h)
			var actual []string
			anomalies := h.check().Anomalies
			for _, anomaly := range anomalies {
				actual = append(actual, anomaly.Check+" at "+anomaly.Location)
			}
			require.Equal(t, test.expected, actual, "%v", anomalies)
		})
	}
}
