// Package routing connects a process to the cluster. It has three layers, each of which embeds the one before:
//
//   - CoordinatorClient finds the coordinators' leader, and knows which cluster and history it serves.
//   - OracleClient allocates timestamps and registers commits, through relays in a large cluster.
//   - Router takes requests to the leaders of the shards that hold their rows. It caches the shard map,
//     repairs it from the stores' errors, and batches requests per store.
package routing

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"github.com/cutwater/cutwater/internal/network/rpc"
	"github.com/cutwater/cutwater/internal/network/shardmap"
	"github.com/cutwater/cutwater/internal/protocol/pacing"
	"github.com/cutwater/cutwater/proto/pb"
)

// ErrClosed reports a call on a closed Router.
var ErrClosed = errors.New("client is closed")

// Router is one process's connection to the cluster. It is safe for concurrent use.
type Router struct {
	OracleClient
	// warmUpTime is when StartWarmUp last started one.
	warmUpTime atomic.Pointer[time.Time]
	// lastElection is the last outage of a shard that had an electionDelay.
	lastElection atomic.Pointer[outage]
	// unansweredCount follows the requests to all stores, a message at a time.
	unansweredCount atomic.Int64
	holdingStreams  holdingStreams
	lookups         singleflight.Group
	directory       atomic.Pointer[Directory]
	// lastGapTime is that of the last lookup whose response had no shard for its row.
	lastGapTime atomic.Pointer[time.Time]
	// announcementWatchers is a set of *func(*pb.LeaderAnnouncement).
	announcementWatchers sync.Map

	mutex  sync.RWMutex
	shards shardmap.Map[*route]
	stores map[storeClientKey]*storeClient
}

// Directory is an immutable version of the list of stores.
type Directory struct {
	Version uint64
	Stores  map[uint64]*pb.StoreRecord
	// timeline is that of the router when it cached the list.
	timeline *Timeline
}

// New returns a router. It connects on first use.
func New(coordinatorAddresses []string, dialOptions []grpc.DialOption) (*Router, error) {
	r := &Router{stores: map[storeClientKey]*storeClient{}}
	if err := r.connect(coordinatorAddresses, dialOptions); err != nil {
		return nil, err
	}
	r.setDirectory(&Directory{})
	// This lookup replaces the directory, which a worker's calls to single stores never repair.
	r.startBatching(func() { _, _ = r.ListShards(r.ctx, nil, nil) })
	return r, nil
}

// Close ends all calls with ErrClosed.
func (r *Router) Close() {
	r.cancel(ErrClosed)
	r.coordinators.close()
	r.registryRelays.close()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, store := range r.stores {
		_ = store.connection.Close()
	}
}

// GetDirectory returns the cached list of stores.
func (r *Router) GetDirectory() *Directory { return r.directory.Load() }

// GetSchedule returns the schedule of the cluster's rounds.
func (r *Router) GetSchedule() pacing.Schedule {
	return pacing.NewSchedule(pacing.GetFreshnessTarget(len(r.GetDirectory().Stores)))
}

// UpdateDirectory caches a list of stores, unless it is nil or older.
func (r *Router) UpdateDirectory(update *pb.Directory) { r.cacheDirectory(update, false) }

// cacheDirectory is UpdateDirectory. With hasKnownFences, update also replaces a greater version of an earlier timeline.
func (r *Router) cacheDirectory(update *pb.Directory, hasKnownFences bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	cached := r.GetDirectory()
	if update == nil || (update.Version <= cached.Version && (!hasKnownFences || !r.isOutdatedTimeline(cached.timeline))) {
		return
	}
	directory := &Directory{Version: update.Version, Stores: map[uint64]*pb.StoreRecord{}, timeline: r.GetTimeline()}
	for _, store := range update.Stores {
		directory.Stores[store.NodeId] = store
	}
	r.setDirectory(directory)
}

// raiseTimestamp stores timestamp in maximum, if it is greater.
func raiseTimestamp(maximum *atomic.Uint64, timestamp uint64) {
	for known := maximum.Load(); known < timestamp; known = maximum.Load() {
		maximum.CompareAndSwap(known, timestamp)
	}
}

// CallStore sends a request once, to one store.
func (r *Router) CallStore(ctx context.Context, nodeID uint64, request *pb.Request) (*pb.Response, error) {
	return r.callMember(ctx, nil, nodeID, request)
}

// callMember is CallStore for the presumed leader of route, which may be nil.
func (r *Router) callMember(ctx context.Context, route *route, nodeID uint64, request *pb.Request) (*pb.Response, error) {
	done := make(chan *exchange, 1)
	r.startExchange(request, &exchange{ctx: ctx, done: done, route: route, nodeID: nodeID})
	select {
	case e := <-done:
		return e.response, e.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// PollStore is CallStore, repeated after interval for as long as the store answers PENDING.
func (r *Router) PollStore(ctx context.Context, nodeID uint64, request *pb.Request, interval time.Duration) (*pb.Response, error) {
	for {
		response, err := r.CallStore(ctx, nodeID, request)
		if code, _ := GetFailureCode(err); code != pb.Failure_PENDING || rpc.Sleep(ctx, interval) != nil {
			return response, err
		}
	}
}

func (r *Router) startExchange(request *pb.Request, e *exchange) {
	if store, err := r.getStoreClient(e.nodeID, request); err != nil {
		e.finish(nil, err)
	} else {
		store.send(request, e)
	}
}

// storeClientKey gives the scans of exports and backups a connection of their own. On a
// slow link, each of their responses would otherwise delay all others for seconds. The
// renewals of locks and claims have another, since they would expire behind large prewrites.
// The large responses to other reads have a third.
type storeClientKey struct {
	address                    string
	isBulk, isRenewal, isFetch bool
}

func (r *Router) getStoreClient(nodeID uint64, request *pb.Request) (*storeClient, error) {
	address := r.GetDirectory().Stores[nodeID].GetAddress()
	if address == "" {
		return nil, fmt.Errorf("store %x has no known address", nodeID)
	}
	return r.openStoreClient(storeClientKey{
		address:   address,
		isBulk:    request.GetBulkScan() != nil || request.GetBackup() != nil,
		isRenewal: request.GetRenewClaim() != nil || request.GetDecide().GetAction() == pb.DecideRequest_KEEP_ALIVE,
	})
}

func (r *Router) openStoreClient(key storeClientKey) (*storeClient, error) {
	r.mutex.RLock()
	store := r.stores[key]
	r.mutex.RUnlock()
	if store != nil {
		return store, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return nil, context.Cause(r.ctx)
	}
	if r.stores[key] == nil {
		connection, err := rpc.Dial(key.address, r.dialOptions)
		if err != nil {
			return nil, err
		}
		r.stores[key] = &storeClient{router: r, connection: connection}
	}
	return r.stores[key], nil
}
