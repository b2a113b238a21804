package simruntime

import (
	"runtime"
	"testing/synctest"
)

// Seed seeds the generator of the bubble, of which a process may have only one.
func Seed(seed uint64) { swapRandomState(seed) }

// CollectGarbage runs the garbage collector. One goroutine of the bubble must call it at
// fixed virtual times, since the volume of allocations differs a little from run to run.
func CollectGarbage() {
	// A collection reorders the ready goroutines, so there must be none.
	synctest.Wait()
	defer swapRandomState(swapRandomState(0))
	runtime.GC()
	forgetFreedAddresses()
}
