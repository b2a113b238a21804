package pb

import "slices"

// Merge returns the union of a and other, and modifies neither. Both may be nil.
func (a *RebuildAttempts) Merge(other *RebuildAttempts) *RebuildAttempts {
	if other == nil {
		return a
	}
	return &RebuildAttempts{
		StartedGroupIds:    MergeIDs(a.GetStartedGroupIds(), other.StartedGroupIds),
		SupersededGroupIds: MergeIDs(a.GetSupersededGroupIds(), other.SupersededGroupIds),
	}
}

// MergeIDs returns the union of first and second, in ascending order.
func MergeIDs(first, second []uint64) []uint64 {
	ids := slices.Concat(first, second)
	slices.Sort(ids)
	return slices.Compact(ids)
}
