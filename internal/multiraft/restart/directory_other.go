//go:build !linux

package restart

import (
	"fmt"
	"runtime"
)

// PrepareDirectory fails: only on Linux is a directory known to be in memory.
func PrepareDirectory(uint64, string) (string, error) {
	return "", fmt.Errorf("a restart record needs the tmpfs of Linux, and this system is %s", runtime.GOOS)
}
