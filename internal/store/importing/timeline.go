package importing

import (
	"bytes"
	"context"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

// timelineCheckTimeout bounds how long one request waits for the coordinators to name the timeline.
const timelineCheckTimeout = 2 * time.Second

// checkTimeline refuses a request whose sender has checked its import against another timeline than
// that of the store. An empty timelineID matches any.
func (i *Importer) checkTimeline(ctx context.Context, timelineID []byte) error {
	if len(timelineID) == 0 || bytes.Equal(timelineID, i.Router.GetTimeline().ID[:]) {
		return nil
	}
	// The store may be the one that is stale.
	ctx, cancel := context.WithTimeout(ctx, timelineCheckTimeout)
	defer cancel()
	if _, err := i.Router.AllocateTimestamp(ctx); err != nil {
		return pb.ErrPending
	}
	if current := i.Router.GetTimeline().ID; !bytes.Equal(timelineID, current[:]) {
		return pb.NewFailure(pb.Failure_TOO_OLD, "the import is of timeline %x, and the current one is %s", timelineID, current)
	}
	return nil
}
