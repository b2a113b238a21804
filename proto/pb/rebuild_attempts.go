package pb

import "slices"

// Merge returns the union of a and other, and modifies neither. Both may be nil.
func (a *RebuildAttempts) Merge(other *RebuildAttempts) *RebuildAttempts {
	if other == nil {
		return a
	}
	return &RebuildAttempts{
		StartedGroupIds:    mergeIDs(a.GetStartedGroupIds(), other.StartedGroupIds),
		SupersededGroupIds: mergeIDs(a.GetSupersededGroupIds(), other.SupersededGroupIds),
	}
}

func mergeIDs(first, second []uint64) []uint64 {
	ids := slices.Concat(first, second)
	slices.Sort(ids)
	return slices.Compact(ids)
}
