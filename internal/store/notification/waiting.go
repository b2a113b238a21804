package notification

import (
	"slices"

	"github.com/cutwater/cutwater/internal/protocol/registration"
)

// RecordWaitingObservers records that the full backlog of observer has refused a transaction
// that drains the backlogs of waitingObservers. Later claims of observer name them, and its
// runs then count as draining those backlogs too. So the names travel along each chain of
// refusals, and in a cycle they reach the run that one of those backlogs refuses, and exempt it.
// Without a cycle they exempt no write.
func (s *Queues) RecordWaitingObservers(observer string, waitingObservers []string) {
	q := s.byObserver[observer]
	for _, name := range waitingObservers {
		// The registration's copy of the name does not alias the request.
		if column := registration.FindColumn(s.Columns, name); q != nil && column != nil {
			q.waitingObservers = joinNames(q.waitingObservers, column.Observer)
		}
	}
}

func joinNames(names []string, additions ...string) []string {
	for _, name := range additions {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
