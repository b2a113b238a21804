package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/drainrate"
	"github.com/cutwater/cutwater/linkindex"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Ingest slows down once the ranking views lag by these, so bulk requests yield first.
	maxRankingLag, maxBulkRankingLag = 10 * time.Second, 8 * time.Second
	// A request pays in advance for up to maxPrepaidBodyBytes of its body, and then for chargeBytes of pages at a
	// time. So a long body is slowed while it is read, and does not make other requests wait for all of it.
	maxPrepaidBodyBytes, chargeBytes = 1 << 20, 256 << 10
	// sizeRatioWeight is the weight of one request in admission.sizeRatio.
	sizeRatioWeight = 0.1
)

// admission applies the decisions of a drainrate.Controller to the requests of one batcher.
type admission struct {
	getRankingLag func() time.Duration

	mutex      sync.Mutex
	controller *drainrate.Controller
	// sizeRatio is the recent cost of the pages of a request for each byte of its body.
	sizeRatio float64
}

func newAdmission(config Config) *admission {
	lag := maxRankingLag
	if config.IsBulk {
		lag = maxBulkRankingLag
	}
	return &admission{getRankingLag: config.GetRankingLag, controller: drainrate.NewController(lag), sizeRatio: 0.5}
}

// getCost estimates the work of indexing pages, in the unit of the controller.
func getCost(pageCount, byteCount int) float64 {
	return float64(pageCount*pageOverheadBytes + byteCount)
}

// waitForDecision calls decide, with the mutex held, until it admits or refuses. subject names what is backlogged.
func (a *admission) waitForDecision(ctx context.Context, subject string, decide func(time.Time) drainrate.Decision) error {
	for {
		a.mutex.Lock()
		decision := decide(time.Now())
		a.mutex.Unlock()
		if decision.RetryAfter > 0 {
			if decision.IsRankingLate {
				subject = "the ranking views"
			}
			failure := newOverloadError("changes arrive faster than they are indexed, and earlier ones wait for %s", subject)
			failure.RetryAfter = decision.RetryAfter
			return failure
		}
		if decision.Delay > 0 {
			if err := rpc.Sleep(ctx, decision.Delay); err != nil {
				return fmt.Errorf("wait until earlier changes are indexed: %w", err)
			}
		}
		if !decision.IsHeld {
			return nil
		}
	}
}

// admitRequest waits for the turn of s, whose body has bodyBytes, or an unknown size if that is negative.
func (a *admission) admitRequest(ctx context.Context, s *Submission, bodyBytes int64) error {
	s.bodyBytes, s.usedShards = bodyBytes, map[uint64]bool{}
	return a.waitForDecision(ctx, "a worker", func(now time.Time) drainrate.Decision {
		a.controller.RecordRankingLag(a.getRankingLag(), now)
		if s.prepaidCost = chargeBytes; bodyBytes >= 0 {
			s.prepaidCost = a.sizeRatio * float64(min(bodyBytes, maxPrepaidBodyBytes))
		}
		return a.controller.AdmitRequest(s.prepaidCost, now)
	})
}

// admitPage waits until the shard of version, and the cluster, have capacity for it.
func (a *admission) admitPage(ctx context.Context, s *Submission, shardID uint64, version linkindex.Version) error {
	cost, isFirst := getCost(1, version.CountWrittenBytes()), !s.usedShards[shardID]
	err := a.waitForDecision(ctx, "a worker in the shard of one of its pages", func(now time.Time) drainrate.Decision {
		return a.controller.AdmitPage(shardID, cost, isFirst, now)
	})
	if err != nil {
		s.bodyBytes = 0
		return err
	}
	s.usedShards[shardID], s.cost = true, s.cost+cost
	// A request may exceed its estimate by chargeBytes without a wait, and finishRequest settles the rest.
	if s.cost < s.prepaidCost+chargeBytes {
		return nil
	}
	return a.waitForDecision(ctx, "", func(now time.Time) drainrate.Decision {
		a.controller.RecordRankingLag(a.getRankingLag(), now)
		unpaidCost := s.cost - s.prepaidCost
		s.prepaidCost = s.cost
		return drainrate.Decision{Delay: a.controller.Charge(unpaidCost, now)}
	})
}

// finishRequest settles the difference between what s has paid and submitted.
func (a *admission) finishRequest(s *Submission) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.controller.Refund(s.prepaidCost-s.cost, time.Now())
	if s.bodyBytes > 0 && s.cost > 0 {
		// Compressed bodies and crawler traps must not make the estimates of other requests excessive.
		a.sizeRatio += sizeRatioWeight * (min(s.cost/float64(s.bodyBytes), 1) - a.sizeRatio)
	}
}

func (a *admission) recordWrite(shardID uint64, cost float64, report *pb.QueueReport) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.controller.RecordWrite(shardID, cost, report, time.Now())
}

// GetAdmissionStatus returns the limits that apply to the batcher's requests.
func (b *Batcher) GetAdmissionStatus() drainrate.Status {
	b.admission.mutex.Lock()
	defer b.admission.mutex.Unlock()
	return b.admission.controller.GetStatus(time.Now())
}

func newOverloadError(format string, arguments ...any) *api.Error {
	message := fmt.Sprintf(format, arguments...)
	return &api.Error{StatusCode: api.GetStatusCode(api.CodeOverloaded), Code: api.CodeOverloaded, Message: message}
}
