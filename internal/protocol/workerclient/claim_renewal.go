package workerclient

import (
	"bytes"
	"context"
	"sort"
	"time"

	"github.com/cutwater/cutwater/internal/base/queue"
	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/internal/protocol/timing"
	"github.com/cutwater/cutwater/proto/pb"
)

// Renewals go to the current leaders of the claim's rows. A new leader knows no claim, and so withholds
// the rows that it has inherited for timing.ClaimGracePeriod. Its announcement starts a renewal at once,
// which restores the claim within that period. Elections, transfers, splits and merges all work this way.

// claimRenewal lists the keys of a claim's rows for the router.
type claimRenewal struct{ *Claim }

// startRenewals renews the claim until ctx ends.
func (c *Claim) startRenewals(ctx context.Context) {
	r, leaderSignal := claimRenewal{c}, make(chan struct{}, 1)
	stopWatching := c.client.router.WatchAnnouncements(func(announcement *pb.LeaderAnnouncement) {
		if r.hasRowIn(announcement.ShardStart, announcement.ShardEnd) {
			queue.Signal(leaderSignal)
		}
	})
	go func() {
		defer stopWatching()
		ticker := time.NewTicker(timing.RenewalInterval)
		defer ticker.Stop()
		for {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			case <-leaderSignal:
			}
			// A shard without a leader must not delay the next renewal in the others.
			go r.sendRenewal(ctx)
		}
	}()
}

// CountRows implements routing.RowList.
func (r claimRenewal) CountRows() int { return len(r.Rows) }

// GetRow implements routing.RowList.
func (r claimRenewal) GetRow(index int) []byte {
	return rowcodec.EncodeRowKey(r.subscription.Table, r.Rows[index].Row)
}

// hasRowIn reports whether the key of a claimed row is in [start, end).
func (r claimRenewal) hasRowIn(start, end []byte) bool {
	index := sort.Search(len(r.Rows), func(index int) bool { return bytes.Compare(r.GetRow(index), start) >= 0 })
	return index < len(r.Rows) && bytes.Compare(r.GetRow(index), end) < 0
}

// sendRenewal sends each shard the claim's ID, and its rows only if the leader does not know that ID.
func (r claimRenewal) sendRenewal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timing.ClaimTTL)
	defer cancel()
	// sendsRows is indexed by the first row of a request.
	sendsRows := make([]bool, len(r.Rows))
	// After an error, the next renewal takes its place.
	_ = r.client.router.CallRows(ctx, routing.RowsCall{
		Rows: r,
		Build: func(low, high int) *pb.Request {
			request := &pb.RenewClaimRequest{ClaimId: r.id, Observer: r.subscription.Observer}
			for index := low; index < high && sendsRows[low]; index++ {
				row := &pb.NotifiedRow{Row: r.GetRow(index), Timestamp: uint64(r.Rows[index].Timestamp)}
				request.Rows = append(request.Rows, row)
			}
			return &pb.Request{Body: &pb.Request_RenewClaim{RenewClaim: request}}
		},
		Handle: func(low, high int, response *pb.Response) (rowCount int, err error) {
			if response.IsClaimUnknown && !sendsRows[low] {
				sendsRows[low] = true
				return 0, nil
			}
			return high - low, nil
		},
	})
}
