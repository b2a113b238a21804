//go:build !linux

package cli

// raiseTimerSlack has an effect only on Linux.
func raiseTimerSlack() {}
