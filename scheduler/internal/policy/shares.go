package policy

import "fmt"

// Share has the tasks of one partition, as positions that GetClaimedTask converts.
//
// A partition claims the positions of its home range from the front, and then takes those of others from
// the back. Its claims form a list that only grows, and no position is in two lists. So every run of a
// partition has the same tasks, and once all are sealed, each task is in exactly one.
type Share struct {
	// The partition has claimed [Start, Next) of its home range. [Next, End) is unclaimed.
	Start, Next, End int
	// Taken has the positions that it has claimed from other partitions.
	Taken []int `json:",omitempty"`
	// IsSealed ends the list. A command may have reported it as complete.
	IsSealed bool `json:",omitempty"`
}

// NewShare returns the share of a partition that has not started.
func NewShare(partitionIndex, partitionCount, taskCount int) Share {
	start := partitionIndex * taskCount / partitionCount
	return Share{Start: start, Next: start, End: (partitionIndex + 1) * taskCount / partitionCount}
}

// GetClaimedTask returns the task at a position of a Share. The tasks of a home range are those with its
// indexes, so a partition that claims nothing, and runs exactly those, agrees with the others.
func GetClaimedTask(position, partitionCount, taskCount int) (taskIndex int) {
	home := NewShare(((position+1)*partitionCount-1)/taskCount, partitionCount, taskCount)
	return home.Start + GetTaskIndex(position-home.Start, home.End-home.Start)
}

// CountClaims returns the length of the partition's list.
func (s *Share) CountClaims() int { return s.Next - s.Start + len(s.Taken) }

// GetClaim returns an element of the partition's list.
func (s *Share) GetClaim(claimIndex int) (position int, exists bool) {
	switch homeCount := s.Next - s.Start; {
	case claimIndex < homeCount:
		return s.Start + claimIndex, true
	case claimIndex < s.CountClaims():
		return s.Taken[claimIndex-homeCount], true
	default:
		return 0, false
	}
}

// ClaimHome claims the next position of the home range, unless none is left.
func (s *Share) ClaimHome() (isClaimed bool) {
	if isClaimed = s.Next < s.End; isClaimed {
		s.Next++
	}
	return isClaimed
}

// TakeOrSeal follows a failed ClaimHome. It moves one position to s from the share in started that has
// the most left, and returns the index of that share. If there is none, it seals s and returns -1.
//
// Only a partition that has started loses tasks, so those that run one after another get equal numbers.
// None gets over twice the mean, which bounds the disk space that it needs.
func (s *Share) TakeOrSeal(started []Share, partitionCount, taskCount int) (sourceIndex int) {
	if s.IsSealed || s.Next != s.End {
		panic(fmt.Sprintf("invariant violated: the share %+v is sealed or has unclaimed positions", *s))
	}
	sourceIndex, greatestCount := -1, 0
	for index, other := range started {
		if count := other.End - other.Next; count > greatestCount {
			sourceIndex, greatestCount = index, count
		}
	}
	if sourceIndex < 0 || s.CountClaims() >= 2*taskCount/partitionCount {
		s.IsSealed = true
		return -1
	}
	started[sourceIndex].End--
	s.Taken = append(s.Taken, started[sourceIndex].End)
	return sourceIndex
}
