package gateway

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/cutwater/cutwater/internal/network/security"
)

// maxHeldToFreeRatio bounds what one token holds of a sharedSemaphore, relative to what stays
// free. So it gets three quarters of what the other tokens leave.
const maxHeldToFreeRatio = 3

// sharedSemaphore is a limit that no token below security.ScopeAdmin can exhaust.
type sharedSemaphore struct {
	total *semaphore.Weighted
	// mutex also hides from other requests the units that tryGrow acquires only as a check.
	mutex       sync.Mutex
	heldByToken map[string]int64
}

func newSharedSemaphore(size int64) *sharedSemaphore {
	return &sharedSemaphore{total: semaphore.NewWeighted(size), heldByToken: map[string]int64{}}
}

// tokenShare is a sharedSemaphore as the requests of one token use it.
type tokenShare struct {
	shared    *sharedSemaphore
	tokenName string
	isLimited bool
}

func (s *sharedSemaphore) getShare(incoming *request) tokenShare {
	return tokenShare{s, incoming.tokenName, incoming.grantedScope < security.ScopeAdmin}
}

// TryAcquire does not wait.
func (s tokenShare) TryAcquire(unitCount int64) bool { return s.tryGrow(0, unitCount) }

// tryGrow makes a request that has heldCount units hold totalCount. The only request of a token may take all.
func (s tokenShare) tryGrow(heldCount, totalCount int64) bool {
	s.shared.mutex.Lock()
	defer s.shared.mutex.Unlock()
	otherCount, freeCount := s.shared.heldByToken[s.tokenName]-heldCount, int64(0)
	if s.isLimited && otherCount > 0 {
		freeCount = (otherCount + totalCount + maxHeldToFreeRatio - 1) / maxHeldToFreeRatio
	}
	if !s.shared.total.TryAcquire(totalCount - heldCount + freeCount) {
		return false
	}
	s.shared.total.Release(freeCount)
	s.shared.heldByToken[s.tokenName] = otherCount + totalCount
	return true
}

// Release returns units that the token holds.
func (s tokenShare) Release(unitCount int64) {
	s.shared.mutex.Lock()
	defer s.shared.mutex.Unlock()
	s.shared.heldByToken[s.tokenName] -= unitCount
	s.shared.total.Release(unitCount)
}

// describeLimit returns the end of a refusal's message.
func (s tokenShare) describeLimit() string {
	if !s.isLimited {
		return ""
	}
	return "; a token without scope admin gets three quarters of what other tokens leave"
}
