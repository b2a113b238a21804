package routing

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// lookupShardCount is how many shards one lookup fetches.
	lookupShardCount = 256
	// repairShardCount is that number for a lookup after a failed call.
	repairShardCount = 16
	// Repairs of one route are as far apart as its outage is long, within these bounds.
	minRepairInterval = 20 * time.Millisecond
	maxRepairInterval = time.Second
	// electionTimeout is how long an election is waited for without a repair.
	electionTimeout = 3 * time.Second
	// maxElectionDelay bounds how much longer a call waits for an election on slow disks.
	maxElectionDelay = 20 * time.Second
	// electionsPerOutage allows for a second election: on slow disks, a stopping store may reach
	// timing.ShutdownTransferTimeout before the target of its transfer has won.
	electionsPerOutage = 2
)

// route is the cached guess at a shard's leader.
type route struct {
	shard        *pb.ShardDescriptor
	leaderNodeID atomic.Uint64
	// timeline is that of the router when it cached shard.
	timeline *Timeline
	// outage is nil if the last call to the shard reached its leader.
	outage       atomic.Pointer[outage]
	announcement atomic.Pointer[announcement]
	// confirmTime is when a store last described the shard as the route does.
	confirmTime, nextRepairTime atomic.Pointer[time.Time]
}

type outage struct {
	start, lastFailure time.Time
	// electionDelay is electionsPerOutage times the greatest that a member has reported since start.
	electionDelay time.Duration
	// hasMissingReplica is set once a member has responded that it has no replica of the row.
	hasMissingReplica bool
}

// GetElectionTimeoutExtension returns what slow disks have recently added to the election of a shard's leader.
func (r *Router) GetElectionTimeoutExtension() time.Duration {
	if last := r.lastElection.Load(); last != nil && time.Since(last.lastFailure) < last.electionDelay {
		return last.electionDelay
	}
	return 0
}

// recordFailure returns the shard's outage so far. refusal is nil if the store did not respond.
func (r *route) recordFailure(refusal *pb.Failure) *outage {
	now, locations := time.Now(), refusal.GetLocations()
	next := &outage{start: now, lastFailure: now, hasMissingReplica: refusal != nil && len(locations) == 0}
	if len(locations) > 0 {
		next.electionDelay = min(electionsPerOutage*time.Duration(locations[0].ElectionDelayMs)*time.Millisecond, maxElectionDelay)
	}
	if previous := r.outage.Load(); previous != nil && now.Sub(previous.lastFailure) < timing.ShardUnavailableTimeout {
		next.start, next.electionDelay = previous.start, max(next.electionDelay, previous.electionDelay)
		next.hasMissingReplica = next.hasMissingReplica || previous.hasMissingReplica
	}
	r.outage.Store(next)
	return next
}

func (r *route) recordSuccess() {
	if r.outage.Load() != nil {
		r.outage.Store(nil)
	}
}

// isRepairDue reports whether to ask the coordinator about a shard whose members have
// all refused a call. While they agree with the route, they are only electing a leader,
// and all the clients of a failed store would ask about all its shards at once. If one has
// no replica, the agreement of another proves nothing, since that may lag behind a move.
func (r *route) isRepairDue(now time.Time, outageDuration time.Duration, hasMissingReplica bool) bool {
	confirmTime, due := r.confirmTime.Load(), r.nextRepairTime.Load()
	if !hasMissingReplica && outageDuration < electionTimeout && confirmTime != nil && now.Sub(*confirmTime) < maxRepairInterval {
		return false
	}
	return (due == nil || !now.Before(*due)) && r.nextRepairTime.CompareAndSwap(due, new(now.Add(min(max(outageDuration, minRepairInterval), maxRepairInterval))))
}

// repairRoute may start a lookup of row, and does not wait for it.
func (r *Router) repairRoute(cached *route, row []byte, outageDuration time.Duration, hasMissingReplica bool) {
	if cached.isRepairDue(time.Now(), outageDuration, hasMissingReplica) {
		r.startTimelineConfirmation()
		r.startRefresh(row, repairShardCount)
	}
}

// rotateLeader tries the next member, unless another call has already moved on.
func (r *route) rotateLeader(failedNodeID uint64) {
	members := r.shard.Membership.Members
	index := slices.IndexFunc(members, func(member *pb.Member) bool { return member.NodeId == failedNodeID })
	r.leaderNodeID.CompareAndSwap(failedNodeID, members[(index+1)%len(members)].NodeId)
}

func (r *Router) findCachedRoute(row []byte) *route {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	_, cached := r.shards.Find(row)
	return cached
}

// FindCachedShardID returns the shard of row by the cache, which may be stale, or zero if that has none.
func (r *Router) FindCachedShardID(row []byte) uint64 {
	if cached := r.findCachedRoute(row); cached != nil {
		return cached.shard.Id
	}
	return 0
}

// findRoute waits until some shard is known to hold row.
func (r *Router) findRoute(ctx context.Context, row []byte) (*route, error) {
	for backoff := newBackoff(); ; {
		if cached := r.findCachedRoute(row); cached != nil {
			return cached, nil
		}
		err := r.lookUpUncachedRow(ctx, row)
		if cached := r.findCachedRoute(row); cached != nil {
			return cached, nil
		} else if errors.Is(err, ErrIncompatibleCluster) || errors.Is(err, ErrClusterReplaced) {
			return nil, err
		}
		if cause := r.wait(ctx, &backoff); cause != nil {
			if err != nil {
				return nil, fmt.Errorf("no coordinator answered (last error: %s): %w", err.Error(), cause)
			}
			return nil, fmt.Errorf("the cluster has no shard for row %q yet: %w", row, cause)
		}
	}
}

