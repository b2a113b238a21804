package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cutwater/cutwater/internal/api"
)

const (
	// probeInterval separates the lookups, each of which carries all due probes.
	probeInterval = 20 * time.Millisecond
	// A probe is due again after its accepted age divided by probeBackoffDivisor. That bounds
	// both the load on the cluster and the overstatement of freshness.
	probeBackoffDivisor = 10
)

// probe is a sampled change.
type probe struct {
	url                    string
	fetchedAt              time.Time
	scheduledTime, dueTime time.Time
	// acceptedTime is the start of the attempt that the gateway acknowledged.
	acceptedTime time.Time
	// visibleTime is zero until a query has returned the change.
	visibleTime time.Time
}

// prober measures freshness: the time from a change's scheduled send time to the
// first response that shows it, or a later version of its page.
type prober struct {
	gateway   *api.Client
	freshness latencies
	// acceptedFreshness counts from the acknowledged attempt instead.
	acceptedFreshness latencies

	mutex sync.Mutex
	// waiting excludes the probes that are in a lookup; pendingCount includes them.
	waiting      []probe
	pendingCount int
	// results has the probes that became visible.
	results []probe
}

func (p *prober) addProbes(probes []probe, scheduledTime, acceptedTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, added := range probes {
		added.scheduledTime, added.acceptedTime = scheduledTime, acceptedTime
		p.waiting = append(p.waiting, added)
	}
	p.pendingCount += len(probes)
}

// runProbes returns once allAdded is closed and every probe has its result.
func (p *prober) runProbes(ctx context.Context, allAdded <-chan struct{}) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			isComplete := isClosed(allAdded)
			due, pendingCount := p.takeDueProbes(time.Now())
			if isComplete && pendingCount == 0 {
				return nil
			}
			for probes := range slices.Chunk(due, api.MaxLookupURLs) {
				group.Go(func() error { return p.lookUpProbes(ctx, probes) })
			}
			if err := sleepUntil(ctx, time.Now().Add(probeInterval)); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (p *prober) takeDueProbes(now time.Time) (due []probe, pendingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiting = slices.DeleteFunc(p.waiting, func(candidate probe) bool {
		if candidate.dueTime.After(now) {
			return false
		}
		due = append(due, candidate)
		return true
	})
	return due, p.pendingCount
}

func (p *prober) lookUpProbes(ctx context.Context, probes []probe) error {
	// A default query reads at the oldest stable timestamp of the shards that it
	// touches. Asking for the counts keeps the page shards alone from deciding it.
	request := api.LookupRequest{Views: []string{api.ViewPage, api.ViewCount}}
	for _, current := range probes {
		request.URLs = append(request.URLs, current.url)
	}
	response, _, err := retryRequest(ctx, func(ctx context.Context) (*api.LookupResponse, error) {
		return p.gateway.Lookup(ctx, request, api.ReadOptions{})
	})
	if err != nil {
		return fmt.Errorf("probe freshness: %w", err)
	}
	if len(response.Results) != len(probes) {
		return fmt.Errorf("probe freshness: got %d results for %d URLs", len(response.Results), len(probes))
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, current := range probes {
		age := now.Sub(current.scheduledTime)
		switch page := response.Results[index].Page; {
		case page != nil && !page.FetchedAt.Before(current.fetchedAt):
			p.freshness.addSample(age)
			p.acceptedFreshness.addSample(now.Sub(current.acceptedTime))
			p.pendingCount--
			current.visibleTime = now
			p.results = append(p.results, current)
		case age > stallTimeout:
			return fmt.Errorf("the acknowledged change to %s is not visible after %s", current.url, stallTimeout)
		default:
			current.dueTime = now.Add(now.Sub(current.acceptedTime) / probeBackoffDivisor)
			p.waiting = append(p.waiting, current)
		}
	}
	return nil
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
