package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/cutwater/cutwater/test/faults/operator"
)

// The durations are short, so that one run has repairs, merges and collections.
const (
	replicaCount = 3
	workerCount  = 2
	clientCount  = 2
	// loadIntervalFactor lightens the load. More seeds find more than more transactions in each.
	loadIntervalFactor = 3

	faultPhaseDuration = 15 * time.Second
	mergeDelay         = 3 * time.Second
	retention          = 3 * time.Second
	deadStoreTimeout   = 4 * time.Second
)

// config is what a seed selects before its cluster starts. Bugs that need an extreme,
// such as a slow disk on a fast network, rarely show with one setting for all seeds.
type config struct {
	StoreCount, MaxForcedShardCount            int
	SplitBytes, LogRetentionBytes, MemoryBytes int64
	// Each write to a connection, and each fsync, takes one to three times its latency.
	NetworkLatency, SyncLatency time.Duration
	// UsesRelays makes the oracle direct its clients to timestamp relays.
	UsesRelays, FollowsFeed bool
}

func drawConfig(random *rand.Rand) config {
	return config{
		StoreCount:          operator.Choose(random, 3, 4, 4, 5),
		MaxForcedShardCount: operator.Choose(random, 7, 10),
		SplitBytes:          operator.Choose[int64](random, 256<<10, 1<<20),
		LogRetentionBytes:   operator.Choose[int64](random, 16<<10, 128<<10, 4<<20),
		MemoryBytes:         operator.Choose[int64](random, 1<<20, 32<<20),
		NetworkLatency:      operator.Choose(random, 250*time.Microsecond, time.Millisecond, 4*time.Millisecond, 4*time.Millisecond),
		SyncLatency:         operator.Choose(random, 250*time.Microsecond, time.Millisecond, 4*time.Millisecond),
		UsesRelays:          random.IntN(3) == 0,
		FollowsFeed:         random.IntN(4) == 0,
	}
}

// drawDuration returns a duration in [low, high]. Like every use of the global generator
// inside the bubble, it is a function of the seed and of the execution so far.
func drawDuration(low, high time.Duration) time.Duration { return low + rand.N(high-low+1) }

// drawLatency returns one to three times unit, such that it ends on a multiple of unit.
// Events then coincide, and so race with each other and share batches, as on a busy machine.
func drawLatency(unit time.Duration) time.Duration {
	return time.Until(time.Now().Add((2 + rand.N[time.Duration](2)) * unit).Truncate(unit))
}
