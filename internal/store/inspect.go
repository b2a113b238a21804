package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/proto/pb"
)

// inspect lists the shard's observed columns, or a page of its locks or notifications.
func (l *leader) inspect(c call, request *pb.InspectRequest) (*pb.InspectResponse, error) {
	if err := l.confirm(); err != nil {
		return nil, err
	}
	var entries []*pb.InspectedEntry
	switch request.Subject {
	case pb.InspectRequest_LOCKS:
		entries = l.listLockEntries(c)
	case pb.InspectRequest_NOTIFICATIONS:
		entries = l.listNotificationEntries(c)
	default:
		return &pb.InspectResponse{ObservedColumns: l.replica.state.Load().ObservedColumns}, nil
	}
	return selectEntryPage(entries, request), nil
}

// selectEntryPage returns the first of entries that request selects. It may stop inside a row.
func selectEntryPage(entries []*pb.InspectedEntry, request *pb.InspectRequest) *pb.InspectResponse {
	entries = slices.DeleteFunc(entries, func(entry *pb.InspectedEntry) bool {
		return (len(request.Column) > 0 && !bytes.Equal(entry.Column, request.Column)) || (request.FirstEntry != nil && compareEntries(entry, request.FirstEntry) < 0)
	})
	slices.SortFunc(entries, compareEntries)
	byteCount := 0
	for index, entry := range entries {
		if isFull := index >= int(request.Limit) || byteCount >= maxResponseBytes; isFull && index > 0 && compareEntries(entries[index-1], entry) < 0 {
			resume := &pb.InspectedEntry{Row: entry.Row, Column: entry.Column, Timestamp: entry.Timestamp, Observer: entry.Observer, Operation: entry.Operation}
			return &pb.InspectResponse{Entries: entries[:index], ResumeEntry: resume}
		}
		byteCount += entry.SizeVT()
	}
	return &pb.InspectResponse{Entries: entries}
}

func compareEntries(first, second *pb.InspectedEntry) int {
	if order := bytes.Compare(first.Row, second.Row); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(first.Column, second.Column), cmp.Compare(first.Timestamp, second.Timestamp),
		cmp.Compare(first.Observer, second.Observer), cmp.Compare(first.Operation, second.Operation))
}

func (l *leader) listLockEntries(c call) (entries []*pb.InspectedEntry) {
	l.mutex.Lock()
	locks := slices.Collect(l.concurrency.ListLocks())
	l.mutex.Unlock()
	for _, held := range locks {
		inside, _ := held.Partition(c.Start, c.End)
		if inside == nil {
			continue
		}
		for row, mutations := range inside.Rows.All() {
			row := bytes.Clone(row)
			for mutation := range mutations.All() {
				entries = append(entries, &pb.InspectedEntry{
					Row: row, Column: mutation.Column, Timestamp: held.StartTimestamp, Operation: uint32(mutation.Operation), PrimaryRow: held.PrimaryRow,
				})
			}
		}
	}
	return entries
}

func (l *leader) listNotificationEntries(c call) (entries []*pb.InspectedEntry) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for observer, q := range l.notifications {
		column := findObservedColumn(l.observedColumns, observer).GetColumn()
		for _, row := range q.rows {
			if row.row < string(c.Start) || row.row >= string(c.End) {
				continue
			}
			state, cause := row.describeState()
			for _, timestamp := range row.timestamps {
				entries = append(entries, &pb.InspectedEntry{Row: []byte(row.row), Column: column, Timestamp: timestamp, Observer: observer, State: state, Cause: cause})
			}
		}
	}
	return entries
}

func (r *notifiedRow) describeState() (state, cause string) {
	switch {
	case r.isQuarantined():
		return "quarantined", r.blockage.cause
	case r.blockage != nil:
		return "blocked", r.blockage.cause
	case r.claim != nil:
		return "claimed", ""
	default:
		return "ready", ""
	}
}
