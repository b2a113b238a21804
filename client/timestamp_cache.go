package client

import (
	"sync"

	"github.com/cutwater/cutwater/proto/pb"
)

// maxCachedTimestampCount bounds acceptedTimestampCache, which is cleared when it is full.
const maxCachedTimestampCount = 1 << 14

// acceptedTimestampCache has the untagged timestamps that the coordinators have accepted. An entry
// is valid only for the epoch that the client knew before that call, since a rollback begins a new one.
type acceptedTimestampCache struct {
	mutex  sync.Mutex
	epochs map[Timestamp]*pb.OracleEpoch
}

func (a *acceptedTimestampCache) containsTimestamp(timestamp Timestamp, epoch *pb.OracleEpoch) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	cachedEpoch := a.epochs[timestamp]
	return cachedEpoch != nil && cachedEpoch.StartTimestamp == epoch.GetStartTimestamp() && cachedEpoch.TagMask == epoch.GetTagMask()
}

// addTimestamp ignores a tagged timestamp, since the check of a checkpoint must be exact.
func (a *acceptedTimestampCache) addTimestamp(timestamp Timestamp, epoch *pb.OracleEpoch) {
	if _, isTagged := timestamp.GetTag(); isTagged {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.epochs == nil || len(a.epochs) >= maxCachedTimestampCount {
		a.epochs = map[Timestamp]*pb.OracleEpoch{}
	}
	a.epochs[timestamp] = epoch
}
