// Package simruntime makes a bubble of testing/synctest nearly deterministic, and lets a test
// pause groups of its goroutines. Go offers neither, so the package patches a few lines
// of the runtime through "go build -overlay". The code under test needs no change.
//
// A binary that is built with GetBuildFlags and run with Environment differs in this:
//
//   - Map iteration, select, the order of ready goroutines and of simultaneous timers,
//     math/rand and hash/maphash all draw from one generator, which Seed seeds.
//   - A goroutine runs until it blocks: neither time nor a system call preempts it. The
//     exception is the retry loop of gRPC.
//   - A goroutine that waits for a mutex counts as blocked, so the clock advances.
//   - The garbage collector runs only in CollectGarbage, and leaves each sync.Pool alone.
package simruntime

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Environment has the variables that the patched binary needs.
var Environment = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off", "TZ=UTC"}

// These are the files that the overlay adds.
var (
	//go:embed runtime_extension.go.txt
	runtimeExtension string
	//go:embed maps_extension.go.txt
	mapsExtension string
)

// patches each replace all occurrences of a text in a file of the standard library.
var patches = []struct{ fileName, original, replacement string }{
	// Addresses differ from run to run, so they must not decide the order of a map.
	{"internal/runtime/maps/map.go", "typ.Hasher(", "hashKey(typ, "},
	{"internal/runtime/maps/runtime.go", "typ.Hasher(", "hashKey(typ, "},
	{"internal/runtime/maps/runtime_fast64.go", "typ.Hasher(", "hashKey(typ, "},
	{"internal/runtime/maps/table.go", "typ.Hasher(", "hashKey(typ, "},
	{"runtime/alg.go", "if t.TFlag&abi.TFlagRegularMemory != 0 {", "if isAddress(t) { return hashAddress(*(*uintptr)(p), h) }; " +
		"if t.TFlag&abi.TFlagRegularMemory != 0 && !t.Pointers() {"},
	{"runtime/alg.go", "key[i] = bootstrapRand()", "key[i] = drawSimulationRandom(&outerRandomState)"},
	{"runtime/alg.go", "uintptr(bootstrapRand())", "uintptr(drawSimulationRandom(&outerRandomState))"},
	{"runtime/chan.go", "func makechan(t *chantype, size int) *hchan {", "func makechan(t *chantype, size int) *hchan { preemptBusyLoop();"},
	{"runtime/mem_linux.go", "if debug.disablethp != 0 {", "if sysHugePageOS(v, n); debug.disablethp != 0 {"},
	{"runtime/mgc.go", "if poolcleanup != nil {", "if false {"},
	{"runtime/proc.go", "func ready(gp *g, traceskip int, next bool) {", "func readyOriginal(gp *g, traceskip int, next bool) {"},
	{"runtime/proc.go", "func retake(now int64) uint32 {", "func retake(now int64) uint32 { return 0;"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble", "newg.bubble, newg.process = callergp.bubble, callergp.process"},
	// The runtime's own goroutines advance schedtick, at moments of real time.
	{"runtime/proc.go", "if pp.schedtick%61 == 0 &&", "if false &&"},
	{"runtime/rand.go", "func rand() uint64 {", "func randOriginal() uint64 {"},
	{"runtime/runtime2.go", "bubble  *synctestBubble", "bubble *synctestBubble; process *SimulatedProcess"},
	{"runtime/runtime2.go", "var isIdleInSynctest = [len(waitReasonStrings)]bool{", "var isIdleInSynctest = [len(waitReasonStrings)]bool{" +
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	// sync.Mutex measures the starvation of its waiters with this clock.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 { if b := getg().bubble; b != nil { return b.now };"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulationRandom(&bubbleRandomState))"},
}

// GetBuildFlags writes the overlay for the toolchain at goRoot into directory, and returns
// the flags of "go build" or "go test" that apply it together with further build tags.
func GetBuildFlags(goRoot, directory string, tags ...string) ([]string, error) {
	sourceDirectory := filepath.Join(goRoot, "src")
	sources := map[string]string{"runtime/simulation.go": runtimeExtension, "internal/runtime/maps/simulation.go": mapsExtension}
	for _, patch := range patches {
		if sources[patch.fileName] == "" {
			content, err := os.ReadFile(filepath.Join(sourceDirectory, patch.fileName))
			if err != nil {
				return nil, err
			}
			sources[patch.fileName] = string(content)
		}
		if !strings.Contains(sources[patch.fileName], patch.original) {
			return nil, fmt.Errorf("%q is not in %s of %s: adapt the patch to this release of Go", patch.original, patch.fileName, sourceDirectory)
		}
		sources[patch.fileName] = strings.ReplaceAll(sources[patch.fileName], patch.original, patch.replacement)
	}
	replacements := map[string]string{}
	for fileName, source := range sources {
		path := filepath.Join(directory, strings.ReplaceAll(fileName, "/", "_"))
		if err := os.WriteFile(path, []byte(source), 0o644); err != nil {
			return nil, err
		}
		replacements[filepath.Join(sourceDirectory, fileName)] = path
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return nil, err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return []string{"-overlay", overlayPath, "-tags", strings.Join(append(tags, "simruntime"), ",")}, os.WriteFile(overlayPath, overlay, 0o644)
}
