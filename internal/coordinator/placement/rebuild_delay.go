package placement

import "time"

// rebuildBytesPerSecond converts the bytes that a rebuild would copy to the wait that they justify.
const rebuildBytesPerSecond = 600e6

// ComputeRebuildDelays returns how long to wait for the return of each of silentStores, by its ID.
// The stores of one failure domain probably share a cause, and so add up their bytes: 320 GB give
// 9 minutes, and a zone of 42 TB gives 19 hours.
func ComputeRebuildDelays(silentStores []Store, shards []Shard) map[uint64]time.Duration {
	delays, domainDelays := map[uint64]time.Duration{}, map[string]time.Duration{}
	for _, store := range silentStores {
		delays[store.ID] = 0
	}
	for index := range shards {
		for _, replica := range shards[index].Replicas {
			if _, isSilent := delays[replica.Store]; isSilent {
				delays[replica.Store] += time.Duration(float64(shards[index].DiskBytes) / rebuildBytesPerSecond * float64(time.Second))
			}
		}
	}
	for _, store := range silentStores {
		domainDelays[store.FailureDomain] += delays[store.ID]
	}
	for _, store := range silentStores {
		if store.FailureDomain != "" {
			delays[store.ID] = domainDelays[store.FailureDomain]
		}
	}
	return delays
}
