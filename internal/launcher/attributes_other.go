//go:build !linux

package launcher

import "syscall"

// newProcessAttributes puts a node in its own process group, so that a terminal's
// SIGINT reaches only the launcher.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
