package knownbug

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

type outcomeRecorder struct {
	testing.TB
	outcome string
}

func (r *outcomeRecorder) Skipf(format string, arguments ...any) {
	r.outcome = "skip: " + fmt.Sprintf(format, arguments...)
}

func (r *outcomeRecorder) Fatalf(format string, arguments ...any) {
	r.outcome = "fail: " + fmt.Sprintf(format, arguments...)
}

func TestOnlyABugThatShowsSkipsItsTest(t *testing.T) {
	getOutcome := func(rowCount int) string {
		recorder := &outcomeRecorder{TB: t}
		ExpectFailure(recorder, "lost-row", func(t require.TestingT) { require.Equal(t, 2, rowCount, "row count") })
		return recorder.outcome
	}
	t.Setenv(FailVariable, "")
	require.Regexp(t, `(?s)^skip: known bug lost-row failed as expected: .*row count`, getOutcome(1))
	require.Regexp(t, `^fail: known bug lost-row did not show`, getOutcome(2))
	t.Setenv(FailVariable, "1")
	require.Regexp(t, `(?s)^fail: known bug lost-row: .*row count`, getOutcome(1))
}

func TestPanicOfCheckIsNoExpectedFailure(t *testing.T) {
	require.PanicsWithValue(t, "defect", func() { collectFailures(func(require.TestingT) { panic("defect") }) })
}
