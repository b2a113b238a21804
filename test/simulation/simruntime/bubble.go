package simruntime

import (
	"runtime"
	"runtime/metrics"
	"testing/synctest"
)

// garbageBytes is the allocation between two collections.
const garbageBytes = 64 << 20

// Seed seeds the generator of the bubble, of which a process may have only one.
func Seed(seed uint64) { swapRandomState(seed) }

// CollectGarbage runs the garbage collector if that is due, without any effect on the
// bubble's execution. One goroutine of the bubble must call it regularly.
func CollectGarbage() {
	// A collection reorders the ready goroutines, so there must be none.
	synctest.Wait()
	defer swapRandomState(swapRandomState(0))
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	if metrics.Read(samples); samples[0].Value.Uint64() > samples[1].Value.Uint64()+garbageBytes {
		runtime.GC()
		forgetFreedAddresses()
	}
}
