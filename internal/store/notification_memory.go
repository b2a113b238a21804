package store

import "github.com/cutwater/cutwater/internal/store/notification"

// notificationBudgetDivisor gives notifications an eighth of the store's memory budget.
const notificationBudgetDivisor = 8

// getQueueMemoryLimit divides that share among the queues that the store's replicas can have.
// Followers count too: their leaders, on stores with as many replicas, apply the same limit.
func (s *store) getQueueMemoryLimit() int64 {
	queueCount := int64(0)
	for _, r := range s.listReplicas() {
		state := r.state.Load()
		for _, column := range state.GetObservedColumns() {
			if notification.HasTableRows(state.Shard, column) {
				queueCount++
			}
		}
	}
	return s.MemoryBudget.GetBytes() / notificationBudgetDivisor / max(queueCount, 1)
}
