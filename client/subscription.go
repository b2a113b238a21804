package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/migration"
	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
	"github.com/cutwater/cutwater/proto/pb"
)

// Subscriptions, assignments, claims and progress are the protocol under package
// observer, which most programs should use instead.

// conflictInspectionTimeout bounds how long an unavailable shard delays a registration in the others.
const conflictInspectionTimeout = time.Second

// Subscription names an observer and the column whose changes notify it.
type Subscription struct {
	Observer, Table, Column string
	// BackfillTimestamp, if not zero, is the timestamp of the notifications of the cells
	// that existed at registration. IsBackfilling is set until the shards have written
	// them all. BackfillColumn, if set, is the column of those cells. Subscribe and
	// ListSubscriptions use these three. With IsBackfilling, GetProgress accepts the absence of a
	// backfill only from a shard's current leader.
	BackfillTimestamp Timestamp
	BackfillColumn    string
	IsBackfilling     bool
	// ThrottlesWrites makes writes to the column fail while the backlog is at its limit.
	// The last call of Subscribe decides.
	ThrottlesWrites bool
	// IsRemoving is set by ListSubscriptions if Unsubscribe has reached only some shards.
	// Either it or Subscribe must be called again.
	IsRemoving bool
	// ListSubscriptions sets these two for a subscription without a backfill, and Subscribe
	// ignores them. RegistrationTimestamp is below each ack of the registration, or zero if
	// unknown. RemovalTimestamp is that of the last Unsubscribe of the name, or zero.
	RegistrationTimestamp, RemovalTimestamp Timestamp
}

