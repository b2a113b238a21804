package coordinator

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// reportTable has the last report of each process that has recently sent one. It only informs
// operators. The zero value is empty, and it is safe for concurrent use.
type reportTable[Report any] struct {
	mutex   sync.Mutex
	entries map[string]reportEntry[Report]
}

type reportEntry[Report any] struct {
	report Report
	expiry time.Time
}

// putReport keeps report until two intervals and a half have passed, which outlasts the loss of the next.
func (t *reportTable[Report]) putReport(key string, report Report, interval time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries == nil {
		t.entries = map[string]reportEntry[Report]{}
	}
	t.entries[key] = reportEntry[Report]{report, time.Now().Add(5 * interval / 2)}
}

// listReports returns them by key, and removes the expired entries.
func (t *reportTable[Report]) listReports(now time.Time) (reports []Report) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.entries, func(_ string, entry reportEntry[Report]) bool { return now.After(entry.expiry) })
	for _, key := range slices.Sorted(maps.Keys(t.entries)) {
		reports = append(reports, t.entries[key].report)
	}
	return reports
}
