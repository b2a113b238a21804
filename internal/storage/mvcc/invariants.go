package mvcc

import (
	"bytes"

	"github.com/cutwater/cutwater/internal/base/invariants"
	"github.com/cutwater/cutwater/internal/protocol/rowcodec"
)

// checkDataKey panics unless key has the layout of the package comment.
func checkDataKey(key dataKey) {
	isValid := len(key) > versionLength && Keyspace(key[0]) == KeyspaceData && bytes.Count(key.getColumnPrefix(), []byte{0}) == 2 && key[len(key)-versionLength-1] == 0
	if !isValid || key.getKind() > kindPatch || key.getKind().isCounter() != (key.getFamily() == rowcodec.FamilyCounter) {
		invariants.Fail("data key %q is malformed", []byte(key))
	}
}

// checkDisjoint panics if the transaction of added already holds one of its rows.
func (t LockTable) checkDisjoint(added *Lock) {
	isHeld := map[string]bool{}
	for _, lock := range t[added.StartTimestamp] {
		if lock.Overlaps(added.FirstRow, rowcodec.GetSuccessor(added.LastRow)) {
			for row := range lock.Rows.All() {
				isHeld[string(row)] = true
			}
		}
	}
	for row := range added.Rows.All() {
		if isHeld[string(row)] {
			invariants.Fail("transaction %d locks row %q twice", added.StartTimestamp, row)
		}
	}
}