// HasRegistrationTimestamp reports whether a result of ListSubscriptions has a backfill or a
// RegistrationTimestamp that the oracle allocated. A data directory of version 4 stores neither
// for a subscription without a backfill.
func (s Subscription) HasRegistrationTimestamp() bool {
	return s.BackfillTimestamp != 0 || s.RegistrationTimestamp > migration.UnknownRegistrationTimestamp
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
// client. It needs every shard, also those of other tables. It is safe to repeat: a shard
// starts a backfill only if it has had none.
func (c *Client) Subscribe(ctx context.Context, subscription Subscription) error {
	if _, _, err := subscription.getSpan(); err != nil {
		return err
	}
	now, err := c.AllocateTimestamp(ctx)
	if err == nil {
		_, err = c.checkAllocated(ctx, subscription.BackfillTimestamp)
	}
	if err != nil {
		return err
	}
	column, err := c.resolveConflicts(ctx, subscription.buildColumn(now, now))
	for err == nil && column != nil {
		column, err = c.sendRegistration(ctx, column)
	}
	return err
}

// resolveConflicts returns the first request for column. It fails before any shard has
// stored column if the observer follows another one, which only some shards may know.
func (c *Client) resolveConflicts(ctx context.Context, column *pb.ObservedColumn) (*pb.ObservedColumn, error) {
	inspectionContext, cancel := context.WithTimeout(ctx, conflictInspectionTimeout)
	defer cancel()
	_, joined, err := c.inspectRegistrations(inspectionContext, nil, rowcodec.MaxRow)
	if err != nil && joined.FindConflict(column) != nil {
		// A shard that has not answered may have the column that takes precedence.
		if _, joined, err = c.inspectRegistrations(ctx, nil, rowcodec.MaxRow); err != nil {
			return nil, err
		}
	}
	column, err = joined.ResolveConflicts(column)
	return column, convertError(err)
}

func (c *Client) inspectRegistrations(ctx context.Context, start, end []byte) (shards []registration.Registrations, joined registration.Registrations, err error) {
	return c.collectRegistrations(ctx, start, end, &pb.Request{Body: &pb.Request_Inspect{Inspect: &pb.InspectRequest{}}})
}

// sendRegistration registers column in every shard. It returns nil if they then agree, and
// otherwise the column that brings each what the others know.
func (c *Client) sendRegistration(ctx context.Context, column *pb.ObservedColumn) (next *pb.ObservedColumn, _ error) {
	shards, joined, err := c.collectRegistrations(ctx, nil, rowcodec.MaxRow, &pb.Request{Body: &pb.Request_Observe{Observe: column}})
	if err != nil {
		return nil, err
	}
	next = column.CloneVT()
	next.RemovalTimestamp = joined.GetRemovalTimestamp(column.Observer)
	registered := registration.FindColumn(joined.Columns, column.Observer)
	if registered == nil {
		// The removal is later than column.
		next.RegistrationTimestamp, err = c.router.AllocateTimestamp(ctx)
		next.LastCallTimestamp, next.ReplacesConflicts = next.RegistrationTimestamp, false
	} else if next.RegistrationTimestamp = registered.RegistrationTimestamp; next.BackfillTimestamp == 0 && registered.BackfillTimestamp != 0 {
		next.BackfillTimestamp, next.BackfillColumn, next.BackfillRow = registered.BackfillTimestamp, registered.BackfillColumn, next.TablePrefix
	}
	if next.BackfillTimestamp != 0 {
		next.BackfillTimestamp = max(next.BackfillTimestamp, next.RegistrationTimestamp)
	}
	for _, shard := range shards {
		if isChange, conflict := shard.CheckRegistration(next); isChange || conflict != nil {
			return next, cmp.Or(err, convertError(conflict))
		}
	}
	return nil, err
}

// collectRegistrations returns the registrations with which each shard of [start, end)
// answers request, and what they know together.
func (c *Client) collectRegistrations(ctx context.Context, start, end []byte, request *pb.Request) (shards []registration.Registrations, joined registration.Registrations, err error) {
	err = c.router.CallSpan(ctx, start, end, request, func(response *pb.Response) {
		shard := registration.Registrations{Columns: response.Inspect.GetObservedColumns(), Removals: response.Inspect.GetObserverRemovals()}
		shards, joined = append(shards, shard), joined.Join(shard)
	})
	return shards, joined, convertError(err)
}

// buildColumn returns the column of a call at now. BackfillTimestamp, if set, replaces registrationTimestamp.
func (s Subscription) buildColumn(registrationTimestamp, now Timestamp) *pb.ObservedColumn {
	column := &pb.ObservedColumn{
		Observer: s.Observer, TablePrefix: rowcodec.EncodeRowKey(s.Table, ""), Column: []byte(s.Column),
		BackfillTimestamp: uint64(s.BackfillTimestamp), BackfillColumn: []byte(s.BackfillColumn), ThrottlesWrites: s.ThrottlesWrites,
		RegistrationTimestamp: uint64(cmp.Or(s.BackfillTimestamp, registrationTimestamp)), LastCallTimestamp: uint64(now),
	}
	if s.IsBackfilling && s.BackfillTimestamp != 0 {
		column.BackfillRow = column.TablePrefix
	}
	return column
}

// Unsubscribe removes an observer and its notifications. It needs every shard. It is safe
// to repeat.
func (c *Client) Unsubscribe(ctx context.Context, observer string) error {
	timestamp, err := c.router.AllocateTimestamp(ctx)
	if err != nil {
		return err
	}
	request := &pb.Request{Body: &pb.Request_RemoveObserver{RemoveObserver: &pb.RemoveObserverCommand{Observer: observer, Timestamp: timestamp}}}
	return convertError(c.router.CallSpan(ctx, nil, rowcodec.MaxRow, request, nil))
}

// HasUnsubscribed reports whether any shard has recorded a call of Unsubscribe for observer.
func (c *Client) HasUnsubscribed(ctx context.Context, observer string) (bool, error) {
	_, joined, err := c.inspectRegistrations(ctx, nil, rowcodec.MaxRow)
	return joined.GetRemovalTimestamp(observer) != 0, err
}
