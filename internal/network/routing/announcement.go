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
	r.learnAnnouncement(message)
	for notify := range r.announcementWatchers.Range {
		(*notify.(*func(*pb.LeaderAnnouncement)))(message)
	}
}

func (r *Router) learnAnnouncement(message *pb.LeaderAnnouncement) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, cached := r.shards.Find(message.ShardStart)
	if cached == nil || cached.shard.Id != message.ShardId {
		return
	}
	if last := cached.getAnnouncement(); last == nil || last.term < message.Term {
		cached.announcement.Store(&announcement{message.NodeId, message.Term, time.Now()})
		cached.leaderNodeID.Store(message.NodeId)
	}
}

// redirectPending runs at each silence check. It fails the requests whose shards another store leads.
func (c *storeClient) redirectPending(stream *storeStream) {
	var overdue []*pb.Membership
	c.mutex.Lock()
	for id, e := range stream.pending {
		if e.route == nil {
			continue
		}
		if e.checkCount++; e.checkCount < overdueCheckCount {
			continue
		}
		if last := e.route.getAnnouncement(); last != nil && last.nodeID != e.nodeID {
			e.route.leaderNodeID.CompareAndSwap(e.nodeID, last.nodeID)
			delete(stream.pending, id)
			e.finish(nil, errLeaderReplaced)
		} else if e.checkCount == overdueCheckCount {
			overdue = append(overdue, e.route.shard.Membership)
		}
	}
	c.countUnanswered(stream)
	c.mutex.Unlock()
	for _, membership := range overdue {
		for _, member := range membership.Members {
			c.router.openStream(member.NodeId)
		}
	}
}
