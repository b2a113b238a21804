package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/cutwater/cutwater/internal/network/routing"
	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Lock is one mutation of a transaction that is committing.
type Lock struct {
	Key
	// Operation is set, delete, copy, add, notify or read.
	Operation      string
	StartTimestamp Timestamp
	// Primary is the row that decides the transaction. It has no Column.
	Primary Key
}

var operationNames = map[rowcodec.Operation]string{
	rowcodec.OperationSet: "set", rowcodec.OperationDelete: "delete", rowcodec.OperationCopy: "copy",
	rowcodec.OperationAdd: "add", rowcodec.OperationNotify: "notify", rowcodec.OperationReadLock: "read",
}

// Notification is a change that an observer has yet to process.
type Notification struct {
	Key
	Observer  string
	Timestamp Timestamp
	// State is ready, claimed, spilled, blocked or quarantined. The last two have a Cause.
	State, Cause string
}

// ScanLocks yields the locks of a range, by row, column and start timestamp. It is no
// snapshot: each part of the range is current when it is read.
func (c *Client) ScanLocks(ctx context.Context, rows Range) iter.Seq2[Lock, error] {
	return inspectRows(ctx, c.router, pb.InspectRequest_LOCKS, rows, func(key Key, entry *pb.InspectedEntry) Lock {
		return Lock{key, operationNames[rowcodec.Operation(entry.Operation)], Timestamp(entry.Timestamp), decodeKey(entry.PrimaryRow, nil)}
	})
}

// ScanNotifications is ScanLocks for the notifications of all observers.
func (c *Client) ScanNotifications(ctx context.Context, rows Range) iter.Seq2[Notification, error] {
	return inspectRows(ctx, c.router, pb.InspectRequest_NOTIFICATIONS, rows, func(key Key, entry *pb.InspectedEntry) Notification {
		return Notification{key, entry.Observer, Timestamp(entry.Timestamp), entry.State, entry.Cause}
	})
}

func inspectRows[T any](ctx context.Context, router *routing.Router, subject pb.InspectRequest_Subject, rows Range, convert func(Key, *pb.InspectedEntry) T) iter.Seq2[T, error] {
	limit := uint32(min(cmp.Or(rows.Limit, maxScanPageSize), maxScanPageSize))
	return func(yield func(T, error) bool) {
		start, end, err := rows.getSpan()
		first := &pb.InspectedEntry{Row: start, Column: []byte(rows.StartColumn)}
		for resultCount := 0; err == nil && bytes.Compare(start, end) < 0; {
			var next []byte
			var response *pb.Response
			body := &pb.Request_Inspect{Inspect: &pb.InspectRequest{Subject: subject, Column: []byte(rows.Column), Limit: limit, FirstEntry: first}}
			response, next, err = router.CallFirstShard(ctx, start, end, &pb.Request{Body: body})
			for _, entry := range response.GetInspect().GetEntries() {
				if resultCount++; !yield(convert(decodeKey(entry.Row, entry.Column), entry), nil) || resultCount == rows.Limit {
					return
				}
			}
			if start, first = next, response.GetInspect().GetResumeEntry(); first != nil {
				start = first.Row
			}
		}
		if err != nil {
			yield(*new(T), convertError(err))
		}
	}
}

// ListSubscriptions returns the subscriptions that any shard has, by observer. Passing
// them to Subscribe recreates them, and starts each unfinished backfill again.
func (c *Client) ListSubscriptions(ctx context.Context) ([]Subscription, error) {
	shards, joined, err := c.inspectRegistrations(ctx, nil, rowcodec.MaxRow)
	if err != nil {
		return nil, err
	}
	var removed registration.Registrations
	for _, shard := range shards {
		removed = removed.Join(registration.Registrations{Columns: slices.DeleteFunc(shard.Columns, func(column *pb.ObservedColumn) bool {
			return registration.FindColumn(joined.Columns, column.Observer) != nil
		})})
	}
	var subscriptions []Subscription
	for _, column := range slices.Concat(joined.Columns, removed.Columns) {
		subscription := Subscription{
			Observer: column.Observer, Table: decodeKey(column.TablePrefix, nil).Table, Column: string(column.Column),
			BackfillTimestamp: Timestamp(registration.GetNotificationTimestamp(column)), BackfillColumn: string(column.BackfillColumn),
			ThrottlesWrites: column.ThrottlesWrites, IsRemoving: joined.IsRemoved(column),
		}
		if subscription.BackfillTimestamp == 0 {
			subscription.RegistrationTimestamp, subscription.RemovalTimestamp = Timestamp(column.RegistrationTimestamp), Timestamp(joined.GetRemovalTimestamp(column.Observer))
		} else if err := c.inspectBackfill(ctx, &subscription, joined); err != nil {
			return nil, err
		}
		subscriptions = append(subscriptions, subscription)
	}
	slices.SortFunc(subscriptions, func(first, second Subscription) int {
		return cmp.Or(cmp.Compare(first.Observer, second.Observer), cmp.Compare(first.Table, second.Table), cmp.Compare(first.Column, second.Column))
	})
	return subscriptions, nil
}

// inspectBackfill sets IsBackfilling if a shard of the table has yet to notify all its rows,
// which includes one that the registration has not reached. joined has all registrations.
func (c *Client) inspectBackfill(ctx context.Context, subscription *Subscription, joined registration.Registrations) error {
	start, end, err := subscription.getSpan()
	if err != nil {
		return err
	}
	shards, _, err := c.inspectRegistrations(ctx, start, end)
	for _, shard := range shards {
		column := registration.FindColumn(shard.Remove(joined.Removals...).Columns, subscription.Observer)
		subscription.IsBackfilling = subscription.IsBackfilling || column.GetBackfillTimestamp() == 0 || len(column.BackfillRow) > 0
		// In a data directory of version 4, each call has left a backfill timestamp of its own.
		if column != nil {
			timestamp := max(migration.GetRegistrationTimestamp(column), migration.UnknownRegistrationTimestamp)
			subscription.BackfillTimestamp = min(subscription.BackfillTimestamp, Timestamp(timestamp))
		}
		// A removal from a data directory of version 4 has left only the absence of the column.
		if column == nil && registration.FindColumn(joined.Columns, subscription.Observer).GetRegistrationTimestamp() == 0 {
			subscription.IsRemoving = true
		}
	}
	return err
}
