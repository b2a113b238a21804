package assignment

import (
	"cmp"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// A transaction touches most stores, so a worker that reaches one leader on no path
// commits nothing, and would go on claiming the rows of all its stores.

// exclusionDuration is how long such a worker stands by. It then sends no request to the
// store, so only another try shows whether the fault has ended.
const exclusionDuration = 5 * time.Minute

// includesLeader reports whether a live store that leads a shard is at one of addresses.
func (s Stores) includesLeader(addresses []string) bool {
	return len(addresses) > 0 && slices.ContainsFunc(s.Directory.GetStores(), func(store *pb.StoreRecord) bool {
		return slices.Contains(addresses, store.Address) && s.IsLive(store.NodeId) && s.IsLeader(store.NodeId)
	})
}

func (w *worker) isExcluded(now time.Time) bool { return now.Before(w.exclusionEnd) }

// updateExclusion reports whether caller is to have no store. It waits for leaseTimeout,
// since a store that has just died still counts as live.
func (p *pool) updateExclusion(caller *worker, isCutOff bool, now time.Time) bool {
	if !isCutOff {
		caller.cutOffTime = time.Time{}
	} else if caller.cutOffTime = cmp.Or(caller.cutOffTime, now); now.Sub(caller.cutOffTime) >= leaseTimeout {
		caller.exclusionEnd = now.Add(exclusionDuration)
	}
	if caller.isExcluded(now) {
		for _, other := range p.workers {
			// Failing workers activate no further one, so they yield to a worker whose fault may have ended.
			mayHaveHealed := len(p.active) >= maxFailingWorkers && other.cutOffTime.IsZero() && other.exclusionEnd.Before(caller.exclusionEnd)
			if (!other.isExcluded(now) || (isCutOff && mayHaveHealed)) && !now.After(other.expiry) {
				return true
			}
		}
	}
	return false
}
