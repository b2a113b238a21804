//go:build !linux

package cli

// requestHugePages has an effect only on Linux.
func requestHugePages(int) {}
