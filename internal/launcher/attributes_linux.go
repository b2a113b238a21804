package launcher

import "syscall"

// newProcessAttributes puts a node in its own process group, so that a terminal's
// SIGINT reaches only the launcher. The parent death signal also ends a node that
// is stopped, and so cannot see its stdin close.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
