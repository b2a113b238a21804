// Package knownbug marks the test of an open bug as expected to fail.
//
// The test sets its scenario up as any other does, forcing the interleaving, and ends with
// the assertions that the bug breaks:
//
//	knownbug.ExpectFailure(t, "export-drops-rows", func(t require.TestingT) {
//		require.Equal(t, expectedRows, exportedRows)
//	})
//
// The table of docs/known-issues.md has a row for each name. The fix of a bug removes the row and
// the call, and keeps the assertions.
package knownbug

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FailVariable names the environment variable that, unless empty, makes a known bug fail its test.
const FailVariable = "CUTWATER_FAIL_KNOWN_BUGS"

// ExpectFailure runs check, whose assertions the bug bugName breaks, and ends the test as
// skipped, with the failure as the reason. The test fails if the bug does not show.
func ExpectFailure(t testing.TB, bugName string, check func(require.TestingT)) {
	t.Helper()
	switch failures := collectFailures(check); {
	case len(failures) == 0:
		t.Fatalf("known bug %s did not show; if it is fixed, remove the mark and its row in docs/known-issues.md",
			bugName)
	case os.Getenv(FailVariable) != "":
		t.Fatalf("known bug %s: %s", bugName, strings.Join(failures, "\n"))
	default:
		t.Skipf("known bug %s failed as expected: %s", bugName, strings.Join(failures, "\n"))
	}
}

// failureRecorder is a require.TestingT that fails no test.
type failureRecorder struct{ failures []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.failures = append(r.failures, fmt.Sprintf(format, arguments...))
}

// FailNow unwinds the stack to collectFailures.
func (r *failureRecorder) FailNow() { panic(r) }

func collectFailures(check func(require.TestingT)) (failures []string) {
	recorder := &failureRecorder{}
	defer func() {
		if value := recover(); value != nil && value != any(recorder) {
			panic(value)
		}
		failures = recorder.failures
	}()
	check(recorder)
	return nil
}
