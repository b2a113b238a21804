package cli

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// raiseTimerSlack lets the kernel end each sleep of this process up to a millisecond late,
// which is already the resolution of Go's timers. After every wake-up the runtime's monitor
// thread polls at intervals of 20 µs. On virtual machines that was a fifth of a lightly
// loaded store's CPU time: see journal/decisions/aligned-rounds.md.
//
// New threads inherit the value. A binary that was built with cgo refuses the call, and
// only lacks this gain.
func raiseTimerSlack() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0)
}