// lookUpUncachedRow is Refresh. While the coordinator's own map has a gap, any number of callers
// together cause one small lookup of it in each minRepairInterval.
func (r *Router) lookUpUncachedRow(ctx context.Context, row []byte) error {
	if gapTime := r.lastGapTime.Load(); gapTime == nil || time.Since(*gapTime) > maxRepairInterval {
		return r.Refresh(ctx, row)
	}
	if err := rpc.Sleep(ctx, pacing.GetAlignedDelay(time.Now(), minRepairInterval)); err != nil || r.findCachedRoute(row) != nil {
		return err
	}
	return r.awaitRefresh(ctx, row, repairShardCount)
}

// FindShardEnd returns where the shard of row ends by the cache, which may be stale.
func (r *Router) FindShardEnd(ctx context.Context, row []byte) ([]byte, error) {
	route, err := r.findRoute(ctx, row)
	if err != nil {
		return nil, err
	}
	return route.shard.End, nil
}

// Refresh asks the coordinator, once, for the stores and the shards from row on. It fails with
// ErrUnavailable if no coordinator answers as the leader.
func (r *Router) Refresh(ctx context.Context, row []byte) error {
	return r.awaitRefresh(ctx, row, lookupShardCount)
}

func (r *Router) awaitRefresh(ctx context.Context, row []byte, shardCount uint32) error {
	select {
	case result := <-r.startRefresh(row, shardCount):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// learnLocations updates the cache. A store's guess at the leader replaces the
// cached one; the coordinator's may be older, and only serves for a new route.
func (r *Router) learnLocations(locations []*pb.ShardLocation, isFromStore bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, location := range locations {
		shard := location.Shard
		if !isFromStore {
			r.dropOutdatedRoutes(shard)
		}
		_, cached := r.shards.Find(shard.Start)
		switch {
		case r.shards.IsNewer(shard):
			cached = &route{shard: shard.CloneVT(), timeline: r.GetTimeline()}
			cached.leaderNodeID.Store(shard.Membership.Members[0].NodeId)
			r.shards.Put(cached.shard, cached)
		case !isFromStore || cached == nil || cached.shard.Id != shard.Id:
			continue
		}
		if location.LeaderNodeId != 0 {
			cached.leaderNodeID.Store(location.LeaderNodeId)
		}
		// Only the coordinator can supply the address of a new store.
		if isFromStore && !cached.shard.Supersedes(shard) && r.hasAddresses(shard.Membership) {
			cached.confirmTime.Store(new(time.Now()))
		}
	}
}

func (r *Router) hasAddresses(membership *pb.Membership) bool {
	stores := r.GetDirectory().Stores
	return !slices.ContainsFunc(membership.Members, func(member *pb.Member) bool { return stores[member.NodeId] == nil })
}

// ListShards returns the coordinator's current shards that overlap [start, end).
// They may have gaps while a split is being reported.
func (r *Router) ListShards(ctx context.Context, start, end []byte) ([]*pb.ShardDescriptor, error) {
	var shards []*pb.ShardDescriptor
	for {
		response, err := CallCoordinator(ctx, r, pb.CoordinatorClient.LocateShards, r.newLookup(start, lookupShardCount))
		if err != nil {
			return nil, err
		}
		r.learnLookup(response)
		for _, location := range response.Locations {
			if string(location.Shard.Start) >= string(end) {
				return shards, nil
			}
			shards, start = append(shards, location.Shard), location.Shard.End
		}
		if len(response.Locations) < lookupShardCount {
			return shards, nil
		}
	}
}

func (r *Router) newLookup(row []byte, shardCount uint32) *pb.LocateShardsRequest {
	request := &pb.LocateShardsRequest{Start: row, Limit: shardCount}
	if directory := r.GetDirectory(); !r.isOutdatedTimeline(directory.timeline) {
		request.DirectoryVersion = directory.Version
	}
	return request
}

func (r *Router) learnLookup(response *pb.LocateShardsResponse) {
	r.cacheDirectory(response.GetDirectory(), response.GetHistory().GetStartTimestamp() >= r.GetHistoryStart())
	r.learnLocations(response.GetLocations(), false)
}

// unansweredLookupError is an ErrUnavailable with the error of the last coordinator that was tried.
type unansweredLookupError struct{ error }

func (e unansweredLookupError) Unwrap() []error { return []error{e.error, ErrUnavailable} }

// startRefresh joins the lookups of rows in the same gap or cached shard.
func (r *Router) startRefresh(row []byte, shardCount uint32) <-chan singleflight.Result {
	key := ""
	r.mutex.RLock()
	for shard := range r.shards.ListFrom(row) {
		key = string(shard.End)
		break
	}
	r.mutex.RUnlock()
	// The lookup can outlive the caller's use of row.
	row = bytes.Clone(row)
	return r.lookups.DoChan(key, func() (any, error) {
		lookup := r.newLookup(row, shardCount)
		response, isFinal, err := tryCoordinators(r.ctx, &r.CoordinatorClient, pb.CoordinatorClient.LocateShards, lookup)
		r.learnLookup(response)
		if !isFinal {
			err = unansweredLookupError{err}
		} else if !bytes.Equal(row, rowcodec.MaxRow) && r.findCachedRoute(row) == nil {
			r.lastGapTime.Store(new(time.Now()))
		}
		return nil, err
	})
}
