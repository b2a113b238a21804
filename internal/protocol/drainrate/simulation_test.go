package drainrate

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	tick         = 50 * time.Millisecond
	pageBytes    = 2 << 10
	requestPages = 250
)

// simulation models gateways, clients that follow Retry-After, and stores with one shard each. Gateways write once
// a round. Workers claim from a store in two of three rounds, and finish its pages after runTicks.
type simulation struct {
	random *rand.Rand
	// tickCount is the present time.
	tickCount int
	// roundTicks is the length of a round, and commitTicks the time from a write to its response.
	roundTicks, commitTicks, runTicks int
	stores                            []*simulatedStore
	gateways                          []*simulatedGateway
	clients                           []*simulatedClient
	// events has the actions of future ticks.
	events map[int][]func()
	// isStalled stops the workers.
	isStalled bool
	// rankingRate, unless zero, is the pages per second that the second stage processes.
	rankingRate  float64
	rankingQueue pageQueue
	// seconds has the measurements of each second.
	seconds []secondResult
}

type secondResult struct {
	claimedCount, refusalCount int
	// maxWait is the longest wait of a claimed page in its store, and meanWait the mean of those over the stores.
	maxWait, meanWait, rankingLag time.Duration
}

type simulatedStore struct {
	// capacity is in pages per second.
	capacity      float64
	isUnavailable bool
	// unclaimed has the last pages of unprocessed.
	unprocessed, unclaimed pageQueue
	// claimableCount is the capacity that has accumulated since the last claim.
	claimableCount float64
}

// pageQueue has the pages that arrived in each tick, oldest first.
type pageQueue struct {
	entries   []queuedPages
	pageCount int
}

type queuedPages struct{ arrivalTick, pageCount int }

func (q *pageQueue) addPages(pageCount, tickCount int) {
	if len(q.entries) == 0 || q.entries[len(q.entries)-1].arrivalTick != tickCount {
		q.entries = append(q.entries, queuedPages{arrivalTick: tickCount})
	}
	q.entries[len(q.entries)-1].pageCount += pageCount
	q.pageCount += pageCount
}

func (q *pageQueue) getWait(tickCount int) time.Duration {
	if q.pageCount == 0 {
		return 0
	}
	return time.Duration(tickCount-q.entries[0].arrivalTick) * tick
}

func (q *pageQueue) takePages(maxCount int) int {
	takenCount := min(maxCount, q.pageCount)
	for remaining := takenCount; remaining > 0; {
		count := min(remaining, q.entries[0].pageCount)
		remaining, q.entries[0].pageCount = remaining-count, q.entries[0].pageCount-count
		if q.entries[0].pageCount == 0 {
			q.entries = q.entries[1:]
		}
	}
	q.pageCount -= takenCount
	return takenCount
}

type simulatedGateway struct {
	*Controller
	// unsentCounts has the pages for each store.
	unsentCounts []int
}

// simulatedClient offers rate pages per second, with up to concurrency requests in flight or waiting for a retry.
type simulatedClient struct {
	gateway *simulatedGateway
	// stores has the indexes of those that its pages go to, in turn.
	stores                      []int
	nextStore                   int
	rate, dueCount              float64
	concurrency, inFlightCount  int
	admittedCount, refusalCount int
}

// newSimulation returns stores whose capacities differ by a factor of two. Each client's pages follow those
// capacities, as they do once leaders are balanced.
func newSimulation(storeCount, gatewayCount int, meanCapacity float64) *simulation {
	s := &simulation{random: rand.New(rand.NewPCG(1, 0)), roundTicks: 6, commitTicks: 4, runTicks: 10}
	s.events = map[int][]func(){}
	if storeCount > 64 {
		s.roundTicks = 9
	}
	var weightedStores []int
	for index := range storeCount {
		weight := 2 + index%3
		s.stores = append(s.stores, &simulatedStore{capacity: meanCapacity * float64(weight) / 3})
		weightedStores = append(weightedStores, slices.Repeat([]int{index}, weight)...)
	}
	for range gatewayCount {
		gateway := &simulatedGateway{unsentCounts: make([]int, storeCount), Controller: NewController(Config{
			GetPeriod:     func() time.Duration { return time.Duration(s.roundTicks) * tick },
			GetRankingLag: func() time.Duration { return s.rankingQueue.getWait(s.tickCount) },
			MaxRankingLag: 10 * time.Second,
		})}
		stores := slices.Clone(weightedStores)
		s.random.Shuffle(len(stores), func(i, j int) { stores[i], stores[j] = stores[j], stores[i] })
		s.gateways = append(s.gateways, gateway)
		s.clients = append(s.clients, &simulatedClient{gateway: gateway, stores: stores, concurrency: 1 << 20})
	}
	return s
}

func (s *simulation) getTime() time.Time {
	return time.Unix(1e9, 0).Add(time.Duration(s.tickCount) * tick)
}

func (s *simulation) getCapacity() (capacity float64) {
	for _, store := range s.stores {
		capacity += store.capacity
	}
	return capacity
}

// offerLoad divides a multiple of the capacity among the clients. Together they hold up to 8 s of the capacity.
func (s *simulation) offerLoad(multiple float64) {
	for _, client := range s.clients {
		share := s.getCapacity() / float64(len(s.clients))
		client.rate, client.concurrency = multiple*share, max(int(8*share/requestPages), 4)
	}
}

func (s *simulation) schedule(delay time.Duration, action func()) {
	due := s.tickCount + max(int(delay/tick), 1)
	s.events[due] = append(s.events[due], action)
}

