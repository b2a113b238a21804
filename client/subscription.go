package client

import (
	"context"
	"fmt"

	"github.com/cutwater/cutwater/internal/mvcc"
	"github.com/cutwater/cutwater/proto/pb"
)

// Subscriptions, assignments, claims and progress are the protocol under package
// observer, which most programs should use instead.

// Subscription names an observer and the column whose changes notify it.
type Subscription struct {
	Observer, Table, Column string
	// BackfillTimestamp, if not zero, is the timestamp of the notifications of the cells
	// that existed at registration. IsBackfilling is set until the shards have written
	// them all. BackfillColumn, if set, is the column of those cells. Only Subscribe and
	// ListSubscriptions use these three.
	BackfillTimestamp Timestamp
	BackfillColumn    string
	IsBackfilling     bool
	// ThrottlesWrites makes writes to the column fail while the backlog is at its limit.
	// The last call of Subscribe decides.
	ThrottlesWrites bool
}

func (s Subscription) getSpan() (start, end []byte, err error) {
	if s.Observer == "" || len(s.Observer) > MaxTableLength {
		return nil, nil, fmt.Errorf("observer name %.100q must have 1 to %d bytes", s.Observer, MaxTableLength)
	}
	if err := (Key{Table: s.Table, Column: s.Column}).validate(); err != nil {
		return nil, nil, err
	}
	return Range{Table: s.Table}.getSpan()
}

// Subscribe makes every later commit to the column write a notification, by any
// client. It is safe to repeat: a shard starts a backfill only if it has had none.
func (c *Client) Subscribe(ctx context.Context, subscription Subscription) error {
	start, end, err := subscription.getSpan()
	if err != nil {
		return err
	}
	return convertError(c.router.CallSpan(ctx, start, end, &pb.Request{Body: &pb.Request_Observe{Observe: subscription.buildColumn()}}, nil))
}

func (s Subscription) buildColumn() *pb.ObservedColumn {
	column := &pb.ObservedColumn{
		Observer: s.Observer, TablePrefix: encodeRowKey(s.Table, ""), Column: []byte(s.Column),
		BackfillTimestamp: uint64(s.BackfillTimestamp), BackfillColumn: []byte(s.BackfillColumn), ThrottlesWrites: s.ThrottlesWrites,
	}
	if s.IsBackfilling && s.BackfillTimestamp != 0 {
		column.BackfillRow = column.TablePrefix
	}
	return column
}

// Unsubscribe removes an observer and its notifications. It is safe to repeat.
func (c *Client) Unsubscribe(ctx context.Context, observer string) error {
	// A split leaves the subscription in shards outside the table, and a merge would bring it back.
	request := &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: observer}}}
	return convertError(c.router.CallSpan(ctx, nil, mvcc.MaxRow, request, nil))
}
