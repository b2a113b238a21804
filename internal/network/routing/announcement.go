package routing

import (
	"errors"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// A leader that is cut off, paused or delayed cannot redirect its pending requests. So its successor
// announces itself on all its streams, and those requests are sent again.

// overdueCheckCount is the number of a stream's silence checks from which a request is overdue.
const overdueCheckCount = 2

var errLeaderReplaced = errors.New("another store has announced that it leads the shard")

type announcement struct {
	nodeID, term uint64
	time         time.Time
}

// getAnnouncement returns nil if there is none from the last timing.AnnouncementTTL.
func (r *route) getAnnouncement() *announcement {
	if last := r.announcement.Load(); last != nil && time.Since(last.time) < timing.AnnouncementTTL {
		return last
	}
	return nil
}

// WatchAnnouncements calls notify, which must not block, for each announcement until the call of stop.
// The route of a cached shard names the new leader by then.
func (r *Router) WatchAnnouncements(notify func(*pb.LeaderAnnouncement)) (stop func()) {
	r.announcementWatchers.Store(&notify, nil)
	return func() { r.announcementWatchers.Delete(&notify) }
}

func (r *Router) receiveAnnouncement(message *pb.LeaderAnnouncement) {
	if announced := r.learnAnnouncement(message); announced != nil {
		for _, store := range r.listMemberClients(announced.shard.Membership) {
			store.redirectPending(func(e *exchange) bool { return e.route == announced })
		}
	}
	for notify := range r.announcementWatchers.Range {
		(*notify.(*func(*pb.LeaderAnnouncement)))(message)
	}
}

// learnAnnouncement returns the route that message has updated, or nil.
func (r *Router) learnAnnouncement(message *pb.LeaderAnnouncement) *route {
	cached := r.findCachedRoute(message.ShardStart)
	if cached == nil || cached.shard.Id != message.ShardId {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if last := cached.getAnnouncement(); last != nil && last.term >= message.Term {
		return nil
	}
	cached.announcement.Store(&announcement{message.NodeId, message.Term, time.Now()})
	cached.leaderNodeID.Store(message.NodeId)
	return cached
}

// listMemberClients returns the clients that may have requests for a shard's leader.
func (r *Router) listMemberClients(membership *pb.Membership) (clients []*storeClient) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, member := range membership.Members {
		address := r.GetDirectory().Stores[member.NodeId].GetAddress()
		for _, key := range []storeClientKey{{address: address}, {address: address, isRenewal: true}} {
			if store := r.stores[key]; store != nil {
				clients = append(clients, store)
			}
		}
	}
	return clients
}

// redirectPending fails the selected requests whose shards another store has announced that it leads.
// isSelected is called with the mutex held, and only for requests that have a route.
func (c *storeClient) redirectPending(isSelected func(*exchange) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stream == nil {
		return
	}
	for id, e := range c.stream.pending {
		if e.route == nil || !isSelected(e) {
			continue
		}
		if last := e.route.getAnnouncement(); last != nil && last.nodeID != e.nodeID {
			e.route.leaderNodeID.CompareAndSwap(e.nodeID, last.nodeID)
			delete(c.stream.pending, id)
			e.finish(nil, errLeaderReplaced)
		}
	}
	c.countUnanswered(c.stream)
}

// redirectOverdue runs at each silence check. It covers the requests that an outdated hint has sent to the
// former leader after the announcement, and opens the streams on which a successor can announce itself.
func (c *storeClient) redirectOverdue() {
	var overdue []*pb.Membership
	c.redirectPending(func(e *exchange) bool {
		if e.checkCount++; e.checkCount == overdueCheckCount {
			overdue = append(overdue, e.route.shard.Membership)
		}
		return e.checkCount >= overdueCheckCount
	})
	for _, membership := range overdue {
		for _, member := range membership.Members {
			c.router.openStream(member.NodeId)
		}
	}
}
