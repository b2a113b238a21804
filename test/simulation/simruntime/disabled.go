//go:build !simruntime

package simruntime

// IsEnabled reports whether the binary has the patched runtime.
const IsEnabled = false

const unavailableMessage = "the binary was not built with simruntime.GetBuildFlags"

// Process is a group of goroutines that can be paused. The zero value is ready.
type Process struct{}

// Run calls action. The goroutines that it starts belong to the process, and so do their
// descendants. The functions of time.AfterFunc belong to none.
func (*Process) Run(func()) { panic(unavailableMessage) }

// Pause stops each goroutine of the process at its next wait, as SIGSTOP does. The clock goes on.
func (*Process) Pause() { panic(unavailableMessage) }

// Resume ends Pause.
func (*Process) Resume() { panic(unavailableMessage) }

func swapRandomState(uint64) uint64 { panic(unavailableMessage) }

func forgetFreedAddresses() { panic(unavailableMessage) }
