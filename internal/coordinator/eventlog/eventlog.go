// Package eventlog is the coordinators' replicated record of events and lag. It has no I/O or clock.
package eventlog

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/cutwater/cutwater/proto/pb"
)

const (
	// Retention is how long an event is listed after its end.
	Retention = 30 * 24 * time.Hour
	// LagSampleInterval is the period that one pb.LagSample covers.
	LagSampleInterval = time.Minute
	// MaxEventBytes bounds an event that a client records.
	MaxEventBytes = 16 << 10

	maxLagSampleCount = int(24 * time.Hour / LagSampleInterval)
	// maxLogBytes is about 30,000 events.
	maxLogBytes = 4 << 20
)

// Log drops events by size alone, so a clock that steps forward erases none. The zero value is empty.
// It is safe for concurrent use, and the messages that it takes and returns must not be modified.
type Log struct {
	mutex       sync.Mutex
	events      []*pb.Event
	eventsByID  map[uint64]*pb.Event
	bytesByKind map[string]int
	byteCount   int
	lagSamples  []*pb.LagSample
}

// Append adds the content of addition, which may be nil.
func (l *Log) Append(addition *pb.EventLog) {
	if addition == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.eventsByID == nil {
		l.eventsByID, l.bytesByKind = map[uint64]*pb.Event{}, map[string]int{}
	}
	for _, event := range addition.Events {
		l.putEvent(event)
	}
	for l.byteCount > maxLogBytes {
		// A flood of one kind, such as the elections of a flapping store, evicts no other kind.
		kind := slices.MaxFunc(slices.Sorted(maps.Keys(l.bytesByKind)), func(first, second string) int {
			return cmp.Compare(l.bytesByKind[first], l.bytesByKind[second])
		})
		l.removeEvent(slices.IndexFunc(l.events, func(event *pb.Event) bool { return event.Kind == kind }))
	}
	for _, sample := range addition.LagSamples {
		l.putLagSample(sample)
	}
}

func (l *Log) putEvent(event *pb.Event) {
	if previous := l.eventsByID[event.Id]; previous != nil {
		if !previous.IsUnfinished {
			return
		}
		l.removeEvent(slices.Index(l.events, previous))
	}
	l.events = slices.Insert(l.events, sort.Search(len(l.events), func(index int) bool { return l.events[index].TimeMs > event.TimeMs }), event)
	l.eventsByID[event.Id] = event
	l.addBytes(event.Kind, event.SizeVT())
}

func (l *Log) removeEvent(index int) {
	event := l.events[index]
	l.events = slices.Delete(l.events, index, index+1)
	delete(l.eventsByID, event.Id)
	l.addBytes(event.Kind, -event.SizeVT())
}

func (l *Log) addBytes(kind string, byteCount int) {
	l.bytesByKind[kind] += byteCount
	l.byteCount += byteCount
}

func (l *Log) putLagSample(sample *pb.LagSample) {
	index, isFound := slices.BinarySearchFunc(l.lagSamples, sample, func(first, second *pb.LagSample) int { return cmp.Compare(first.TimeMs, second.TimeMs) })
	if !isFound {
		l.lagSamples = slices.Insert(l.lagSamples, index, sample)
		l.lagSamples = l.lagSamples[max(len(l.lagSamples)-maxLagSampleCount, 0):]
	} else if sample.MaxLagMs > l.lagSamples[index].MaxLagMs {
		l.lagSamples[index] = sample
	}
}

// Export returns the whole log, which Append restores.
func (l *Log) Export() *pb.EventLog {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return &pb.EventLog{Events: slices.Clone(l.events), LagSamples: slices.Clone(l.lagSamples)}
}

// ListEvents returns the part of the log that request selects at now.
func (l *Log) ListEvents(request *pb.ListEventsRequest, now time.Time) *pb.EventLog {
	log, sinceMilliseconds := l.Export(), max(request.SinceMs, now.Add(-Retention).UnixMilli())
	log.Events = slices.DeleteFunc(log.Events, func(event *pb.Event) bool {
		return event.GetEndMs() < sinceMilliseconds || (request.Kind != "" && event.Kind != request.Kind) || (request.OmitsRequests && event.IsRequest)
	})
	if request.Limit > 0 {
		log.Events = log.Events[max(len(log.Events)-int(request.Limit), 0):]
	}
	log.LagSamples = slices.DeleteFunc(log.LagSamples, func(sample *pb.LagSample) bool {
		return sample.TimeMs+LagSampleInterval.Milliseconds() <= sinceMilliseconds
	})
	return log
}
