package observer

import "slices"

// listDrainedObservers returns the names of the observers whose backlogs can wait for a run on
// rows: the declared ones, and those that the rows' shards have seen waiting.
func (r *batchRunner) listDrainedObservers(rows []claimedRow) []string {
	names := r.observer.listChainNames()
	for _, row := range rows {
		names = append(names, row.claim.WaitingObservers...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listChainNames returns the names of o and of all observers upstream of it. The backlog of
// each can wait for a run of o, so none of them may refuse the writes of that run.
func (o Observer) listChainNames() []string {
	names := []string{o.Name}
	for _, upstream := range o.Upstream {
		names = append(names, upstream.listChainNames()...)
	}
	return names
}