// isAdmitted schedules a retry, or repeat, unless decision admits the request.
func (s *simulation) isAdmitted(client *simulatedClient, decision Decision, repeat func()) bool {
	if decision.RetryAfter > 0 {
		client.refusalCount++
		s.seconds[len(s.seconds)-1].refusalCount++
		jitter := time.Duration(s.random.Int64N(int64(time.Second / 4)))
		s.schedule(decision.RetryAfter.Round(time.Second)+jitter, func() { s.sendRequest(client) })
	} else if decision.IsHeld {
		s.schedule(HoldInterval, repeat)
	}
	return decision.isAdmitted()
}

func (d Decision) isAdmitted() bool { return d.RetryAfter == 0 && !d.IsHeld }

func (s *simulation) sendRequest(client *simulatedClient) {
	decision := client.gateway.AdmitRequest(requestPages*pageBytes, s.getTime())
	if s.isAdmitted(client, decision, func() { s.sendRequest(client) }) {
		s.submitPages(client, 0, make([]bool, len(s.stores)), decision.ResponseDelay)
	}
}

// submitPages continues a request at its page with index. isStoreUsed describes the earlier pages.
func (s *simulation) submitPages(client *simulatedClient, index int, isStoreUsed []bool, responseDelay time.Duration) {
	gateway, now := client.gateway, s.getTime()
	repeat := func() { s.submitPages(client, index, isStoreUsed, responseDelay) }
	for ; index < requestPages; index++ {
		store := client.stores[client.nextStore%len(client.stores)]
		decision := gateway.AdmitPage(uint64(store), pageBytes, !isStoreUsed[store], now)
		if decision.RetryAfter > 0 {
			gateway.Charge(-float64(requestPages-index)*pageBytes, now)
		}
		if !s.isAdmitted(client, decision, repeat) {
			return
		}
		gateway.unsentCounts[store]++
		client.nextStore++
		isStoreUsed[store], responseDelay = true, max(responseDelay, decision.ResponseDelay)
	}
	client.admittedCount += requestPages
	s.schedule(time.Duration(s.roundTicks/2+s.commitTicks)*tick+responseDelay, func() { client.inFlightCount-- })
}

func (s *simulation) writePages() {
	var batches [][]int
	for _, gateway := range s.gateways {
		batches, gateway.unsentCounts = append(batches, gateway.unsentCounts), make([]int, len(s.stores))
	}
	s.schedule(time.Duration(s.commitTicks)*tick, func() {
		now, commitLatency := s.getTime(), time.Duration(s.commitTicks+s.roundTicks/2)*tick
		for storeIndex, store := range s.stores {
			report := &pb.QueueReport{
				RowCount:    uint32(store.unprocessed.pageCount),
				AgeMs:       uint32(store.unprocessed.getWait(s.tickCount).Milliseconds()),
				ClaimWaitMs: uint32(store.unclaimed.getWait(s.tickCount).Milliseconds()),
			}
			for gatewayIndex, gateway := range s.gateways {
				if pageCount := batches[gatewayIndex][storeIndex]; pageCount > 0 && !store.isUnavailable {
					store.unprocessed.addPages(pageCount, s.tickCount)
					store.unclaimed.addPages(pageCount, s.tickCount)
					gateway.RecordReport(uint64(storeIndex), report, commitLatency, now)
				}
			}
		}
	})
}

// claimPages varies each store's speed by 20% from round to round.
func (s *simulation) claimPages() {
	result, roundSeconds := &s.seconds[len(s.seconds)-1], (time.Duration(s.roundTicks) * tick).Seconds()
	if s.isStalled {
		return
	}
	result.meanWait = 0
	for index, store := range s.stores {
		wait := store.unclaimed.getWait(s.tickCount)
		result.maxWait, result.meanWait = max(result.maxWait, wait), result.meanWait+wait/time.Duration(len(s.stores))
		store.claimableCount += store.capacity * roundSeconds * (0.8 + 0.4*s.random.Float64())
		if (s.tickCount/s.roundTicks+index)%3 == 0 {
			continue
		}
		count := store.unclaimed.takePages(int(store.claimableCount))
		store.claimableCount = min(store.claimableCount-float64(count), store.capacity*roundSeconds)
		result.claimedCount += count
		s.schedule(time.Duration(s.runTicks)*tick, func() { store.unprocessed.takePages(count) })
		s.rankingQueue.addPages(count, s.tickCount)
	}
	s.rankingQueue.takePages(int(cmp.Or(s.rankingRate, 1e9) * roundSeconds))
	result.rankingLag = s.rankingQueue.getWait(s.tickCount)
}

// run returns the results of the next secondCount seconds.
func (s *simulation) run(secondCount int) []secondResult {
	for range secondCount {
		s.seconds = append(s.seconds, secondResult{})
		for range time.Second / tick {
			s.tickCount++
			for _, action := range s.events[s.tickCount] {
				action()
			}
			delete(s.events, s.tickCount)
			for _, client := range s.clients {
				client.dueCount += client.rate * tick.Seconds() / requestPages
				for ; client.dueCount >= 1; client.dueCount-- {
					if client.inFlightCount < client.concurrency {
						client.inFlightCount++
						s.sendRequest(client)
					}
				}
			}
			switch s.tickCount % s.roundTicks {
			case 0:
				s.writePages()
			case s.roundTicks - 1:
				s.claimPages()
			}
		}
	}
	return s.seconds[len(s.seconds)-secondCount:]
}
