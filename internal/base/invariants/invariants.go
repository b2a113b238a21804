// Package invariants switches on checks that are too costly for production. They run in
// a build with the tag "invariants":
//
//	if invariants.Enabled {
//		invariants.Check(commitTimestamp > stableTimestamp, "commit at %d is not above %d", ...)
//	}
//
// Enabled is a constant, so other builds do not evaluate the arguments.
package invariants

import (
	"fmt"
)

// Check panics unless condition holds.
func Check(condition bool, format string, arguments ...any) {
	if !condition {
		Fail(format, arguments...)
	}
}

// Fail panics. A check of each key uses it, since the arguments of Check are allocated in any case.
func Fail(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
