package input

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpilledRecordsKeepTheirOutcomes(t *testing.T) {
	// The first response stays unlinked, so all records wait behind it.
	text := formatWARCRecord(0) + strings.Replace(formatWARCRecord(1), "Type: response", "Type: revisit", 1) +
		strings.Join(formatDatedFetches(t, "GET/a -/a POST/b -/b GET/c -/c"), "") + formatWARCRecord(2)
	readWithFreeBytes := func(freeBytes int64) (records []Record, err error) {
		options := testOptions
		options.Budget = NewBudget(1)
		require.True(t, options.Budget.queuedBytes.TryAcquire(maxQueuedBytes-freeBytes))
		err = ReadRecords(t.Context(), strings.NewReader(text), options, func(record Record) error {
			if record.Revisit != nil {
				record.Line, record.Revisit = record.Revisit.AppendTo(nil), nil
			}
			records = append(records, record)
			return nil
		})
		require.True(t, options.Budget.queuedBytes.TryAcquire(freeBytes), "the budget is returned")
		return records, err
	}
	expected, err := readWithFreeBytes(maxQueuedBytes)
	require.NoError(t, err)
	for _, freeBytes := range []int64{0, 500} {
		actual, err := readWithFreeBytes(freeBytes)
		require.NoError(t, err)
		require.ElementsMatch(t, expected, actual)
	}

	t.Setenv("TMPDIR", t.TempDir()+"/absent")
	_, err = readWithFreeBytes(0)
	require.ErrorIs(t, err, ErrTemporaryFile)
}
