package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/api"
	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/drainrate"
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
	mutex      sync.Mutex
	controller *drainrate.Controller
	// sizeRatio is the recent cost of the pages of a request for each byte of its body.
	sizeRatio float64
}

func newAdmission(config Config) *admission {
	controllerConfig := drainrate.Config{
		GetPeriod:     func() time.Duration { return config.GetSchedule().GetPeriod() },
		GetRankingLag: config.GetRankingLag, MaxRankingLag: maxRankingLag,
	}
	if config.IsBulk {
		controllerConfig.MaxRankingLag = maxBulkRankingLag
	}
	return &admission{controller: drainrate.NewController(controllerConfig), sizeRatio: 0.5}
}

// waitForDecision calls decide, with the mutex held, until it admits or refuses s. subject names what is backlogged.
func (a *admission) waitForDecision(
	ctx context.Context, s *Submission, subject string, decide func(time.Time) drainrate.Decision,
) error {
	for {
		a.mutex.Lock()
		decision := decide(time.Now())
		a.mutex.Unlock()
		if decision.IsRankingLate {
			subject = "the ranking views"
		}
		if decision.RetryAfter > 0 {
			failure := newOverloadError("changes arrive faster than %s can index them", subject)
			failure.RetryAfter = decision.RetryAfter
			return failure
		}
		if !decision.IsHeld {
			s.responseDelay = max(s.responseDelay, decision.ResponseDelay)
			return nil
		}
		if err := rpc.Sleep(ctx, drainrate.HoldInterval); err != nil {
			return fmt.Errorf("wait until earlier changes are indexed: %w", err)
		}
	}
}

// admitRequest waits for the turn of s, whose body has bodyBytes, or an unknown size if that is negative.
func (a *admission) admitRequest(ctx context.Context, s *Submission, bodyBytes int64) error {
	s.bodyBytes, s.usedShards = bodyBytes, map[uint64]bool{}
	return a.waitForDecision(ctx, s, "the cluster", func(now time.Time) drainrate.Decision {
		if s.prepaidCost = chargeBytes; bodyBytes >= 0 {
			s.prepaidCost = a.sizeRatio * float64(min(bodyBytes, maxPrepaidBodyBytes))
		}
		return a.controller.AdmitRequest(s.prepaidCost, now)
	})
}

// admitPage waits until the shard of page, and the cluster, have capacity for it.
func (a *admission) admitPage(ctx context.Context, shardID uint64, page *pendingPage) error {
	s := page.submission
	// A long body is slowed and not refused, or no attempt might reach its end.
	cost, mayRefuse := float64(page.byteCount), !s.usedShards[shardID] && s.cost < maxPrepaidBodyBytes
	err := a.waitForDecision(ctx, s, "the shard of one of these pages", func(now time.Time) drainrate.Decision {
		return a.controller.AdmitPage(shardID, cost, mayRefuse, now)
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
	err = a.waitForDecision(ctx, s, "", func(now time.Time) drainrate.Decision {
		return a.controller.ContinueRequest(s.cost-s.prepaidCost, now)
	})
	s.prepaidCost = s.cost
	return err
}

// finishRequest settles the difference between what s has paid and submitted.
func (a *admission) finishRequest(s *Submission) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.controller.Charge(s.cost-s.prepaidCost, time.Now())
	if s.bodyBytes > 0 && s.cost > 0 {
		// Compressed bodies and crawler traps must not make the estimates of other requests excessive.
		a.sizeRatio += sizeRatioWeight * (min(s.cost/float64(s.bodyBytes), 1) - a.sizeRatio)
	}
}

// recordReport takes the response to a write that took writeLatency, and whose pages had waited gatherDelay before it.
func (a *admission) recordReport(shardID uint64, report *pb.QueueReport, gatherDelay, writeLatency time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.controller.RecordWriteLatency(writeLatency)
	a.controller.RecordReport(shardID, report, gatherDelay+writeLatency, time.Now())
}

// GetAdmissionStatus returns the limits that apply to live requests.
func (h *Handler) GetAdmissionStatus() drainrate.Status {
	a := h.liveBatcher.admission
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.controller.GetStatus(time.Now())
}

func newOverloadError(format string, arguments ...any) *api.Error {
	message := fmt.Sprintf(format, arguments...)
	return &api.Error{StatusCode: api.GetStatusCode(api.CodeOverloaded), Code: api.CodeOverloaded, Message: message}
}

func newInvalidRequestError(format string, arguments ...any) error {
	const code = api.CodeInvalidRequest
	return &api.Error{StatusCode: api.GetStatusCode(code), Code: code, Message: fmt.Sprintf(format, arguments...)}
}
