package leader

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/registration"
	"github.com/cutwater/cutwater/internal/storage/lsm"
	"github.com/cutwater/cutwater/internal/storage/mvcc"
	"github.com/cutwater/cutwater/internal/store/notification"
	"github.com/cutwater/cutwater/proto/pb"
)

// Inspect lists the shard's observed columns, or a page of its locks or notifications.
func (l *Leader) Inspect(c Call, request *pb.InspectRequest) (*pb.InspectResponse, error) {
	if err := l.ConfirmLeadership(); err != nil {
		return nil, err
	}
	var entries []*pb.InspectedEntry
	var resumeRow []byte
	switch request.Subject {
	case pb.InspectRequest_LOCKS:
		entries = l.listLockEntries(c)
	case pb.InspectRequest_NOTIFICATIONS:
		var err error
		if entries, resumeRow, err = l.listNotificationEntries(c, max(int(request.Limit), 1)); err != nil {
			return nil, err
		}
	default:
		return l.inspectRegistrations(), nil
	}
	page := selectEntryPage(entries, request)
	if page.ResumeEntry == nil && resumeRow != nil {
		page.ResumeEntry = &pb.InspectedEntry{Row: resumeRow}
	}
	return page, nil
}

// selectEntryPage returns the first of entries that request selects. It may stop inside a row.
func selectEntryPage(entries []*pb.InspectedEntry, request *pb.InspectRequest) *pb.InspectResponse {
	entries = slices.DeleteFunc(entries, func(entry *pb.InspectedEntry) bool {
		return (len(request.Column) > 0 && !bytes.Equal(entry.Column, request.Column)) || (request.FirstEntry != nil && compareEntries(entry, request.FirstEntry) < 0)
	})
	slices.SortFunc(entries, compareEntries)
	byteCount := 0
	for index, entry := range entries {
		if isFull := index >= int(request.Limit) || byteCount >= MaxResponseBytes; isFull && index > 0 && compareEntries(entries[index-1], entry) < 0 {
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

func (l *Leader) listLockEntries(c Call) (entries []*pb.InspectedEntry) {
	l.mutex.Lock()
	locks := slices.Collect(l.indexes.Locks.ListLocks())
	l.mutex.Unlock()
	for _, held := range locks {
		inside, _ := held.Partition(c.Start, c.End)
		if inside == nil || held.IsConditionalWrite() {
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

// listNotificationEntries returns all notifications of the call's rows, or of those before
// resumeRow. It reads the memory and the runs at one log index, since notifications move
// between them in both directions.
func (l *Leader) listNotificationEntries(c Call, maxSpilledRows int) (entries []*pb.InspectedEntry, resumeRow []byte, err error) {
	var view *lsm.View
	var state *pb.ShardState
	if l.Replica.RunBetweenApplies(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		entries, view, state = l.indexes.Notifications.Inspect(c.Start, c.End), l.Replica.Storage.Tree.OpenView(), l.Replica.GetState()
	}) != nil {
		return nil, nil, pb.ErrWrongStore
	}
	defer view.Close()
	if l.Context.Err() != nil {
		return nil, nil, pb.ErrWrongStore
	}
	reader := mvcc.NewReader(view, c.Start, c.End)
	spilled, resumeRow := notification.ListSpilled(state.Spills, reader, maxSpilledRows, MaxResponseBytes)
	for _, entry := range spilled {
		column := registration.FindColumn(state.ObservedColumns, entry.Observer).GetColumn()
		entries = append(entries, &pb.InspectedEntry{Row: entry.Row, Column: column, Timestamp: entry.Timestamp, Observer: entry.Observer, State: "spilled"})
	}
	entries = slices.DeleteFunc(entries, func(entry *pb.InspectedEntry) bool {
		return resumeRow != nil && bytes.Compare(entry.Row, resumeRow) >= 0
	})
	return entries, resumeRow, l.set.Engine.CheckError(reader.Close())
}
