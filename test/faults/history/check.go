package history

import "fmt"

// The values of Anomaly.Check, apart from those of Comparison.Check.
const (
	CheckOutcome         = "outcome"
	CheckSnapshotRead    = "snapshot_read"
	CheckCounterSum      = "counter_sum"
	CheckWriteConflict   = "write_conflict"
	CheckReadLock        = "read_lock"
	CheckRestoredRead    = "restored_read"
	CheckBankTotal       = "bank_total"
	CheckTimestampOrder  = "timestamp_order"
	CheckExactlyOnce     = "exactly_once"
	CheckWatermark       = "watermark"
	CheckUnexpectedError = "unexpected_error"
)

// Schema tells Check what the tables of a workload mean.
type Schema struct {
	// BankTable holds decimal balances whose total is zero at every snapshot.
	BankTable string
	Observers []Observer
}

// Observer describes an observer that was registered before the first write.
type Observer struct {
	Name, Table, Column string
	IsWeak              bool
}

// Anomaly is a broken promise.
type Anomaly struct {
	Check string
	// Location is that of the event which shows the anomaly.
	Location    string
	Description string
}

// String returns the anomaly as one message.
func (a Anomaly) String() string {
	return fmt.Sprintf("%s at %s: %s", a.Check, a.Location, a.Description)
}

// Report is the result of Check.
type Report struct {
	Anomalies []Anomaly
	// CheckCounts has the number of evaluations of each check.
	CheckCounts map[string]int
	// OutcomeCounts has the number of transactions with each type of outcome.
	OutcomeCounts map[string]int
}

type checker struct {
	Report
	schema Schema
	events []Event
	// transactions is indexed by start timestamp, and committed is in commit order.
	transactions map[uint64]*transaction
	committed    []*transaction
}

// Check evaluates every check on a history, in any order of its events. The
// history must have a final scan of each table that holds receipts.
func Check(events []Event, schema Schema) Report {
	c := &checker{schema: schema, events: events, Report: Report{CheckCounts: map[string]int{}, OutcomeCounts: map[string]int{}}}
	c.settleTransactions()
	cells, counters := buildVersions(c.committed)
	c.checkTimestampOrder()
	c.checkWriteConflicts(cells)
	c.checkReadLocks(cells)
	for _, event := range events {
		switch {
		case event.Read != nil && event.Read.IsCounter:
			c.checkRead(CheckCounterSum, event, counters)
		case event.Read != nil:
			c.checkRead(CheckSnapshotRead, event, cells)
			c.checkBankTotal(event)
		case event.Comparison != nil:
			comparison := event.Comparison
			if c.CheckCounts[comparison.Check]++; comparison.Expected != comparison.Actual {
				c.report(comparison.Check, event.Location, "%s: expected %q, actual %q", comparison.Subject, comparison.Expected, comparison.Actual)
			}
		case event.Failure != nil:
			if c.CheckCounts[CheckUnexpectedError]++; !event.Failure.IsExpected {
				c.report(CheckUnexpectedError, event.Location, "%s: %s", event.Failure.Call, event.Failure.Error)
			}
		}
	}
	for _, observer := range schema.Observers {
		c.checkObserver(observer)
	}
	return c.Report
}

func (c *checker) report(check, location, format string, arguments ...any) {
	c.Anomalies = append(c.Anomalies, Anomaly{Check: check, Location: location, Description: fmt.Sprintf(format, arguments...)})
}
