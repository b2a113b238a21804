//go:build simruntime

package simruntime

import "runtime"

// IsEnabled reports whether the binary has the patched runtime.
const IsEnabled = true

// Process is a group of goroutines that can be paused.
type Process = runtime.SimulatedProcess

var swapRandomState, forgetFreedAddresses = runtime.SwapBubbleRandomState, runtime.ForgetFreedAddresses
