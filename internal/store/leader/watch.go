package leader

import (
	"sync"
	"time"

	"github.com/cutwater/cutwater/internal/protocol/timing"
)

// leaderWatchers has the functions of Set.WatchNewLeaders. Its zero value is empty.
type leaderWatchers struct {
	mutex     sync.Mutex
	callbacks map[*func(*Leader)]struct{}
}

func (w *leaderWatchers) notifyAll(l *Leader) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for notify := range w.callbacks {
		(*notify)(l)
	}
}

// WatchNewLeaders calls notify for each leader that has begun within timing.AnnouncementRetention, and
// for each that begins before the call of stop. notify must not block.
func (s *Set) WatchNewLeaders(notify func(*Leader)) (stop func()) {
	w := &s.watchers
	w.mutex.Lock()
	if w.callbacks == nil {
		w.callbacks = map[*func(*Leader)]struct{}{}
	}
	w.callbacks[&notify] = struct{}{}
	w.mutex.Unlock()
	for _, l := range s.ListLeaders() {
		if time.Since(l.startTime) < timing.AnnouncementRetention {
			notify(l)
		}
	}
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		delete(w.callbacks, &notify)
	}
}
