package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

// transaction is an Intent with its outcome.
type transaction struct {
	*Intent
	location string
	// The commit timestamp was requested after intentTime and received before
	// answerTime.
	intentTime, answerTime int64
	// commitTimestamp is zero if the transaction aborted.
	commitTimestamp             uint64
	isAnswered, wasUndetermined bool
}

func (t *transaction) String() string {
	return fmt.Sprintf("transaction %d (%s, commit timestamp %d)", t.StartTimestamp, t.location, t.commitTimestamp)
}

// settleTransactions gives each transaction the outcome that its client was told
// or, failing that, the one that its receipt shows. The other checks then hold the
// cluster to that outcome.
func (c *checker) settleTransactions() {
	c.transactions = map[uint64]*transaction{}
	receiptTimestamps, hasFinalScan := map[Key]uint64{}, map[string]bool{}
	for _, event := range c.events {
		if intent := event.Intent; intent != nil {
			if other := c.transactions[intent.StartTimestamp]; other != nil {
				c.report(CheckTimestampOrder, event.Location, "start timestamp %d is also that of the transaction at %s", intent.StartTimestamp, other.location)
			}
			c.transactions[intent.StartTimestamp] = &transaction{Intent: intent, location: event.Location, intentTime: event.Time, answerTime: math.MaxInt64}
		}
		if read := event.Read; read != nil && !read.IsCounter && !read.IsRestored {
			for _, result := range read.Results {
				receiptTimestamps[result.Key] = result.Timestamp
			}
			if read.IsFinal && read.Range.isWholeTable() && read.Range.Column == "" {
				hasFinalScan[read.Range.Table] = true
			}
		}
	}
	for _, event := range c.events {
		if event.Outcome != nil {
			c.applyOutcome(event)
		}
	}
	for _, startTimestamp := range slices.Sorted(maps.Keys(c.transactions)) {
		t := c.transactions[startTimestamp]
		c.CheckCounts[CheckOutcome]++
		if !hasFinalScan[t.Receipt.Table] {
			c.report(CheckOutcome, t.location, "no final scan covers the receipt %s", t.Receipt)
		}
		if !t.isAnswered {
			t.commitTimestamp = receiptTimestamps[t.Receipt]
		}
		c.OutcomeCounts[t.classifyOutcome()]++
		if t.commitTimestamp == 0 {
			continue
		}
		if t.commitTimestamp <= t.StartTimestamp {
			c.report(CheckOutcome, t.location, "%s committed at or below its start timestamp", t)
		}
		c.committed = append(c.committed, t)
	}
	slices.SortStableFunc(c.committed, func(first, second *transaction) int {
		return cmp.Compare(first.commitTimestamp, second.commitTimestamp)
	})
}

func (c *checker) applyOutcome(event Event) {
	outcome := event.Outcome
	switch t := c.transactions[outcome.StartTimestamp]; {
	case t == nil:
		c.report(CheckOutcome, event.Location, "transaction %d has no intent", outcome.StartTimestamp)
	case outcome.IsUndetermined:
		t.wasUndetermined = true
	case t.isAnswered && t.commitTimestamp != outcome.CommitTimestamp:
		c.report(CheckOutcome, event.Location, "%s has a second outcome, with commit timestamp %d", t, outcome.CommitTimestamp)
	default:
		t.isAnswered, t.commitTimestamp, t.answerTime = true, outcome.CommitTimestamp, event.Time
	}
}

func (t *transaction) classifyOutcome() string {
	outcome := "committed"
	if t.commitTimestamp == 0 {
		outcome = "aborted"
	}
	switch {
	case t.Observer != "":
		return "observer_" + outcome
	case t.wasUndetermined:
		return "undetermined_" + outcome
	case !t.isAnswered:
		return "killed_" + outcome
	default:
		return outcome
	}
}
