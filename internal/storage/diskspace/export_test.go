package diskspace

import "testing"

// RunFileSpareInodeCount is how many of the spare inodes of an empty node run files may take.
const RunFileSpareInodeCount = minSpareInodeCount - runFileFloorInodeCount

// NewBudgetWithoutFreeInodes returns a Budget that has only its spare inodes.
func NewBudgetWithoutFreeInodes(t *testing.T) *Budget {
	fs := newFailingFS(t)
	budget := fs.newBudget()
	fs.takeFreeInodes()
	budget.measureCapacity()
	return budget
}
