package assignment

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// A transaction touches most stores, so a worker that reaches one leader on no path
// commits nothing, and would go on claiming the rows of all its stores. A worker without CPU counts as cut off too.

// exclusionDuration is how long such a worker stands by. It goes on probing the store, and
// each of its reports renews the exclusion until the fault has ended.
const exclusionDuration = 3 * maxStandbyDelay

// exclusionRetention is how long the exclusion state of an expired worker is kept.
const exclusionRetention = 5 * time.Minute

// includesLeader reports whether a live store that leads a shard is at one of addresses.
func (s Stores) includesLeader(addresses []string) bool {
	return len(addresses) > 0 && slices.ContainsFunc(s.Directory.GetStores(), func(store *pb.StoreRecord) bool {
		return slices.Contains(addresses, store.Address) && s.IsLive(store.NodeId) && s.IsLeader(store.NodeId)
	})
}

// IsExcluded reports whether a worker gets no store while another can serve.
func (t *Table) IsExcluded(observer string, workerID uint64, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w := t.getPool(observer, now).workers[workerID]
	return w != nil && w.isExcluded(now)
}

func (w *worker) isExcluded(now time.Time) bool {
	return now.Before(w.exclusionEnd)
}

// updateExclusion reports whether caller is to have no store. It waits for leaseTimeout,
// since a store that has just died still counts as live.
func (p *pool) updateExclusion(caller *worker, request *pb.AssignmentRequest, stores Stores, now time.Time) bool {
	isCutOff := request.IsStarved || stores.includesLeader(request.UnreachableAddresses)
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

// saveExclusion keeps the exclusion state of an expired worker for exclusionRetention, since
// the calls of a worker on a delayed link can be more than leaseTimeout apart.
func (p *pool) saveExclusion(expired *worker, now time.Time) {
	if expired.cutOffTime.IsZero() && !expired.isExcluded(now) {
		return
	}
	maps.DeleteFunc(p.expiredCutOff, func(_ uint64, w *worker) bool { return now.Sub(w.expiry) > exclusionRetention })
	p.expiredCutOff[expired.id] = expired
}

// restoreExclusion gives caller the state that saveExclusion kept under its ID, if any.
func (p *pool) restoreExclusion(caller *worker) {
	if expired := p.expiredCutOff[caller.id]; expired != nil {
		caller.cutOffTime, caller.exclusionEnd = expired.cutOffTime, expired.exclusionEnd
		delete(p.expiredCutOff, caller.id)
	}
}
